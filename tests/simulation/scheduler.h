#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <random>
#include <stdexcept>
#include <string_view>

#include "base/time.h"

namespace zanmere::simulation {

using namespace std::chrono_literals;

/// The system has broken a promise.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

template <typename... Arguments>
void require_that(bool condition, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// How often each kind of event has occurred.
using EventCounts = std::map<std::string_view, std::uint64_t>;

/// True time, the event queue and all randomness of one schedule.
class Scheduler {
 public:
  Scheduler(std::uint64_t random_seed, bool is_tracing, EventCounts& event_counts)
      : random_(random_seed), is_tracing_(is_tracing), event_counts_(event_counts) {}

  /// Returns the time since the start of the schedule, which no simulated node can read.
  [[nodiscard]] Duration get_time() const { return time_; }
  void call_after(Duration delay, std::function<void()> action);
  void run_for(Duration duration);

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  void count_event(std::string_view name) { ++event_counts_[name]; }

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print("{:8.3f} {}\n", time_ / 1.0s,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// Returns a number below `limit`.
  std::uint64_t draw_number(std::uint64_t limit = UINT64_MAX) { return random_() % limit; }
  bool draw_boolean(unsigned percent) { return draw_number(100) < percent; }
  Duration draw_duration(Duration min, Duration max);
  std::array<std::uint8_t, 32> draw_secret();

  template <typename Elements>
  auto& draw_element(Elements&& elements) {
    return *std::next(std::begin(elements), draw_number(std::size(elements)));
  }

 private:
  std::mt19937_64 random_;
  bool is_tracing_;
  EventCounts& event_counts_;
  Duration time_{};
  /// Events with equal times run in the order of their insertion.
  std::multimap<Duration, std::function<void()>> events_;
};

}  // namespace zanmere::simulation
