#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "alliance/lease.h"
#include "alliance/signed_state.h"
#include "forward/channel.h"
#include "forward/counter.h"
#include "net/ip_packet.h"
#include "net/range_table.h"
#include "path/liveness.h"

namespace zanmere {

// The labels of addresses. `kNoLabel` is any other address of a non-member.
constexpr RangeLabel kCustomerLabel = 1;
/// This label and all higher ones are protected.
constexpr RangeLabel kUnownedLabel = 2;
/// A member router's own network.
constexpr RangeLabel kOwnLabel = 3;
constexpr RangeLabel kFirstOwnerLabel = 4;
/// The label of the own participant's other routers. No address has it, so they can only probe.
constexpr RangeLabel kSiblingLabel = UINT16_MAX;

/// The state of a peer that outlives forwarding tables.
struct PeerState {
  struct alignas(kCacheLineSize) ThreadState {
    explicit ThreadState(std::uint64_t stream_id) : channel(stream_id) {}

    Channel channel;
    Counter sent_packet_count;
  };

  alignas(kCacheLineSize) std::atomic<Health> health = Health::kSuspect;
  /// Makes the workers hold their packets for the peer.
  std::atomic<bool> is_late = false;
  /// By thread index: the workers, and then the prober.
  std::deque<ThreadState> threads;
  /// Used by the prober only, which publishes its conclusions in the atomic fields.
  LivenessSession session;
  std::atomic<std::optional<bool>> is_reachable;
  /// The peer's wall clock minus this router's, less the one-way delay.
  std::atomic<Duration> clock_offset;
};

struct Peer {
  Link link;
  Side side = Side::kUpper;
  /// The label of the addresses that its participant owns.
  RangeLabel label = kNoLabel;
  /// The highest preference that the alliance state allows.
  Health max_health = Health::kLive;
  std::shared_ptr<PeerState> state;
  RouterLocation location{};

  [[nodiscard]] bool is_sibling() const noexcept { return label == kSiblingLabel; }
};

/// Another participant of one of the router's alliances.
struct Owner {
  Side side = Side::kUpper;
  const Participant* participant = nullptr;
  /// Its routers to which this router can send.
  std::vector<std::uint32_t> peer_indexes;
};

struct TableInputs {
  PublicKey signing_key{};
  bool is_border = false;
  std::size_t thread_count = 0;
  std::map<Side, SignedStatePointer> states;
  std::vector<ExchangeKey> exchange_keys;
  RangeSet customer_ranges;
  std::function<std::uint64_t()> generate_stream_id;
};

/// What a router derives from its alliance states. Immutable, apart from each `Peer::state`.
class ForwardingTable {
 public:
  /// Takes over the peer states and the unchanged pair seeds and labels of `previous`, if it is not
  /// null.
  ForwardingTable(const TableInputs& inputs, const ForwardingTable* previous);

  [[nodiscard]] bool is_border() const noexcept { return is_border_; }
  [[nodiscard]] bool has_states() const noexcept { return states_.size() == (is_border_ ? 2 : 1); }
  /// Returns why the router cannot use its seeds with every peer yet, or an empty string.
  [[nodiscard]] std::string_view get_unready_reason() const noexcept { return unready_reason_; }
  [[nodiscard]] const RangeTable& get_labels() const noexcept { return *labels_; }
  [[nodiscard]] const std::map<Side, SignedStatePointer>& get_states() const noexcept {
    return states_;
  }
  [[nodiscard]] const std::vector<Peer>& get_peers() const noexcept { return peers_; }
  /// Requires `label >= kFirstOwnerLabel`.
  [[nodiscard]] const Owner& get_owner(RangeLabel label) const noexcept {
    return owners_[label - kFirstOwnerLabel];
  }
  [[nodiscard]] const Peer* find_peer(Side side, RouterId id) const noexcept;
  /// Returns whether another router can take over this router's flows to `peer`.
  [[nodiscard]] bool has_alternative(const Peer& peer) const noexcept {
    return !peer.is_sibling() && get_owner(peer.label).peer_indexes.size() > 1;
  }

  /// Returns the index of the peer that carries a flow to the owner of `label`: by rendezvous
  /// hashing, one of its routers with the best health, however bad that is. `avoided` counts as
  /// suspect.
  [[nodiscard]] std::optional<std::uint32_t> select_next_hop(
      RangeLabel label, std::uint32_t flow_hash, const Peer* avoided = nullptr) const noexcept;

 private:
  void add_alliance(Side side, const TableInputs& inputs, const ForwardingTable* previous);
  void add_peer(Side side, RangeLabel label, const Router& own, const RouterLocation& location,
                const TableInputs& inputs, const ForwardingTable* previous);
  [[nodiscard]] std::vector<RangeLayer> list_layers(const PublicKey& signing_key) const;

  bool is_border_;
  /// Keeps the targets of `Peer::location` and `Owner::participant` alive.
  std::map<Side, SignedStatePointer> states_;
  std::string_view unready_reason_;
  std::vector<Owner> owners_;
  std::vector<Peer> peers_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> peer_indexes_;
  RangeSet customer_ranges_;
  std::shared_ptr<const RangeTable> labels_ = std::make_shared<RangeTable>();
};

// Inline, because GCC returns this type through the stack, which stalls every packet.
inline std::optional<std::uint32_t> ForwardingTable::select_next_hop(
    RangeLabel label, std::uint32_t flow_hash, const Peer* avoided) const noexcept {
  const std::vector<std::uint32_t>& candidates = get_owner(label).peer_indexes;
  if (candidates.empty()) return std::nullopt;
  if (candidates.size() == 1) return candidates.front();
  // A score is 8 bits of health, 32 bits of hash and 24 bits of peer index.
  std::uint64_t best_score = 0;
  for (const std::uint32_t index : candidates) {
    const Peer& peer = peers_[index];
    const Health max_health = &peer == avoided ? Health::kSuspect : peer.max_health;
    const auto health = static_cast<std::uint64_t>(
        std::min(peer.state->health.load(std::memory_order_relaxed), max_health));
    const std::uint32_t hash =
        mix_bits(flow_hash ^
                 boost::endian::load_big_u64(peer.location.router->descriptor.signing_key.data()));
    best_score = std::max(best_score, health << 56 | std::uint64_t{hash} << 24 | index);
  }
  return best_score % (1 << 24);
}

}  // namespace zanmere
