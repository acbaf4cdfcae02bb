#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>

#include "alliance/state.h"

namespace zanmere {

/// The borders that each recently returned packet has visited, so that it visits each only once.
class ReturnHistory {
 public:
  /// By index in `Route::get_routers`.
  using RouterSet = std::bitset<kMaxRoutersPerParticipant>;

  /// The result is valid until the next call.
  [[nodiscard]] RouterSet& get_visited_routers(std::uint64_t packet_key) {
    if (const auto entry = previous_.find(packet_key); entry != previous_.end())
      return entry->second;
    if (current_.size() >= kMaxEntryCount && !current_.contains(packet_key)) expire_entries();
    return current_[packet_key];
  }
  /// Frees the entries from before the previous call. Call it every second.
  void expire_entries() { previous_ = std::exchange(current_, {}); }

 private:
  static constexpr std::size_t kMaxEntryCount = 200'000;

  boost::unordered_flat_map<std::uint64_t, RouterSet> current_;
  boost::unordered_flat_map<std::uint64_t, RouterSet> previous_;
};

}  // namespace zanmere
