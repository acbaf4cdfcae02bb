#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "forward/address_table.h"
#include "forward/channel.h"
#include "forward/counter.h"
#include "net/ip_packet.h"
#include "path/liveness.h"

namespace zanmere {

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
  /// Its participant.
  OwnerIndex owner = kOwnParticipant;
  /// The highest preference that the alliance state allows.
  Health max_health = Health::kLive;
  std::shared_ptr<PeerState> state;
  RouterLocation location{};

  [[nodiscard]] bool is_sibling() const noexcept { return owner == kOwnParticipant; }
};

struct TableInputs {
  PublicKey signing_key{};
  bool is_border = false;
  std::size_t thread_count = 0;
  StatesBySide states;
  std::vector<ExchangeKey> exchange_keys;
  RuleOptions rule_options;
  std::function<std::uint64_t()> generate_stream_id;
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
  [[nodiscard]] const AddressTable& get_addresses() const noexcept { return addresses_; }
  [[nodiscard]] const StatesBySide& get_states() const noexcept { return addresses_.get_states(); }
  [[nodiscard]] const std::vector<Peer>& get_peers() const noexcept { return peers_; }
  [[nodiscard]] const Peer* find_peer(Side side, RouterId id) const noexcept;
  /// Returns whether another router can take over this router's flows to `peer`.
  [[nodiscard]] bool has_alternative(const Peer& peer) const noexcept {
    return !peer.is_sibling() && next_hops_[peer.owner].size() > 1;
  }

  /// Returns the index of the peer that carries a flow to `owner`: by rendezvous
  /// hashing, one of its routers with the best health, however bad that is. `avoided` counts as
  /// suspect.
  [[nodiscard]] std::optional<std::uint32_t> select_next_hop(
      OwnerIndex owner, std::uint32_t flow_hash, const Peer* avoided = nullptr) const noexcept;

 private:
  void add_alliance(Side side, const TableInputs& inputs, const ForwardingTable* previous);
  void add_peer(Side side, OwnerIndex owner, const Router& own, const RouterLocation& location,
                const TableInputs& inputs, const ForwardingTable* previous);

  /// Its states keep the targets of `Peer::location` alive.
  AddressTable addresses_;
  std::string_view unready_reason_;
  /// By owner index: the indexes of its routers to which this router can send.
  std::vector<std::vector<std::uint32_t>> next_hops_;
  std::vector<Peer> peers_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> peer_indexes_;
};

// Inline, because GCC returns this type through the stack, which stalls every packet.
inline std::optional<std::uint32_t> ForwardingTable::select_next_hop(
    OwnerIndex owner, std::uint32_t flow_hash, const Peer* avoided) const noexcept {
  const std::vector<std::uint32_t>& candidates = next_hops_[owner];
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
