#include "router/destination_tracker.h"

#include <algorithm>
#include <utility>

namespace zanmere {
namespace {

/// Longer than a round of either back end's survey, so that no selection is skipped.
constexpr std::chrono::milliseconds kSelectionInterval{300};
constexpr std::size_t kMaxDestinationCount = 2048;
/// The unrouted destinations that each selection repeats, even if they get no packets.
constexpr std::size_t kMaxRepeatCount = 8;

}  // namespace

const std::vector<Address>& DestinationTracker::select_destinations(BootTime now) {
  if (now < next_selection_time_) return selection_;
  next_selection_time_ = now + kSelectionInterval;
  selection_ = sampler_.take_addresses();
  for (const Address& address : selection_) {
    Destination& destination = destinations_[address];
    destination.sample_time = destination.selection_time = now;
  }
  while (destinations_.size() > kMaxDestinationCount) {
    destinations_.erase(std::ranges::min_element(destinations_, {}, [&](const auto& entry) {
      // Forgetting an unrouted destination loses packets, so routed ones are erased first.
      const Destination& destination = entry.second;
      return std::pair(destination.is_routed != true, destination.sample_time);
    }));
  }
  std::multimap<BootTime, Address> candidates;
  for (const auto& [address, destination] : destinations_) {
    if (destination.is_routed != true && destination.selection_time != now)
      candidates.emplace(destination.selection_time, address);
    if (candidates.size() > kMaxRepeatCount) candidates.erase(std::prev(candidates.end()));
  }
  for (const auto& [time, address] : candidates) {
    destinations_[address].selection_time = now;
    selection_.push_back(address);
  }
  return selection_;
}

void DestinationTracker::record_routes(const DestinationRoutes& routes) {
  bool has_changed = false;
  for (const auto& [address, is_routed] : routes) {
    if (const auto entry = destinations_.find(address); entry != destinations_.end())
      has_changed |= std::exchange(entry->second.is_routed, is_routed) != is_routed;
  }
  if (!has_changed) return;
  update_addresses(/*is_routed=*/false, unrouted_addresses_);
  update_addresses(/*is_routed=*/true, routed_addresses_);
}

// No result is extended to other addresses, because a delegated packet is lost if the sibling
// fails.
void DestinationTracker::update_addresses(bool is_routed,
                                          std::shared_ptr<const RangeSet>& addresses) const {
  std::vector<Prefix> prefixes;
  for (const auto& [address, destination] : destinations_) {
    if (destination.is_routed == is_routed)
      prefixes.push_back(make_prefix(address, get_bit_count(address.family)));
  }
  if (RangeSet current(prefixes); current.empty()) {
    addresses.reset();
  } else if (!addresses || current != *addresses) {
    addresses = std::make_shared<const RangeSet>(std::move(current));
  }
}

}  // namespace zanmere
