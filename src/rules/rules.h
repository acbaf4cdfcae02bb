#pragma once

#include <climits>

#include "rules/address_table.h"
#include "rules/drop_reason.h"

namespace zanmere {

enum class Action : std::uint8_t { kDrop, kTag, kDeliver, kUpstream };

struct alignas(8) Verdict {
  Verdict(Action value, OwnerIndex owner = 0) noexcept : action(value), next_owner(owner) {}
  Verdict(DropReason reason) noexcept : drop_reason(reason) {}

  Action action = Action::kDrop;
  /// The packet passes only because an address is on trial.
  bool would_drop = false;
  /// For `kDeliver` of an untagged packet: the caller must apply `replace_icmp_source` first.
  bool must_replace_source = false;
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
  /// `table` and `authorization` must outlive the rules. With `is_withdrawn`, they drop the routing
  /// sessions of the router's neighbours.
  Rules(const AddressTable& table, const Authorization& authorization, Instant now,
        bool is_withdrawn = false) noexcept;

  /// Returns the participant that gets a packet from `sender`, if each of its addresses has a
  /// `SoleUser` and it crosses this router. Otherwise it returns `kNoOwner`, and the packet needs
  /// one of the methods below, which agree with this one. `kOwnParticipant` stands for the inside
  /// here.
  [[nodiscard]] OwnerIndex find_ordinary_receiver(OwnerIndex sender,
                                                  PacketLabels labels) const noexcept {
    const SoleUser source = table_.get_sole_user(labels.source);
    const SoleUser destination = table_.get_sole_user(labels.destination);
    return source.owner == sender &&
                   source.direction + destination.direction == ordinary_direction_sum_
               ? destination.owner
               : kNoOwner;
  }

  [[nodiscard]] Verdict classify_inside_packet(ByteView packet, PacketLabels labels) const noexcept;
  [[nodiscard]] Verdict classify_bare_packet(ByteView packet, PacketLabels labels) const noexcept;
  /// For a bare packet from an interior link of a provider.
  [[nodiscard]] Verdict classify_interior_packet(ByteView packet,
                                                 PacketLabels labels) const noexcept;
  /// For a bare packet from the outside to the router's own host. `kDeliver` gives it to that host.
  [[nodiscard]] Verdict classify_host_input(ByteView packet, PacketLabels labels,
                                            bool is_interior) const noexcept;
  /// For a packet of that host. It is never dropped: `kUpstream` leaves it in its own frame.
  [[nodiscard]] Verdict classify_host_output(ByteView packet, PacketLabels labels) const noexcept;
  /// Requires that the packet came in a datagram with a valid tag of a router of `sender`. That is
  /// `kOwnParticipant` for a packet that a sibling has validated and relays. In a transfer, the
  /// time in `stamp` selects the owner. An empty `stamp` stands for the current time.
  [[nodiscard]] Verdict classify_tagged_packet(OwnerIndex sender, ByteView packet,
                                               PacketLabels labels,
                                               Stamp stamp = {}) const noexcept;
  /// For a packet that this router has validated before, and has sent or queued to
  /// `previous_owner`. That is `kOwnParticipant` for a sibling, and `kNoOwner` if it is unknown.
  /// `was_tagged` is false for a packet from the inside.
  [[nodiscard]] Verdict classify_retained_packet(OwnerIndex previous_owner, bool was_tagged,
                                                 ByteView packet, Stamp stamp) const noexcept;

  /// Returns whether a border may pass a packet for `next_side` to a sibling. The sibling infers
  /// the side from the addresses. In a transfer, that can lead the packet to the other owner
  /// than an earlier or a later copy.
  [[nodiscard]] bool may_relay_packet(Side next_side, ByteView packet, Stamp stamp) const noexcept;

  /// Returns the class of the source, or that of an IPv4 address in it if that is more protected.
  [[nodiscard]] const AddressClass& resolve_source(ByteView packet,
                                                   PacketLabels labels) const noexcept {
    const AddressClass& source = table_.get_class(labels.source);
    if (source.embeds_ipv4) [[unlikely]]
      return resolve_embedded_source(packet, source);
    return source;
  }
  /// Returns whether the router validates nothing, because its network has left or is not enrolled.
  [[nodiscard]] bool passes_natively() const noexcept { return passes_natively_; }

 private:
  [[nodiscard]] TimeSlot get_stamp_slot(Stamp stamp) const noexcept;
  [[nodiscard]] OwnerIndex select_receiver(const AddressClass& destination, Side side,
                                           Stamp stamp) const noexcept;
  /// Returns the side on which this router or a sibling has received a packet.
  [[nodiscard]] Side infer_arrival_side(const AddressClass& source, const AddressClass& destination,
                                        Stamp stamp) const noexcept;
  /// For a packet from the inside whose source this member may not use.
  [[nodiscard]] Verdict classify_foreign_source(ByteView packet,
                                                PacketLabels labels) const noexcept;
  /// Returns whether a packet from the inside is for a station on the other side of a DPDK link.
  [[nodiscard]] bool must_cross_link(ByteView packet) const noexcept;
  [[nodiscard]] bool may_be_from_edge_router(ByteView packet,
                                             const AddressClass& source) const noexcept;
  [[nodiscard]] Verdict classify_bare_addresses(const AddressClass& source,
                                                const AddressClass& destination) const noexcept;
  /// Returns whether the source, or an IPv4 address in it, is in `missed_ranges_`.
  [[nodiscard]] bool has_missed_source(ByteView packet, PacketLabels labels) const noexcept;
  /// Returns `verdict`, which the addresses of a bare packet give, unless its content admits it.
  [[nodiscard]] Verdict find_exception(ByteView packet, PacketLabels labels,
                                       Verdict verdict) const noexcept;
  [[nodiscard]] const AddressClass& resolve_embedded_source(
      ByteView packet, const AddressClass& source) const noexcept;
  /// `inner` is the class of the packet's address on the inside of the router.
  [[nodiscard]] bool is_neighbor_session(ByteView packet, const AddressClass& inner) const noexcept;
  [[nodiscard]] bool is_node_traffic(ByteView packet, PacketLabels labels,
                                     Direction direction) const noexcept;
  /// For a packet to or from an address of the router's own host.
  [[nodiscard]] bool is_host_session(ByteView packet, Direction direction) const noexcept;

  const AddressTable& table_;
  /// `Authorization::missed_ranges`, or null.
  const RangeSet* missed_ranges_;
  WallTime now_;
  std::optional<DropReason> tag_drop_reason_;
  bool has_states_;
  bool has_lease_;
  bool may_deliver_non_members_;
  bool is_withdrawn_;
  bool passes_natively_ = false;
  /// No own address is enforced yet, so the traffic of addresses that nobody has listed passes.
  bool is_on_trial_ = false;
  /// 0, or a value that no two directions add up to, if the router may not tag packets.
  int ordinary_direction_sum_ = INT_MAX;
};

}  // namespace zanmere
