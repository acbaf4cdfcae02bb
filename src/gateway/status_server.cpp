#include "gateway/status_server.h"

#include <poll.h>

#include "platform/clock.h"
#include "platform/log.h"

namespace zanmere::gateway {

using namespace std::chrono_literals;

constexpr Duration kStatusLifetime = 10s;
/// The resolution of `kHeartbeatTimeout`.
constexpr int kPollTimeoutMs = 20;
/// Bounds the time for which messages can delay a check.
constexpr int kMaxMessageCount = 32;

StatusServer::StatusServer(RoutingRequest request)
    : router_{request},
      heartbeat_deadline_(read_clocks().boot + kHeartbeatTimeout),
      thread_([this](const std::stop_token& stop_token) { serve_requests(stop_token); }) {}

StatusServer::RouterState StatusServer::take_router_state() {
  notifier_.reset();
  const std::lock_guard lock(mutex_);
  return router_;
}

void StatusServer::publish_status(const HostStatus& status,
                                  std::shared_ptr<const Programs> programs,
                                  bool may_block_sessions) {
  const std::lock_guard lock(mutex_);
  status_ = status;
  status_deadline_ = read_clocks().boot + kStatusLifetime;
  programs_ = std::move(programs);
  may_block_sessions_ = may_block_sessions;
  if (!programs_) return;
  status_.table_id = programs_->get_ids().maps.at("shared_table");
  status_.layout_version = bpf::kLayoutVersion;
}

void StatusServer::publish_fault(const std::string& fault) {
  const std::lock_guard lock(mutex_);
  status_.fault = fault;
}

void StatusServer::serve_requests(const std::stop_token& stop_token) {
  for (pollfd input{socket_.get_descriptor(), POLLIN}; !stop_token.stop_requested();) {
    poll(&input, 1, kPollTimeoutMs);
    // If this thread is delayed, a heartbeat that has arrived meanwhile must still count.
    const BootTime now = read_clocks().boot;
    std::unique_lock lock(mutex_);
    const RouterState previous = router_;
    for (int count = 0; count < kMaxMessageCount; ++count) {
      const auto datagram = socket_.receive_datagram();
      if (!datagram) break;
      handle_message(*datagram);
    }
    if (now >= heartbeat_deadline_) {
      router_.request = RoutingRequest::kWithdrawFailed;
      router_.has_heartbeat = false;
    }
    const bool has_changed = router_ != previous;
    if (programs_) {
      programs_->get_state().has_router_failed =
          may_block_sessions_ && router_.request == RoutingRequest::kWithdrawFailed;
    }
    lock.unlock();
    if (has_changed) notifier_.notify();
  }
}

void StatusServer::handle_message(const StatusSocket::Datagram& datagram) {
  try {
    const auto message = nlohmann::json::parse(datagram.text);
    if (message.is_number()) {
      router_.request = message;
      router_.has_heartbeat = true;
      heartbeat_deadline_ = read_clocks().boot + kHeartbeatTimeout;
      return;
    }
    if (!message.is_null()) router_.report = message;
    if (read_clocks().boot >= status_deadline_) return;
    socket_.send_message(status_, datagram.sender,
                         programs_ ? programs_->get_map("shared_table") : -1);
  } catch (const std::exception& error) {
    log_warning(std::string("ignored a malformed request: ") + error.what());
  }
}

}  // namespace zanmere::gateway
