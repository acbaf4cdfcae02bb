#pragma once

#include <map>

#include "alliance/signed_state.h"
#include "lease/lease.h"
#include "net/membership_table.h"
#include "rules/direct_peers.h"
#include "rules/node_traffic.h"
#include "tag/stamp.h"

namespace zanmere {

/// An index into `AddressTable::get_owners`. It is valid for one table only.
using OwnerIndex = std::uint16_t;
/// Stands for the router's own participant, which is not in that list.
constexpr OwnerIndex kOwnParticipant = UINT16_MAX;
constexpr OwnerIndex kNoOwner = UINT16_MAX - 1;

[[nodiscard]] constexpr Side get_other_side(Side side) noexcept {
  return side == Side::kUpper ? Side::kLower : Side::kUpper;
}

/// Another participant of one of the router's alliances, or a direct peer. No `AddressClass` names
/// a direct peer, so the rules give it no rights of its own.
struct Owner {
  Side side = Side::kUpper;
  const Participant* participant = nullptr;
  /// Null for a participant.
  const DirectPeer* direct_peer = nullptr;
};

/// The `Stage` of an address, if it is protected. A packet has the lower of its two addresses'.
enum class Protection : std::uint8_t { kNone, kAnnounced, kTrial, kEnforced };

/// What the rules know about all addresses with one label.
struct AddressClass {
  /// The other participants of one alliance that use the addresses.
  struct Users {
    /// Gets the packets to them: their owner or, without one, a party to their transfer.
    OwnerIndex receiver = kNoOwner;
    /// The first that may send from them.
    OwnerIndex sender = kNoOwner;

    bool operator==(const Users&) const = default;
  };

  /// A participant that has lost the addresses in a transfer, and still gets the packets whose
  /// stamp is earlier than `switch_slot`.
  struct PreviousOwner {
    TimeSlot switch_slot = 0;
    OwnerIndex owner = kNoOwner;

    bool operator==(const PreviousOwner&) const = default;
  };

  /// One of a border's alliances directs the packets whose stamp is earlier than `switch_slot` to
  /// an owner on `previous_side` of that border.
  struct OwnerSwitch {
    TimeSlot switch_slot = 0;
    Side previous_side = Side::kUpper;

    auto operator<=>(const OwnerSwitch&) const = default;
  };

  Protection protection = Protection::kNone;
  /// The network of this member router may send from the addresses.
  bool is_own_source = false;
  /// That network receives the packets to them.
  bool is_own_destination = false;
  /// Their packets pass natively, because of `RuleOptions::customer_prefixes` or `is_excluded`.
  bool is_customer = false;
  /// They are unprotected, and this router's member has registered them or may send from them.
  bool is_excluded = false;
  /// They are a customer's that is a member, and whose own router validates their packets.
  bool is_member_customer = false;
  /// The configuration also says that a node of that customer has the address.
  bool is_customer_node = false;
  bool is_interior = false;
  /// They are among `RuleOptions::link_addresses`.
  bool is_on_link = false;
  /// They are among `NodeTrafficFilter::get_inner_addresses`.
  bool is_node = false;
  /// They are among `get_embedding_addresses`.
  bool embeds_ipv4 = false;
  /// If set, `Users::receiver` does not apply to every packet, and `Rules` must select the
  /// receiver.
  bool is_in_transfer = false;
  /// Where a border finds their owner after all `owner_switches`. In a transfer, it changes only
  /// when both of the border's alliances have moved the addresses.
  Side owner_side = Side::kLower;
  std::array<Users, 2> users_by_side;
  /// The senders after the first of each side.
  std::vector<OwnerIndex> further_senders;
  /// In the order of their transfers. Empty unless `is_in_transfer` is set.
  std::vector<PreviousOwner> previous_owners;
  /// Sorted. Unlike `previous_owners`, it also covers what a border's own participants have lost.
  std::vector<OwnerSwitch> owner_switches;

  [[nodiscard]] const Users& get_users(Side side) const noexcept {
    return users_by_side[static_cast<std::size_t>(side)];
  }
  bool operator==(const AddressClass&) const = default;
};

/// The summary of an `AddressClass` that is enforced, has a single user, and has no other property.
/// Nearly all traffic between members is between two such classes.
struct alignas(4) SoleUser {
  /// `kOwnParticipant` for the network of this member router.
  OwnerIndex owner = kNoOwner;
  /// 1 for the upper side, -1 for the lower side or that network, and 0 for any other class.
  std::int8_t direction = 0;
};

/// The member that has offered some addresses for a direct path.
struct Offerer {
  /// A direct peer, `kOwnParticipant` or `kNoOwner`.
  OwnerIndex owner = kNoOwner;
  /// For a direct peer: the participant whose rights it uses.
  OwnerIndex voucher = kNoOwner;
  bool is_enforced = false;
};

using StatesBySide = std::map<Side, SignedStatePointer>;

/// What a router knows about each address. Immutable, so lookups are thread-safe.
class AddressTable {
 public:
  /// `signing_key` identifies the router in `states`. `previous` is null or an earlier table, which
  /// need not outlive this one. Only the addresses that differ from it take time and memory.
  AddressTable(const PublicKey& signing_key, bool is_border, StatesBySide states,
               RuleOptions options, const AddressTable* previous,
               std::shared_ptr<const DirectPeers> direct_peers = nullptr);
  /// Copies `table`, and gives `further_classes` the labels after its last one. No address has
  /// those labels, so they only let `Rules` judge hypothetical addresses. The copy cannot be the
  /// `previous` of another table.
  AddressTable(const AddressTable& table, std::span<const AddressClass> further_classes)
      : AddressTable(table) {
    sets_.clear();
    classes_.insert(classes_.end(), further_classes.begin(), further_classes.end());
    sole_users_.resize(classes_.size());
  }
  AddressTable& operator=(const AddressTable&) = delete;

  [[nodiscard]] bool is_border() const noexcept { return is_border_; }
  [[nodiscard]] bool has_states() const noexcept { return states_.size() == (is_border_ ? 2 : 1); }
  /// Returns whether any address is in a transfer.
  [[nodiscard]] bool has_transfers() const noexcept { return has_transfers_; }
  [[nodiscard]] const StatesBySide& get_states() const noexcept { return states_; }
  [[nodiscard]] const RuleOptions& get_options() const noexcept { return options_; }
  /// Omits the participants of an alliance in which the router is not registered.
  [[nodiscard]] const std::vector<Owner>& get_owners() const noexcept { return owners_; }
  [[nodiscard]] const NodeTrafficFilter& get_node_filter() const noexcept { return node_filter_; }
  /// Returns `RuleOptions::interior_prefixes` without the addresses that this member may use.
  [[nodiscard]] const RangeSet& get_interior_addresses() const noexcept { return interior_ranges_; }
  /// Returns the highest protection among the addresses that this router's member owns or will own.
  [[nodiscard]] Protection get_own_protection() const noexcept { return own_protection_; }

  /// Stores the labels of `packets[i]`, which `measure_packet` has accepted, in `labels[i]`. The
  /// lookups overlap, so a larger group is faster. Requires `labels.size() >= packets.size()`.
  void find_labels(std::span<const ByteView> packets,
                   std::span<PacketLabels> labels) const noexcept {
    memberships_.get_labels().find_labels(packets, labels);
  }
  [[nodiscard]] PacketLabels find_labels(ByteView packet) const noexcept;
  [[nodiscard]] const AddressClass& get_class(RangeLabel label) const noexcept {
    return classes_[label];
  }
  /// By label.
  [[nodiscard]] std::span<const AddressClass> get_classes() const noexcept { return classes_; }
  [[nodiscard]] const RangeTable& get_labels() const noexcept { return memberships_.get_labels(); }
  [[nodiscard]] SoleUser get_sole_user(RangeLabel label) const noexcept {
    return sole_users_[label];
  }
  [[nodiscard]] bool has_direct_peers() const noexcept { return direct_peers_ != nullptr; }
  /// Returns the participant as whose packet the rules must classify one from `sender`. That is
  /// `sender` itself, unless it is a direct peer that has offered the source. This and the next
  /// method require `has_direct_peers()`.
  [[nodiscard]] OwnerIndex resolve_sender(OwnerIndex sender, PacketLabels labels) const noexcept {
    const Offerer& source = offerers_[labels.source];
    return sender == source.owner && source.voucher != kNoOwner ? source.voucher : sender;
  }
  /// Returns the direct peer that may get a packet from the inside in place of its voucher, or
  /// null.
  [[nodiscard]] const Offerer* find_direct_receiver(PacketLabels labels) const noexcept {
    const Offerer& source = offerers_[labels.source];
    const Offerer& destination = offerers_[labels.destination];
    return source.owner == kOwnParticipant && destination.voucher != kNoOwner &&
                   source.is_enforced && destination.is_enforced
               ? &destination
               : nullptr;
  }
  [[nodiscard]] const AddressClass& find_class(const Address& address) const noexcept {
    return get_class(memberships_.get_labels().find_label(address));
  }

 private:
  enum class SetRole : std::uint8_t;
  /// What it means for an address to be in a set.
  struct SetMeaning {
    SetRole role;
    OwnerIndex participant;
    /// For `kPreviouslyOwned`.
    AddressClass::OwnerSwitch owner_switch;
  };
  using SetMeanings = std::map<SetKey, SetMeaning>;

  AddressTable(const AddressTable&) = default;

  /// Fills `owners_` and `sets_`.
  SetMeanings collect_sets(const PublicKey& signing_key);
  [[nodiscard]] bool has_router_inside(const Participant& participant) const;
  void add_class(const std::vector<SetKey>& keys, const SetMeanings& meanings);
  /// Must follow `add_class` with the same arguments.
  void add_offerer(const std::vector<SetKey>& keys, const SetMeanings& meanings);

  bool is_border_;
  bool has_transfers_ = false;
  /// Keeps the targets of `Owner::participant` alive.
  StatesBySide states_;
  RuleOptions options_;
  std::shared_ptr<const DirectPeers> direct_peers_;
  std::vector<Owner> owners_;
  RangeSet customer_ranges_;
  /// The /32 and /128 entries among them.
  RangeSet customer_hosts_;
  RangeSet excluded_ranges_;
  RangeSet interior_ranges_;
  NodeTrafficFilter node_filter_;
  /// They point into the fields above.
  std::vector<KeyedSet> sets_;
  MembershipTable memberships_;
  /// By label.
  std::vector<AddressClass> classes_;
  std::vector<SoleUser> sole_users_;
  /// Empty without direct peers.
  std::vector<Offerer> offerers_;
  Protection own_protection_ = Protection::kNone;
};

}  // namespace zanmere
