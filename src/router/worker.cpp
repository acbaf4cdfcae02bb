#include "router/worker.h"

#include <pthread.h>

#include <future>
#include <optional>

#include "platform/clock.h"
#include "router/wake_pacer.h"

namespace zanmere {
namespace {

/// Returns whether `batch` is so large that the port may have left further input in its queue.
bool is_large(const FrameBatch& batch) {
  constexpr std::size_t kMinFrameCount = 64;
  constexpr std::size_t kMinByteCount = 64 << 10;
  if (batch.frames.size() >= kMinFrameCount) return true;
  std::size_t byte_count = 0;
  for (const Frame& frame : batch.frames) byte_count += frame.size;
  return byte_count >= kMinByteCount;
}

}  // namespace

Worker::Worker(PortGroup& ports, std::size_t index, const HandlerFactory& make_handler,
               bool is_paced)
    : is_paced_(is_paced) {
  std::packaged_task<void()> bind_port([&, index] {
    port_ = &ports.bind_worker(index);
    // From here on, the port drops no input unseen.
    pthread_setname_np(pthread_self(), "worker");
  });
  std::future<void> result = bind_port.get_future();
  thread_ = std::jthread([this, make_handler, bind_port = std::move(bind_port)](
                             const std::stop_token& stop_token) mutable {
    bind_port();
    if (port_ != nullptr) run_loop(stop_token, *make_handler(*port_));
  });
  result.get();
}

void Worker::run_loop(const std::stop_token& stop_token, BatchHandler& handler) {
  const std::stop_callback wake_for_stop(stop_token, [this] { wake(); });
  const SchedulingTimesReader scheduling_times;
  WakePacer pacer;
  BootTime deadline = BootTime::max();
  while (!stop_token.stop_requested()) {
    const BootTime start_time = read_boot_clock();
    std::optional<Instant> now;
    Duration pause = pacer.get_pause();
    for (FrameBatch batch; batch = port_->receive_batch(), !batch.frames.empty();) {
      now = read_clocks();
      batch_start_time_.store(now->boot, std::memory_order_relaxed);
      if (pause > Duration() && is_large(batch)) pause = {};
      handler.handle_batch(*now, batch);
    }
    batch_start_time_.store(BootTime::max(), std::memory_order_relaxed);
    const bool has_input = now.has_value();
    if (!has_input) now = read_clocks();
    if (is_paced_ && pacer.record_pass(now->boot)) {
      pacer.record_times(scheduling_times.read_times(), read_boot_clock());
      handler.record_scheduling_delay(pacer.get_scheduling_delay());
    }
    // The timers resend packets, which can take all of a worker's time.
    const bool is_busy = has_input || now->boot >= deadline;
    deadline = handler.poll(*now);
    if (is_busy) handler.record_busy_interval(start_time, read_boot_clock());
    std::this_thread::sleep_for(pause);
    port_->wait(now->boot + pause, deadline);
  }
}

}  // namespace zanmere
