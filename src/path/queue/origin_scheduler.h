#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <utility>

namespace zanmere {

/// Tells the traffic of one member from that of others, without naming the member.
using OriginKey = std::uint32_t;

/// Divides a limited rate among origins with max-min fairness, by dropping instead of queueing.
///
/// It is self-clocked fair queueing without the queues. Each admitted packet advances the finish
/// time of its origin, which may lead the virtual time by at most one burst. The virtual time
/// follows the heaviest origin while the rate allows. A lighter origin therefore never has a lead.
class OriginScheduler {
 public:
  [[nodiscard]] static constexpr std::int64_t compute_cost(std::size_t size) noexcept {
    return kPacketCost + size;
  }

  /// Returns false if the packet must be dropped. Only an origin that has used its burst needs
  /// `has_tokens`.
  [[nodiscard]] bool admit_packet(OriginKey origin, std::size_t size, bool has_tokens) {
    std::int64_t& finish_time = finish_times_[origin];
    const std::int64_t cost = compute_cost(size);
    const std::int64_t next_finish_time = std::max(finish_time, virtual_time_) + cost;
    if (next_finish_time > virtual_time_ + burst_cost_ && !has_tokens) return false;
    finish_time = next_finish_time;
    virtual_time_ = std::max(virtual_time_ + cost / kMaxOriginCount, finish_time - burst_cost_);
    admitted_cost_ += cost;
    return true;
  }

  [[nodiscard]] bool is_heavy(OriginKey origin) const noexcept {
    const auto entry = finish_times_.find(origin);
    return entry != finish_times_.end() && entry->second > virtual_time_ + burst_cost_ / 2;
  }

  /// Returns the cost of the packets that the heaviest origin has sent since the previous call.
  std::int64_t finish_interval() {
    boost::unordered::erase_if(finish_times_,
                               [&](const auto& entry) { return entry.second <= virtual_time_; });
    burst_cost_ = std::max(kMinBurstCost, admitted_cost_ / kBurstsPerInterval);
    admitted_cost_ = 0;
    return virtual_time_ - std::exchange(interval_start_time_, virtual_time_);
  }

 private:
  /// A packet costs its size plus this, because a bottleneck may limit either bytes or packets.
  static constexpr std::int64_t kPacketCost = 256;
  static constexpr std::int64_t kMinBurstCost = 64 << 10;
  static constexpr std::int64_t kBurstsPerInterval = 8;
  /// Each origin keeps the part of one among this many, however many origins a sender forges.
  static constexpr std::int64_t kMaxOriginCount = 256;

  /// Times are sums of costs.
  boost::unordered_flat_map<OriginKey, std::int64_t> finish_times_;
  std::int64_t virtual_time_ = 0;
  std::int64_t interval_start_time_ = 0;
  std::int64_t burst_cost_ = kMinBurstCost;
  std::int64_t admitted_cost_ = 0;
};

}  // namespace zanmere
