#include "simulation/scheduler.h"

#include <algorithm>

namespace zanmere::simulation {

void Scheduler::call_after(Duration delay, std::function<void()> action) {
  events_.emplace(time_ + std::max(delay, Duration()), std::move(action));
}

void Scheduler::run_for(Duration duration) {
  constexpr int kMaxSimultaneousEventCount = 10'000;
  const Duration end_time = time_ + duration;
  int simultaneous_count = 0;
  while (!events_.empty() && events_.begin()->first <= end_time) {
    const auto event = events_.extract(events_.begin());
    simultaneous_count = event.key() == time_ ? simultaneous_count + 1 : 0;
    require_that(simultaneous_count < kMaxSimultaneousEventCount, "a node polls in a busy loop");
    time_ = event.key();
    event.mapped()();
  }
  time_ = end_time;
}

Duration Scheduler::draw_duration(Duration min, Duration max) {
  return min + Duration(draw_number((max - min).count()));
}

std::array<std::uint8_t, 32> Scheduler::draw_secret() {
  std::array<std::uint8_t, 32> secret{};
  std::ranges::generate(secret, std::ref(random_));
  return secret;
}

}  // namespace zanmere::simulation
