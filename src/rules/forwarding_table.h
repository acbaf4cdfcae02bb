#pragma once

#include <atomic>
#include <boost/endian/conversion.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "rules/address_table.h"
#include "rules/link.h"
#include "tag/receiver_nonce.h"

namespace zanmere {

enum class Reachability : std::uint8_t { kUnknown, kUnreachable, kUnready, kReady };

/// What the workers have last seen of a peer, for readiness and status. It outlives forwarding
/// tables.
struct PeerState {
  std::atomic<Reachability> reachability = Reachability::kUnknown;
  /// When any worker last received an acknowledgement from the peer. It can be up to 100 ms early.
  std::atomic<BootTime> last_answer_time = BootTime::min();
  /// The nonce that the peer has sent last, to any worker.
  std::atomic<ReceiverNonce> nonce = kNoNonce;
  /// The peer's wall clock minus this router's, less the one-way delay.
  std::atomic<Duration> clock_offset;
  std::atomic<Duration> round_trip;
  /// What the peer has acknowledged. The bytes include each packet's stamp.
  std::atomic<std::uint64_t> sent_packet_count;
  std::atomic<std::uint64_t> sent_byte_count;
  /// What this router has acknowledged to the peer.
  std::atomic<std::uint64_t> received_packet_count;
  std::atomic<std::uint64_t> received_byte_count;
  /// For a direct peer: when a worker last found that it does not answer or is not ready, and that
  /// loss or a rate limit moves flows to the hierarchy.
  std::atomic<BootTime> last_failure_time = BootTime::min();
  std::atomic<BootTime> last_loss_time = BootTime::min();
};

/// The peers of each side are one group, and the siblings are the third. A member router has no
/// lower side, and its direct peers are that group.
constexpr std::size_t kPeerGroupCount = 3;

struct Peer {
  Link link;
  Side side = Side::kUpper;
  /// Its participant.
  OwnerIndex owner = kOwnParticipant;
  /// It is not drained, and its key is settled.
  bool is_in_service = true;
  /// False if the alliance state guarantees that the router delivers nothing.
  bool may_be_running = true;
  /// Their alliance has activated `kReceiverNonceVersion`.
  bool uses_nonces = false;
  /// Differs between senders, so that successive hops divide the flows independently.
  std::uint64_t rendezvous_key = 0;
  std::shared_ptr<PeerState> state;
  RouterLocation location{};
  /// Null unless it is a router of a direct peer.
  const DirectSession* direct_session = nullptr;

  [[nodiscard]] bool is_sibling() const noexcept { return owner == kOwnParticipant; }
  [[nodiscard]] bool is_direct() const noexcept { return direct_session != nullptr; }
  /// Returns `BootTime::max()` for a peer that needs no offer.
  [[nodiscard]] BootTime get_offer_deadline() const noexcept {
    if (!is_direct()) return BootTime::max();
    const auto& deadline = direct_session->deadline;
    return deadline ? deadline->load(std::memory_order_relaxed) : BootTime::min();
  }
  /// Returns whether it is a direct peer's router whose offer is valid.
  [[nodiscard]] bool has_offer(BootTime now) const noexcept {
    return is_direct() && now < get_offer_deadline();
  }
  [[nodiscard]] std::size_t get_group_index() const noexcept {
    return is_sibling() ? kPeerGroupCount - 1
                        : static_cast<std::size_t>(is_direct() ? Side::kLower : side);
  }
  /// Returns the router's name in a `SiblingReport`.
  [[nodiscard]] std::uint32_t get_key_prefix() const noexcept {
    return boost::endian::load_big_u32(location.router->descriptor.signing_key.data());
  }
};

struct TableInputs {
  PublicKey signing_key{};
  bool is_border = false;
  StatesBySide states;
  std::vector<ExchangeKey> exchange_keys;
  RuleOptions rule_options;
  /// See `compute_first_epoch`.
  Epoch first_epoch{};
  /// Null if there are none.
  std::shared_ptr<const DirectPeers> direct_peers;
};

/// What a router derives from its alliance states. Immutable, apart from each `Peer::state`.
class ForwardingTable {
 public:
  /// Takes over the peer states and the unchanged pair seeds and labels of `previous`, if it is not
  /// null.
  ForwardingTable(const TableInputs& inputs, const ForwardingTable* previous);

  [[nodiscard]] bool is_border() const noexcept { return addresses_.is_border(); }
  [[nodiscard]] bool has_states() const noexcept { return addresses_.has_states(); }
  /// Returns why the router cannot use its seeds with every peer yet, or an empty string.
  [[nodiscard]] std::string_view get_unready_reason() const noexcept { return unready_reason_; }
  /// Returns whether a router of another participant answers, or none is expected to run.
  [[nodiscard]] bool is_reachable() const noexcept;
  [[nodiscard]] bool is_drained() const noexcept { return is_drained_; }
  [[nodiscard]] const AddressTable& get_addresses() const noexcept { return addresses_; }
  [[nodiscard]] const StatesBySide& get_states() const noexcept { return addresses_.get_states(); }
  [[nodiscard]] const std::vector<Peer>& get_peers() const noexcept { return peers_; }
  [[nodiscard]] const Peer* find_peer(Side side, RouterId id) const noexcept {
    const auto entry = peer_indexes_.find(make_peer_key(side, id));
    return entry == peer_indexes_.end() ? nullptr : &peers_[entry->second];
  }
  /// Returns a positive number that no other table of this process has.
  [[nodiscard]] std::uint64_t get_serial_number() const noexcept { return serial_number_; }

 private:
  [[nodiscard]] static std::uint64_t make_peer_key(Side side, RouterId id) noexcept {
    return static_cast<std::uint64_t>(side) << 32 | static_cast<std::uint32_t>(id);
  }

  void add_alliance(Side side, const TableInputs& inputs, const ForwardingTable* previous);
  void add_peer(Side side, OwnerIndex owner, const Router& own, const RouterLocation& location,
                const TableInputs& inputs, const ForwardingTable* previous);
  void add_direct_peer(OwnerIndex owner, const DirectPeer& direct_peer, const TableInputs& inputs,
                       const ForwardingTable* previous);

  /// Its states keep the targets of `Peer::location` alive.
  AddressTable addresses_;
  std::string_view unready_reason_;
  bool is_drained_ = false;
  std::uint64_t serial_number_;
  std::vector<Peer> peers_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> peer_indexes_;
};

}  // namespace zanmere
