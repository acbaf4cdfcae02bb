#include "path/queue/fair_queue.h"

#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// One packet of the usual MTU.
constexpr std::int64_t kQuantum = compute_cost(1500);
/// At a low rate, `kTargetDelay` would not cover one batch of the sender.
constexpr std::int64_t kMinTargetCost = 16 * kQuantum;
/// A packet that waits longer might reach its last router after its stamp has expired.
constexpr Duration kMaxDelay = 1s;
/// A backlog is an overload once it has grown for this time and these round trips. The rate limit
/// needs them to recover from a false start.
constexpr Duration kMaxGrowthTime = 1s;
/// A backlog below this multiple of its target may grow twice as long. A sender that lacks little
/// needs that time to gain its part from heavier ones.
constexpr int kSlightExcessRatio = 16;
constexpr int kMaxGrowthRoundTripCount = 10;
constexpr Duration kCheckInterval = 100ms;
constexpr Duration kScanInterval = 10ms;
/// An overload outlasts the pause of senders that react to its drops. It is shorter than the
/// interval of the rate controller's drains, whose backlogs would otherwise prolong it for ever.
constexpr Duration kOverloadHoldTime = 1s;
/// It ends once the queue has been empty for this time. Bursts that the channel can carry would
/// otherwise prolong it for ever.
constexpr Duration kMaxEmptyTime = 2 * FairQueue::kTargetDelay;

}  // namespace

BootTime FairQueue::Origin::get_oldest_time() const noexcept {
  BootTime time = BootTime::max();
  for (const GrowingRing<Entry>& ring : entries) {
    if (!ring.empty()) time = std::min(time, ring.front().time);
  }
  return time;
}

bool FairQueue::is_excess(OriginKey key) const noexcept {
  if (cost_ <= std::max(target_cost_, kMinTargetCost)) return false;
  const auto entry = indexes_.find(key);
  return entry != indexes_.end() && origins_[entry->second].cost * std::ssize(turns_) >= cost_;
}

void FairQueue::add_packet(OriginKey key, const Entry& entry, bool is_resend) {
  if (is_empty()) {
    oldest_time_ = growth_start_time_ = entry.time;
    checked_cost_ = 0;
    if (entry.time > backlog_time_ + kMaxEmptyTime) overload_end_time_ = {};
  }
  const auto [item, is_new] = indexes_.try_emplace(key, origins_.size());
  if (is_new) {
    if (spare_indexes_.empty()) {
      origins_.emplace_back();
    } else {
      item->second = spare_indexes_.back();
      spare_indexes_.pop_back();
    }
    origins_[item->second].key = key;
    origins_[item->second].deficit = kQuantum;
    turns_.append_item(item->second);
  }
  Origin& origin = origins_[item->second];
  origin.entries[is_resend ? 0 : 1].append_item(entry);
  origin.cost += compute_cost(entry.packet.size);
  cost_ += compute_cost(entry.packet.size);
}

FairQueue::Entry FairQueue::take_packet() {
  while (origins_[turns_.front()].deficit <= 0) {
    const std::uint32_t index = turns_.front();
    origins_[index].deficit += kQuantum;
    turns_.pop_front();
    turns_.append_item(index);
  }
  Origin& origin = origins_[turns_.front()];
  const Entry entry = take_entry(origin, /*prefers_resend=*/true);
  origin.deficit -= compute_cost(entry.packet.size);
  if (origin.cost == 0) remove_origin();
  return entry;
}

FairQueue::Entry FairQueue::take_entry(Origin& origin, bool prefers_resend) {
  auto& [resends, new_packets] = origin.entries;
  const bool takes_resend =
      !resends.empty() && (prefers_resend || resends.front().time == origin.get_oldest_time());
  GrowingRing<Entry>& ring = takes_resend ? resends : new_packets;
  const Entry entry = ring.front();
  ring.pop_front();
  ring.shrink_if_sparse();
  origin.cost -= compute_cost(entry.packet.size);
  cost_ -= compute_cost(entry.packet.size);
  return entry;
}

void FairQueue::remove_origin() {
  indexes_.erase(origins_[turns_.front()].key);
  spare_indexes_.push_back(turns_.front());
  turns_.pop_front();
}

void FairQueue::update_state(const RateController& rate, Duration round_trip, BootTime now) {
  const double target_delay = to_seconds(kTargetDelay + 2 * rate.get_stall_duration());
  target_cost_ = std::max<std::int64_t>(rate.get_capacity() * target_delay, kMinTargetCost);
  if (!is_empty()) backlog_time_ = now;
  if (now >= next_scan_time_) {
    next_scan_time_ = now + kScanInterval;
    scanned_turn_count_ = 0;
    oldest_time_ = now;
    for (std::size_t turn = 0; turn < turns_.size(); ++turn)
      oldest_time_ = std::min(oldest_time_, origins_[turns_[turn]].get_oldest_time());
  }
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval + round_trip;
  // A new limit moves the bottleneck's queue here, which is no growth.
  const std::int64_t previous_cost = checked_cost_;
  checked_cost_ = cost_ + rate.estimate_queued_cost();
  if (cost_ <= target_cost_ || checked_cost_ < previous_cost) growth_start_time_ = now;
  const Duration growth_time = (cost_ < kSlightExcessRatio * target_cost_ ? 2 : 1) * kMaxGrowthTime;
  if (now > growth_start_time_ + growth_time + kMaxGrowthRoundTripCount * round_trip)
    record_drop(now);
}

std::optional<FairQueue::Entry> FairQueue::take_dropped_packet(BootTime now) {
  // Arriving packets are dropped above the target, which is cheaper. Waiting ones are dropped only
  // at the start of an overload, and when the rate falls.
  const bool is_too_long = is_overloaded(now) && cost_ > 2 * target_cost_;
  const bool is_too_old = oldest_time_ < now - kMaxDelay;
  if (!is_too_long && !is_too_old) return std::nullopt;
  for (std::size_t& turn = scanned_turn_count_; turn < turns_.size(); ++turn) {
    Origin& origin = origins_[turns_[turn]];
    if (!(is_too_long && origin.cost * std::ssize(turns_) >= cost_) &&
        !(is_too_old && origin.get_oldest_time() < now - kMaxDelay)) {
      continue;
    }
    const Entry entry = take_entry(origin, /*prefers_resend=*/false);
    if (origin.cost == 0) {
      std::swap(turns_[turn], turns_.front());
      remove_origin();
    }
    return entry;
  }
  return std::nullopt;
}

void FairQueue::record_drop(BootTime now) noexcept { overload_end_time_ = now + kOverloadHoldTime; }

}  // namespace zanmere
