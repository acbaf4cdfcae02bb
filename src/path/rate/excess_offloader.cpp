#include "path/rate/excess_offloader.h"

#include "path/selection/route.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

/// The limit settles, or regains the capacity of a shared bottleneck, within this time.
constexpr Duration kStartDelay = 2s;
/// The rates are discarded after this time without excess packets.
constexpr Duration kIdleTimeout = 3s;
constexpr Seconds kBurstTime = 40ms;
/// An increase is at least this part of the direct rate.
constexpr double kMinIncreaseRatio = 0.02;
constexpr double kIncreaseFactor = 1.25;
constexpr double kDisplacedRatio = 0.85;

bool is_usable(const Neighbor& sibling, BootTime now) {
  return sibling.get_health() == Health::kReady && !sibling.quality.has_heavy_loss(now);
}

}  // namespace

const Neighbor* ExcessOffloader::select_sibling(const Neighbor& router,
                                                std::span<Neighbor* const> siblings,
                                                const StampedPacket& packet, BootTime now) {
  if (interval_start_time_ != router.limiter.get_interval_start_time())
    adjust_rates(router, siblings, now);
  for (std::size_t offset = 0; offset < siblings.size(); ++offset) {
    const Neighbor& sibling = *siblings[((packet.flow_hash >> 16) + offset) % siblings.size()];
    const auto entry = buckets_.find(sibling.get_peer().link.peer_id);
    if (entry == buckets_.end() || !is_usable(sibling, now)) continue;
    // A sibling that has excess packets itself would drop a packet that is relayed twice.
    if (packet.stamp.get_relay_count() > 0 &&
        router.get_route().relay_limiter.is_relaying(entry->first, siblings.size(), now)) {
      continue;
    }
    TokenBucket& bucket = entry->second;
    const Seconds elapsed = now - std::exchange(bucket.refill_time, now);
    const double burst_count = bucket.rate * kBurstTime.count();
    bucket.token_count = std::min(bucket.token_count + bucket.rate * elapsed.count(), burst_count);
    if (bucket.token_count <= 0) continue;
    needs_increase_ |= bucket.token_count < burst_count / 2;
    bucket.token_count -= OriginScheduler::compute_cost(packet.bytes.size());
    return &sibling;
  }
  needs_increase_ = true;
  return nullptr;
}

void ExcessOffloader::adjust_rates(const Neighbor& router, std::span<Neighbor* const> siblings,
                                   BootTime now) {
  const auto restart = [&] {
    buckets_.clear();
    start_time_ = now + kStartDelay;
  };
  if (now > interval_start_time_ + kIdleTimeout) restart();
  interval_start_time_ = router.limiter.get_interval_start_time();
  const bool needs_increase = std::exchange(needs_increase_, false);
  const double direct_rate = router.limiter.get_delivered_cost_rate();
  direct_rate_ = now < start_time_ ? direct_rate : std::max(direct_rate_, direct_rate);
  if (now < start_time_) return;

  const bool is_displaced = direct_rate < kDisplacedRatio * direct_rate_;
  const double min_increase = kMinIncreaseRatio * direct_rate_;
  double max_rate = 0;
  for (const Neighbor* sibling : siblings) {
    const RouterId sibling_id = sibling->get_peer().link.peer_id;
    double& rate = buckets_[sibling_id].rate;
    if (is_displaced || !is_usable(*sibling, now)) {
      rate /= 2;
    } else if (needs_increase && sibling->quality.get_weight(now) == kFullWeight &&
               !router.get_route().relay_limiter.is_relaying(sibling_id, siblings.size(), now)) {
      rate = std::max(kIncreaseFactor * rate, rate + min_increase);
    }
    max_rate = std::max(max_rate, rate);
  }
  if (is_displaced && max_rate < min_increase) restart();
}

}  // namespace zanmere
