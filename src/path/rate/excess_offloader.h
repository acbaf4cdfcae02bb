#pragma once

#include <boost/container/flat_map.hpp>
#include <span>

#include "alliance/state.h"
#include "base/time.h"

namespace zanmere {

class Neighbor;
struct StampedPacket;

/// Passes the packets that a border's limit for one router refuses to siblings whose own links have
/// capacity. The previous hop sees neither the loss nor the queue of that link, and moves no flows.
///
/// The rate to a sibling rises gradually, and stays constant once that sibling relays packets too,
/// so its own limit need not start repeatedly. It falls if the sibling's link is lossy, or if the
/// direct deliveries fall, which shows that the two ways share their bottleneck.
class ExcessOffloader {
 public:
  /// Returns null if `packet` for `router` exceeds the rates of all `siblings`.
  [[nodiscard]] const Neighbor* select_sibling(const Neighbor& router,
                                               std::span<Neighbor* const> siblings,
                                               const StampedPacket& packet, BootTime now);

 private:
  /// In the costs of `OriginScheduler`.
  struct TokenBucket {
    double rate = 0;
    double token_count = 0;
    BootTime refill_time;
  };

  /// Follows each interval of the limiter of `router`.
  void adjust_rates(const Neighbor& router, std::span<Neighbor* const> siblings, BootTime now);

  boost::container::flat_map<RouterId, TokenBucket> buckets_;
  /// No bucket had a reserve for some packet of the current interval.
  bool needs_increase_ = false;
  /// The highest rate of direct deliveries since `start_time_`.
  double direct_rate_ = 0;
  /// The rates are 0 until this time.
  BootTime start_time_;
  BootTime interval_start_time_;
};

}  // namespace zanmere
