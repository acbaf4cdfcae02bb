#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "alliance/identifiers.h"
#include "base/bytes.h"
#include "base/time.h"
#include "lease/lease.h"
#include "rules/drop_reason.h"

namespace zanmere {

/// Where a sampled packet enters or leaves a router, as a flow collector numbers it. As on other
/// routers, the tunnels to a participant and each kind of discard are interfaces of their own.
enum class FlowInterface : std::uint32_t {
  kInside = 1,
  /// Bare packets of other networks, and datagrams whose sender is not proven.
  kOutside,
  kSibling,
  /// Plus the `DropReason`.
  kFirstDiscard = 100,
  /// Plus twice the `ParticipantId`, and 1 on the upper side.
  kFirstParticipant = 1'000,
  /// Plus the index of a link in a gateway's kernel.
  kFirstLink = 1'000'000'000,
};

[[nodiscard]] constexpr FlowInterface offset_interface(FlowInterface first, std::uint32_t offset) {
  return FlowInterface{static_cast<std::uint32_t>(first) + offset};
}
[[nodiscard]] constexpr FlowInterface get_discard_interface(DropReason reason) {
  return offset_interface(FlowInterface::kFirstDiscard, static_cast<std::uint32_t>(reason));
}
[[nodiscard]] constexpr FlowInterface get_participant_interface(Side side, ParticipantId id) {
  return offset_interface(FlowInterface::kFirstParticipant,
                          2 * static_cast<std::uint32_t>(id) + (side == Side::kUpper ? 1 : 0));
}
[[nodiscard]] constexpr FlowInterface get_bare_interface(bool is_inside) {
  return is_inside ? FlowInterface::kInside : FlowInterface::kOutside;
}

/// One forwarded or dropped packet.
struct FlowSample {
  /// The longest IPv4 header and a TCP header.
  static constexpr std::size_t kMaxHeaderSize = 80;

  WallTime time;
  FlowInterface input{};
  FlowInterface output{};
  /// The bytes that the sample stands for.
  std::uint32_t size = 0;
  std::uint8_t header_size = 0;
  /// The start of the packet. For a drop, it need not be an IP packet.
  std::array<std::uint8_t, kMaxHeaderSize> header{};

  void set_header(ByteView packet) noexcept {
    header_size = std::min(packet.size(), kMaxHeaderSize);
    std::copy_n(packet.begin(), header_size, header.begin());
  }
  [[nodiscard]] std::optional<DropReason> find_drop_reason() const noexcept {
    const std::uint32_t index = static_cast<std::uint32_t>(output) -
                                static_cast<std::uint32_t>(FlowInterface::kFirstDiscard);
    if (index >= kDropLabels.size()) return std::nullopt;
    return static_cast<DropReason>(index);
  }
};

}  // namespace zanmere
