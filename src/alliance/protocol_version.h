#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "base/error.h"

// A protocol version names a set of formats and of the registry's rules. The nodes of an alliance
// write and apply only what `AllianceState::active_version` allows, whatever they support.

namespace zanmere {

using ProtocolVersion = std::uint8_t;

/// The version of release 0.2.0, which has added transitions and stages.
constexpr ProtocolVersion kLifeCycleVersion = 2;
/// The version of release 0.3.0, which is the first that an administrator activates.
constexpr ProtocolVersion kRollingUpgradeVersion = 3;
/// The version of release 0.4.0. This release runs beside no program that lacks it.
constexpr ProtocolVersion kProtocolVersion4 = 4;

// Release 0.5.0 has version 5. Each of its features has a constant of its own below, which its
// rules and its `Since` markers use.

/// The state records whether the activation is settled.
constexpr ProtocolVersion kSettledActivationVersion = 5;
/// Packets are tagged with a key that depends on a nonce of the receiving process.
constexpr ProtocolVersion kReceiverNonceVersion = 5;
/// The registry records which exclusions `prefix import` has made, and withdraws its prefixes by
/// stages.
constexpr ProtocolVersion kImportRecordVersion = 5;
/// Grants have the stages towards which the root moves a child's addresses.
constexpr ProtocolVersion kGrantedTargetVersion = 5;
/// A transfer also moves a prefix whose addresses are all excluded.
constexpr ProtocolVersion kExcludedTransferVersion = 5;
/// An alliance delays its children's large requests while its own report is full.
constexpr ProtocolVersion kReportBacklogVersion = 5;

/// The newest version that this release supports. No rule may compare with this constant, because
/// the next release must replay this release's log with the same results.
constexpr ProtocolVersion kNewestVersion = 5;

/// A marker among the fields of an encoded structure: version `kVersion` has added those after it.
/// The marker is not encoded, and neither are trailing fields after it that have their defaults. As
/// the first field of a variant's alternative, it marks the whole alternative as new.
template <ProtocolVersion kVersion>
struct Since {
  auto operator<=>(const Since&) const = default;
};

/// The last member, named `unknown_fields`, of a signed structure that travels without its exact
/// bytes. It keeps the fields of later versions, so that encoding the structure again gives the
/// bytes that were signed.
struct UnknownFields {
  static constexpr std::size_t kMaxSize = 1'024;

  /// The position of the first of them in the structure's encoding.
  std::size_t first_index = 0;
  std::size_t count = 0;
  Bytes encoding;

  bool operator==(const UnknownFields&) const = default;
};

/// A well-formed value has an alternative or a field that the decoder's version lacks.
class UnknownElementError : public InputError {
 public:
  using InputError::InputError;
};

/// An administrator has activated a version that this program does not support. It is no
/// `InputError`, because the other replicas apply the same log entry.
class UnsupportedVersionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace zanmere
