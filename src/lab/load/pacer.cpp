#include "lab/load/pacer.h"

#include <algorithm>
#include <cmath>

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using FractionalSeconds = std::chrono::duration<double>;

std::uint64_t count_packets(double rate_pps, FractionalSeconds duration) {
  return std::llround(rate_pps * duration.count());
}

}  // namespace

Pacer::Pacer(double rate_pps, Duration duration, std::size_t max_burst_size)
    : rate_pps_(rate_pps),
      packet_count_(count_packets(rate_pps, duration)),
      burst_size_(std::clamp<std::uint64_t>(count_packets(rate_pps, 1ms), 1, max_burst_size)),
      max_backlog_(std::max<std::uint64_t>(count_packets(rate_pps, 20ms), 2048)) {}

Duration Pacer::get_next_send_time() const {
  return std::chrono::round<Duration>(FractionalSeconds(position_ / rate_pps_));
}

std::size_t Pacer::take_burst(Duration now) {
  const std::uint64_t due_count = std::min(count_packets(rate_pps_, now), packet_count_);
  const std::uint64_t excess = due_count - std::min(due_count, position_ + max_backlog_);
  const std::uint64_t size = std::min(burst_size_, packet_count_ - position_ - excess);
  skipped_count_ += excess;
  position_ += excess + size;
  return size;
}

}  // namespace zanmere
