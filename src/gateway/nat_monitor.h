#pragma once

#include <future>

#include "gateway/nat_detector.h"
#include "gateway/settings.h"

namespace zanmere::gateway {

/// Runs `find_nat_conflict` on another thread, because a carrier's NAT has so many rules that the
/// check would delay the watcher's repairs.
class NatMonitor {
 public:
  /// Starts a check if one is due. Returns the conflict or the error of the last finished check,
  /// or an empty string.
  [[nodiscard]] std::string poll_conflict(const Settings& settings);

 private:
  /// Returns `previous_conflict` if the rules have changed while they were read.
  std::string run_check(const Settings& settings, const std::string& previous_conflict);

  /// While `pending_check_` is valid, these four belong to its thread.
  NetlinkSocket route_socket_{NETLINK_ROUTE};
  NatDetector detector_;
  BootTime check_end_time_;
  Duration check_cpu_time_{};

  NetlinkSocket netfilter_socket_{NETLINK_NETFILTER};
  std::uint32_t checked_generation_ = 0;
  std::string conflict_;
  /// Must be the last member, because its destructor joins the thread.
  std::future<std::string> pending_check_;
};

}  // namespace zanmere::gateway
