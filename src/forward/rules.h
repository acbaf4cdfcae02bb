#pragma once

#include "forward/address_table.h"
#include "forward/drop_reason.h"

namespace zanmere {

enum class Action : std::uint8_t { kDrop, kTag, kDeliver, kUpstream };

struct alignas(8) Verdict {
  Verdict(Action value, OwnerIndex owner = 0) noexcept : action(value), next_owner(owner) {}
  Verdict(DropReason reason) noexcept : drop_reason(reason) {}

  Action action = Action::kDrop;
  /// The packet passes only because an address is on trial.
  bool would_drop = false;
  /// Valid for `kDrop`, and if `would_drop` is set.
  DropReason drop_reason{};
  /// Valid for `kTag` only: the participant to which the packet goes.
  OwnerIndex next_owner = 0;

  bool operator==(const Verdict&) const = default;
};

/// Returns why the router may neither send nor accept tagged datagrams at `now`.
[[nodiscard]] std::optional<DropReason> find_tag_drop_reason(const Authorization& authorization,
                                                             Instant now) noexcept;

/// The forwarding rules of one table at one instant. They change no state. Each method takes a
/// `packet` that `measure_packet` has accepted, and its `labels` from the same table.
class Rules {
 public:
  /// `table` must outlive the rules.
  Rules(const AddressTable& table, const Authorization& authorization, Instant now) noexcept;

  [[nodiscard]] Verdict classify_inside_packet(ByteView packet, PacketLabels labels) const noexcept;
  [[nodiscard]] Verdict classify_bare_packet(ByteView packet, PacketLabels labels) const noexcept;
  /// Requires that the packet came in a datagram with a valid tag of a router of `sender`. That is
  /// `kOwnParticipant` for a packet that a sibling has validated and relays.
  [[nodiscard]] Verdict classify_tagged_packet(OwnerIndex sender, ByteView packet,
                                               PacketLabels labels) const noexcept;

 private:
  [[nodiscard]] Side get_side(RangeLabel label) const noexcept;

  const AddressTable& table_;
  std::optional<DropReason> tag_drop_reason_;
  bool may_deliver_bare_;
};

}  // namespace zanmere
