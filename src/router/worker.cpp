#include "router/worker.h"

#include <pthread.h>

#include <future>
#include <optional>

#include "platform/clock.h"

namespace zanmere {

Worker::Worker(PortGroup& ports, std::size_t index, const HandlerFactory& make_handler) {
  std::packaged_task<void()> bind_port([&, index] { port_ = &ports.bind_worker(index); });
  std::future<void> result = bind_port.get_future();
  thread_ = std::jthread([this, make_handler, bind_port = std::move(bind_port)](
                             const std::stop_token& stop_token) mutable {
    pthread_setname_np(pthread_self(), "worker");
    bind_port();
    if (port_ != nullptr) run_loop(stop_token, *make_handler(*port_));
  });
  result.get();
}

void Worker::run_loop(const std::stop_token& stop_token, BatchHandler& handler) {
  const std::stop_callback wake_for_stop(stop_token, [this] { wake(); });
  while (!stop_token.stop_requested()) {
    const BootTime start_time = read_boot_clock();
    std::optional<Instant> now;
    for (FrameBatch batch; batch = port_->receive_batch(), !batch.frames.empty();) {
      now = read_clocks();
      batch_start_time_.store(now->boot, std::memory_order_relaxed);
      handler.handle_batch(*now, batch);
    }
    batch_start_time_.store(BootTime::max(), std::memory_order_relaxed);
    if (now) handler.record_busy_interval(start_time, read_boot_clock());
    if (!now) now = read_clocks();
    port_->wait(now->boot, handler.poll(*now));
  }
}

}  // namespace zanmere
