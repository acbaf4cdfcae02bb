#pragma once

#include <compare>
#include <cstdint>

// A protocol version names a set of formats and of the registry's rules. The nodes of an alliance
// write and apply only what `AllianceState::active_version` allows, whatever they support.

namespace zanmere {

using ProtocolVersion = std::uint8_t;

/// The version of release 0.2.0, which has added transitions and stages.
constexpr ProtocolVersion kLifeCycleVersion = 2;
/// The version of release 0.3.0, which is the first that an administrator activates.
constexpr ProtocolVersion kRollingUpgradeVersion = 3;
/// The newest version that this release supports. No rule may compare with this constant, because
/// the next release must replay this release's log with the same results.
constexpr ProtocolVersion kNewestVersion = 3;

/// A marker among the fields of an encoded structure: version `kVersion` has added those after it.
/// The marker is not encoded, and neither are trailing fields after it that have their defaults. As
/// the first field of a variant's alternative, it marks the whole alternative as new.
template <ProtocolVersion kVersion>
struct Since {
  auto operator<=>(const Since&) const = default;
};

}  // namespace zanmere
