#include "gateway/nat_monitor.h"

#include <algorithm>
#include <ctime>

#include "gateway/nat_conflict.h"
#include "platform/clock.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

/// The check of a few rules ends within this time, so the same status has its result.
constexpr auto kResultTimeout = 20ms;
/// The pause after a check, as a multiple of its CPU time.
constexpr int kPauseFactor = 25;
/// The same if an nftables transaction has followed, which may have changed the result.
constexpr int kChangePauseFactor = 3;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

std::string NatMonitor::poll_conflict(const Settings& settings) {
  const auto collect_result = [&](Duration timeout) {
    if (pending_check_.valid() && pending_check_.wait_for(timeout) == std::future_status::ready)
      conflict_ = pending_check_.get();
  };
  collect_result(0ms);
  if (pending_check_.valid()) return conflict_;
  const std::uint32_t generation = read_nftables_generation(netfilter_socket_);
  const int factor = generation == checked_generation_ ? kPauseFactor : kChangePauseFactor;
  if (read_boot_clock() >= check_end_time_ + factor * check_cpu_time_) {
    checked_generation_ = generation;
    pending_check_ =
        std::async(std::launch::async, &NatMonitor::run_check, this, settings, conflict_);
    collect_result(kResultTimeout);
  }
  return conflict_;
}

std::string NatMonitor::run_check(const Settings& settings, const std::string& previous_conflict) {
  std::string conflict;
  try {
    const std::vector<NatTable>& tables = detector_.list_tables();
    if (std::ranges::any_of(tables, &NatTable::is_inconsistent)) {
      conflict = previous_conflict;
    } else if (!tables.empty()) {
      const Links links = list_links(route_socket_);
      conflict = find_nat_conflict(route_socket_, tables, settings, links,
                                   classify_addresses(route_socket_, links, settings));
    }
  } catch (const std::exception& error) {
    conflict = error.what();
  }
  check_end_time_ = read_boot_clock();
  check_cpu_time_ = read_thread_cpu_time();
  return conflict;
}

}  // namespace zanmere::gateway
