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

}  // namespace zanmere
