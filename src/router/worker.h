#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "net/port.h"

namespace zanmere {

/// What a worker does with its port's input.
class BatchHandler {
 public:
  virtual ~BatchHandler() = default;

  /// `batch` arrived before `now`.
  virtual void handle_batch(Instant now, const FrameBatch& batch) = 0;
  /// Follows each pass over the port's queues that had input or a due timer.
  virtual void record_busy_interval(BootTime /*start_time*/, BootTime /*end_time*/) {}
  /// Follows each new value of `WakePacer::get_scheduling_delay`.
  virtual void record_scheduling_delay(Duration /*delay*/) {}
  /// Follows each pass over the port's queues. Returns the latest time for the next call.
  [[nodiscard]] virtual BootTime poll(Instant now) = 0;
};

/// A thread that passes the batches of one port to a handler.
class Worker {
 public:
  using HandlerFactory = std::function<std::unique_ptr<BatchHandler>(PacketPort&)>;

  /// `ports` must outlive the worker. `make_handler` runs on the new thread. `is_paced`
  /// enables a `WakePacer`, which is of no use for a port that never sleeps.
  Worker(PortGroup& ports, std::size_t index, const HandlerFactory& make_handler,
         bool is_paced = false);

  /// These methods are thread-safe. This one makes the worker poll its handler.
  void wake() const { port_->wake(); }
  /// Returns when the worker started its current batch, or `BootTime::max()`.
  [[nodiscard]] BootTime get_batch_start_time() const noexcept { return batch_start_time_; }
  /// Makes an idle worker count as busy from `now` until it has passed over its queues again.
  void start_probe(BootTime now) {
    BootTime idle = BootTime::max();
    if (batch_start_time_.compare_exchange_strong(idle, now)) wake();
  }

 private:
  void run_loop(const std::stop_token& stop_token, BatchHandler& handler);

  const bool is_paced_;
  PacketPort* port_ = nullptr;
  alignas(64) std::atomic<BootTime> batch_start_time_ = BootTime::max();
  std::jthread thread_;
};

}  // namespace zanmere
