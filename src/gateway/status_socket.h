#pragma once

#include <optional>

#include "base/time.h"
#include "gateway/messages.h"
#include "platform/file_descriptor.h"

// The Unix datagram socket in the runtime directory on which the watcher answers. A request is a
// `RouterReport` or null, and its reply is a `HostStatus`. A heartbeat is a Boolean, and has no
// reply. No method blocks.

namespace zanmere::gateway {

constexpr std::chrono::milliseconds kHeartbeatInterval{50};
/// A router or worker that is silent for this long counts as hung.
constexpr std::chrono::milliseconds kHeartbeatTimeout{300};

class StatusClient {
 public:
  StatusClient();

  /// Returns false if no watcher runs, or if it does not accept this process's user.
  bool send_request(const std::optional<RouterReport>& report);
  /// Tells the watcher that the router runs, and whether the host must withdraw from routing.
  void send_heartbeat(bool is_withdrawn) { send_message(is_withdrawn); }
  /// Returns the newest reply that has arrived since the last call.
  [[nodiscard]] std::optional<HostStatus> receive_status();

 private:
  bool send_message(const nlohmann::json& message);

  std::string socket_path_;
  FileDescriptor socket_;
};

class StatusServer {
 public:
  /// The newest message of each kind.
  struct Input {
    std::optional<RouterReport> report;
    std::optional<bool> is_withdrawn;
  };

  /// Replaces the socket of an earlier watcher.
  StatusServer();

  [[nodiscard]] int get_descriptor() const noexcept { return socket_.get(); }

  /// Lets `user_id` send requests, besides root.
  void set_user(std::uint32_t user_id);
  /// Answers the waiting requests.
  Input answer_requests(const HostStatus& status);

 private:
  std::string socket_path_;
  FileDescriptor socket_;
};

}  // namespace zanmere::gateway
