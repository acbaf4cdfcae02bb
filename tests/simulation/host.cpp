#include "simulation/host.h"

#include <algorithm>

#include "simulation/next_release.h"

namespace zanmere::simulation {

constexpr WallTime kStartTime{1'800'000'000s};
/// As in the TLS transport.
constexpr Duration kMaxPollInterval = 5s;

Host::Host(Network& network, std::string host_name)
    : scheduler(network.get_scheduler()),
      name(std::move(host_name)),
      key(make_signing_key(scheduler.draw_secret())),
      network_(network),
      endpoint_(network.add_host(*this)),
      clock_origin_{BootTime(scheduler.draw_duration(1s, 1h)),
                    kStartTime + scheduler.draw_duration(-kMaxClockSkew, kMaxClockSkew)} {}

void Host::start_process() {
  select_release(*this);
  if (is_running() || !is_enabled_ || !can_open_disk()) return;
  scheduler.trace_event("{} starts", name);
  node_ = &create_node();
  schedule_poll(0s);
}

void Host::stop_process() {
  scheduler.trace_event("{} stops", name);
  node_ = nullptr;
  is_paused_ = false;
  network_.close_connections(*this, scheduler.draw_boolean(50));
}

void Host::set_paused(bool is_paused) {
  if (!is_running() || is_paused_ == is_paused) return;
  scheduler.trace_event("{} {}", name, is_paused ? "pauses" : "resumes");
  is_paused_ = is_paused;
  schedule_poll(0s);
}

void Host::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  is_enabled ? start_process() : stop_process();
}

Instant Host::read_clock() const {
  const Duration time = scheduler.get_time();
  return {clock_origin_.boot + time, clock_origin_.wall + time + clock_step};
}

ControlNode& Host::wake_node() {
  select_release(*this);
  schedule_poll(0s);
  return *node_;
}

ConnectionId Host::connect(const ServerAddress& server) {
  return network_.open_connection(*this, server);
}

void Host::send(ConnectionId connection, Bytes message) {
  if (!has_next_release) return network_.send_message(connection, std::move(message));
  for (Bytes& bytes : extend_message(*this, std::move(message)))
    network_.send_message(connection, std::move(bytes));
}

void Host::schedule_poll(Duration delay) {
  const Duration time = scheduler.get_time() + delay;
  if (std::exchange(poll_time_, time) != time) scheduler.call_after(delay, [this] { poll_node(); });
}

void Host::poll_node() {
  if (poll_time_ != scheduler.get_time()) return;
  poll_time_ = Duration::max();
  if (!is_running() || is_paused_) return;
  if (is_busy()) return schedule_poll(get_busy_delay());
  select_release(*this);
  const Instant now = read_clock();
  const BootTime deadline = node_->poll(now);
  schedule_poll(std::clamp(deadline, now.boot, now.boot + kMaxPollInterval) - now.boot);
  inspect_node();
}

}  // namespace zanmere::simulation
