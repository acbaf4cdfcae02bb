#pragma once

#include "simulation/paths/path_network.h"

namespace zanmere::simulation {

/// The history checker's faults of routers and links. Those before `kBlockedPorts` can make a
/// router useless. The others must cost no packet, even on the only path.
enum class FaultKind : std::uint8_t {
  kKill,
  kTerminate,
  kPause,
  kClockStep,
  kNoLease,
  kNoReception,
  kNoTransmission,
  kCutFromSomePeers,
  kRateLimit,
  kBlockedPorts,
  kOnePercentLoss,
  kTenPercentLoss,
  kNarrowPath,
};

/// The history checker's lab: two regions in three sites, whose members all send to each other. In
/// each region, the routers 0 and 1 belong to one member, and each further router to another.
class FaultyFederation : public PathNetwork {
 public:
  /// Starts the routers, and waits until they are ready.
  FaultyFederation(std::uint64_t random_seed, std::size_t members_per_region);

  /// Schedules a fault for `delay` from now.
  void add_fault(FaultKind kind, PathRouter& router, Duration delay, Duration duration);
  /// From now on, each router stalls for up to `max_duration` about every 3 s, as on a busy host.
  void add_stalls(Duration max_duration);
  /// Sends `rate_pps` packets per second in all, between random members.
  void send_load(Duration duration, int rate_pps);
  /// Waits until no packet can arrive any more. Describes the lost packets that had a working
  /// router at both ends, or returns an empty string if there are none.
  [[nodiscard]] std::string describe_losses();

  /// The routers from which `send_load` draws both ends of each packet.
  std::vector<PathRouter*> senders;
  std::vector<PathRouter*> receivers;

 private:
  /// The packets that are sent in this interval need not pass `router`.
  struct Outage {
    const PathRouter* router;
    Duration start_time;
    Duration end_time;
  };

  void start_fault(FaultKind kind, PathRouter& router, Duration duration);
  /// `refill_time` is the state of the token bucket of `kRateLimit`.
  bool is_dropped(FaultKind kind, const PathRouter& router, const Transmission& sent,
                  std::uint64_t salt, Duration& refill_time);

  std::string description_;
  std::vector<Outage> outages_;
};

}  // namespace zanmere::simulation
