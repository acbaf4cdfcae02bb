#pragma once

#include "alliance/certificate.h"
#include "ledger/core/command.h"

namespace zanmere {

/// One replica's signature on a report, with the replica's own `ChildReport::child_version`. Two
/// replicas make the same report at different versions if a revision changes nothing in it.
struct ReportSignature {
  Version child_version;
  KeySignature signature;
};

/// One replica of a child registry to the parent's leader.
struct SignedReport {
  ChildReport report;
  Signature signature{};
  /// The child's, for a parent that knows too few of the present replicas.
  Successions successions;
  Since<kRollingUpgradeVersion> since_version_3;
  /// The child's.
  ProtocolVersion active_version = kLifeCycleVersion;
};

[[nodiscard]] Signature sign_report(const ChildReport& report, const AllianceId& parent,
                                    const SigningKey& key);

/// Returns whether `signature` is valid for `report` with the version in `signature`.
[[nodiscard]] bool verify_report(ChildReport report, const AllianceId& parent,
                                 const ReportSignature& signature);

/// Returns whether the reports differ at most in `child_version`.
[[nodiscard]] bool have_same_contents(ChildReport report, const ChildReport& other);

}  // namespace zanmere
