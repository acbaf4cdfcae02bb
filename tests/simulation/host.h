#pragma once

#include <string>
#include <utility>

#include "simulation/network.h"

namespace zanmere::simulation {

/// A machine with its own clocks and identity, on which one process runs a `ControlNode`.
class Host : public Transport {
 public:
  Host(Network& network, std::string host_name);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  /// Does nothing if the process is running or the host is disabled.
  void start_process();
  void stop_process();
  void set_paused(bool is_paused);
  /// Starts the process, or stops it until the host is enabled again. A new host is disabled.
  void set_enabled(bool is_enabled);
  [[nodiscard]] bool is_running() const { return node_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_busy() const { return scheduler.get_time() < idle_time; }
  /// Returns when to check `is_busy` again. A test can shorten `idle_time` meanwhile.
  [[nodiscard]] Duration get_busy_delay() const {
    return std::min<Duration>(idle_time - scheduler.get_time(), 100ms);
  }

  [[nodiscard]] ServerAddress get_address() const { return {key.public_key, endpoint_}; }
  [[nodiscard]] Instant read_clock() const;
  /// Returns the node for the delivery of one event, and schedules the poll that follows it.
  ControlNode& wake_node();

  ConnectionId connect(const ServerAddress& server) final;
  void send(ConnectionId connection, Bytes message) final;
  void admit(ConnectionId connection, const KeyLimits&) final {
    network_.admit_connection(connection);
  }
  void discard_input(ConnectionId connection) final { network_.discard_input(connection); }
  void close(ConnectionId connection) final { network_.close_connection(connection); }

  Scheduler& scheduler;
  const std::string name;
  SigningKey key;
  /// The error of the wall clock beyond its permitted skew.
  Duration clock_step{};
  /// The process handles no event before this time (see `Network::charge_cpu_time`).
  Duration idle_time{};
  /// See next_release.h.
  bool has_next_release = false;

  static constexpr Duration kMaxClockSkew = 400ms;

 protected:
  [[nodiscard]] Network& get_network() const { return network_; }

 private:
  virtual ControlNode& create_node() = 0;
  /// Returns false if the process would exit at its start.
  [[nodiscard]] virtual bool can_open_disk() const { return true; }
  /// Called after each poll, to check what the node has done.
  virtual void inspect_node() {}

  void schedule_poll(Duration delay);
  void poll_node();

  Network& network_;
  Endpoint endpoint_;
  Instant clock_origin_;
  ControlNode* node_ = nullptr;
  bool is_enabled_ = false;
  bool is_paused_ = false;
  Duration poll_time_ = Duration::max();
};

}  // namespace zanmere::simulation
