#pragma once

#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <thread>

#include "base/error.h"
#include "net/address.h"
#include "platform/event_loop.h"

namespace zanmere {

/// Bounds a wait whose duration is not under test.
constexpr std::chrono::seconds kTestTimeout{60};

/// Returns whether `predicate` became true within `kTestTimeout`.
inline bool wait_until(const std::function<bool()>& predicate) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

/// A blocking TCP socket on a free loopback port. Until it connects, it reserves that port for a
/// server that sets SO_REUSEADDR.
class LoopbackSocket {
 public:
  explicit LoopbackSocket(std::string_view address = "127.0.0.1")
      : endpoint_{parse_address(address)} {
    const int is_enabled = 1;
    setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    sockaddr_in name = make_name(endpoint_);
    socklen_t size = sizeof name;
    check_invariant(bind(descriptor_, reinterpret_cast<sockaddr*>(&name), size) == 0 &&
                        getsockname(descriptor_, reinterpret_cast<sockaddr*>(&name), &size) == 0,
                    "the test binds a loopback port");
    endpoint_.port = ntohs(name.sin_port);
  }
  LoopbackSocket(const LoopbackSocket&) = delete;
  ~LoopbackSocket() { close(descriptor_); }

  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  void connect_and_send(const Endpoint& server, std::string_view text = "") const {
    const sockaddr_in name = make_name(server);
    // The timer of libFuzzer can interrupt the call.
    const long result = TEMP_FAILURE_RETRY(
        connect(descriptor_, reinterpret_cast<const sockaddr*>(&name), sizeof name));
    check_invariant(result == 0, "the test connects to its server");
    send(descriptor_, text.data(), text.size(), MSG_NOSIGNAL);
  }

  [[nodiscard]] bool is_closed_by_peer() const {
    pollfd request{descriptor_, POLLRDHUP};
    return poll(&request, 1, 0) == 1;
  }

 private:
  static sockaddr_in make_name(const Endpoint& endpoint) {
    return {AF_INET, htons(endpoint.port), {htonl(endpoint.address.value)}};
  }

  int descriptor_ = socket(AF_INET, SOCK_STREAM, 0);
  Endpoint endpoint_;
};

/// Runs an event loop in the background until destruction.
class LoopThread {
 public:
  explicit LoopThread(EventLoop& loop) : loop_(loop), thread_([&loop] { loop.run(); }) {}
  ~LoopThread() { loop_.stop(); }

  /// Returns the result of calling `function` on the loop's thread.
  template <typename Function>
  auto call(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    loop_.post([task] { (*task)(); });
    return result.get();
  }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace zanmere
