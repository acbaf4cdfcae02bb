#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace zanmere {

class Notifier;

/// A single-threaded Asio event loop, usable without Asio's headers. It must outlive the objects
/// that use it, and must not run again once one of them is destroyed.
class EventLoop {
 public:
  using Handler = std::function<void()>;

  EventLoop();
  ~EventLoop();

  /// Runs handlers until `stop` is called. An exception from a handler propagates.
  void run();
  /// Thread-safe.
  void stop();
  /// Calls `handler` after the handlers of the I/O events that have already occurred. Thread-safe.
  void post(Handler handler);
  void call_after(Duration delay, Handler handler);
  /// Calls `handler` each time the process receives `signal_number`.
  void handle_signal(int signal_number, Handler handler);
  /// Calls `handler` after each run of notifications. `notifier` must have no other reader.
  void handle_notifications(const Notifier& notifier, Handler handler);

  [[nodiscard]] boost::asio::io_context& get_context() noexcept { return *context_; }

 private:
  std::unique_ptr<boost::asio::io_context> context_;
};

}  // namespace zanmere
