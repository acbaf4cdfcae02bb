#pragma once

#include <compare>
#include <cstdint>

namespace zanmere {

using Revision = std::uint64_t;

/// Identifiers are positive, local to one alliance and never reused in it.
enum class RouterId : std::uint32_t {};
enum class ParticipantId : std::uint32_t {};

/// Orders the states of one alliance. `incarnation` increases when an operator recovers the group.
struct Version {
  std::uint32_t incarnation = 0;
  Revision revision = 0;

  auto operator<=>(const Version&) const = default;
};

/// A random number that a leader gives to the revisions of its term (see ancestry.h). It is 0 for
/// the revisions before the first such leader.
enum class BranchId : std::uint64_t {};

/// Identifies one revision, even among forked histories.
struct HistoryPosition {
  Version version;
  BranchId branch{};

  bool operator==(const HistoryPosition&) const = default;
};

}  // namespace zanmere
