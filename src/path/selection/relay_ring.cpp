#include "path/selection/relay_ring.h"

namespace zanmere {
namespace {

constexpr std::size_t kRingSegmentCount = Stamp::kMaxRelayCount + 1;

bool is_available(const Neighbor& sibling) {
  return sibling.get_health() >= Health::kDrained || sibling.is_unprobed();
}

/// Returns the relay count after a hop that skips `skipped_count` siblings.
///
/// The count has too few bits for the hops of a full ring of four or more. There, it counts the
/// first hop and each pass of a position that the stamp selects. The second pass completes the
/// ring.
unsigned advance_relay_count(const NeighborTable& neighbors, Stamp stamp, std::size_t skipped_count,
                             WallTime now) {
  const std::size_t border_count = neighbors.get_siblings().size() + 1;
  // Borders with different states can disagree on the position, so the age also ends a loop.
  if (border_count <= Stamp::kMaxRelayCount || border_count > kMaxFullRingSize ||
      !is_recent(stamp, now))
    return stamp.get_relay_count() + 1;
  const std::size_t distance =
      (mix_bits(stamp.get_identity()) - neighbors.count_preceding_siblings()) % border_count;
  return std::max(stamp.get_relay_count(), 1U) + (distance <= skipped_count);
}

}  // namespace

std::bitset<kMaxRoutersPerParticipant> select_relay_siblings(const NeighborTable& neighbors) {
  const std::span siblings = neighbors.get_siblings();
  std::bitset<kMaxRoutersPerParticipant> selection;
  if (siblings.size() < kMaxFullRingSize) return selection.set();
  const std::size_t first_index = neighbors.count_preceding_siblings();
  for (std::size_t segment = 1; segment < kRingSegmentCount; ++segment) {
    const std::size_t start_index = first_index + segment * siblings.size() / kRingSegmentCount;
    for (std::size_t offset = 0; offset < siblings.size(); ++offset) {
      const std::size_t index = (start_index + offset) % siblings.size();
      if (selection[index] || !is_available(*siblings[index])) continue;
      selection[index] = true;
      break;
    }
  }
  return selection;
}

std::optional<RelayHop> select_relay_hop(const NeighborTable& neighbors, Route& route, Stamp stamp,
                                         Instant now) {
  const std::span siblings = neighbors.get_siblings();
  const unsigned relay_count = stamp.get_relay_count();
  if (relay_count >= std::min<std::size_t>(siblings.size() + 1, Stamp::kMaxRelayCount)) {
    if (is_recent(stamp, now.wall)) route.relay_limiter.record_completed_ring(now.boot);
    return std::nullopt;
  }
  if (!route.relay_limiter.admit_relay(relay_count, now.boot)) return std::nullopt;

  std::optional<RelayHop> hop;
  int lowest_cost = INT_MAX;
  const std::size_t first_index = neighbors.count_preceding_siblings();
  const std::bitset selection = select_relay_siblings(neighbors);
  for (std::size_t offset = 0; offset < siblings.size() && lowest_cost > 0; ++offset) {
    const std::size_t index = (first_index + offset) % siblings.size();
    const Neighbor& sibling = *siblings[index];
    if (!selection[index] || !is_available(sibling)) continue;
    const Health health = sibling.get_health();
    const bool is_indirect =
        route.relay_limiter.is_relaying(sibling.get_peer().link.peer_id, siblings.size(), now.boot);
    const int cost = 2 * is_indirect + (health == Health::kDrained && relay_count < 2);
    if (cost >= lowest_cost) continue;
    lowest_cost = cost;
    hop = {&sibling, advance_relay_count(neighbors, stamp, offset, now.wall), is_indirect};
  }
  return hop;
}

const Neighbor* select_offload_sibling(const NeighborTable& neighbors, Route& route,
                                       std::uint32_t flow_hash, BootTime now) {
  const std::span siblings = neighbors.get_siblings();
  const std::optional<unsigned> sample_number = route.relay_limiter.take_sample(now);
  const std::size_t first_index = sample_number.value_or(flow_hash >> 16);
  for (std::size_t offset = 0; offset < siblings.size(); ++offset) {
    const Neighbor& sibling = *siblings[(first_index + offset) % siblings.size()];
    // A relay passes the sibling's link twice, so behind a queue it displaces other packets.
    const bool is_usable =
        sibling.is_unprobed() ||
        (sibling.get_health() == Health::kReady && !sibling.quality.has_heavy_loss(now) &&
         !sibling.quality.get_shedder().has_recent_queue(now));
    if (is_usable && (sample_number || !route.relay_limiter.is_relaying(
                                           sibling.get_peer().link.peer_id, siblings.size(), now)))
      return &sibling;
  }
  return nullptr;
}

}  // namespace zanmere
