#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "alliance/state.h"

// A model of leases from witnesses, small enough to visit every reachable state. It shares only
// `is_quorum` with the product.
//
// Every revision is saved from the start. In any order, a witness installs a newer revision,
// restarts with any revision on its disk, or becomes able to attest through the registry or a
// quorum; and the leader collects acknowledgements, confirms, settles or is replaced. No step is
// ever forced, which covers every partition, delay and pause. A requester holds every attestation
// that any witness could have given since its request.
//
// The properties are:
// - Confirmation: no request that is sent after a confirmation renews an earlier revision.
// - Settlement: after a settlement, a router that has acknowledged nothing has no lease on an
//   earlier revision. A run covers less than one lease, and that router has none at its start.

namespace zanmere::lease_model {

constexpr std::size_t kMaxWitnessCount = 6;
constexpr std::size_t kMaxSetCount = 2;

/// A rule that a run omits, to show that the properties need it.
enum class Omission {
  kNone,
  /// A restarted witness attests only after it has obtained a lease.
  kRecovery,
  /// The leader asks the same processes again after the last acknowledgement.
  kSecondRound,
  /// A confirmation needs the witness sets of all unconfirmed revisions.
  kEarlierSets,
  /// A member's word does not count for a change that takes something from it.
  kSuspicion,
  /// A restarted witness reports that its predecessor may have attested to any router.
  kWitnessUptime,
  /// A new leader assumes that its predecessor may have granted a lease to any router.
  kLeaderUptime,
  /// A witness reports its attestations only after the confirmation.
  kReportAfterConfirmation,
  /// A settlement needs the witness sets that were replaced less than one lease ago.
  kRetiredSets,
};

struct Config {
  /// The witnesses of revisions 0 to `sets.size() - 1`. The last revision is `sets.size()`. The
  /// first byte of a witness's key is its index, below `kMaxWitnessCount`.
  std::vector<std::vector<Witness>> sets;
  int max_restart_count = 0;
  /// The index of a member that is being removed, and that attests and reports anything.
  std::optional<std::size_t> faulty_index;
  bool checks_settlement = false;
  Omission omission = Omission::kNone;
};

struct Result {
  std::size_t state_count = 0;
  bool is_violated = false;
  /// Whether any state has the last revision confirmed and, if that is checked, settled.
  bool can_complete = false;
};

/// Visits every reachable state, or stops at the first that violates a property.
[[nodiscard]] Result explore_states(const Config& config);

}  // namespace zanmere::lease_model
