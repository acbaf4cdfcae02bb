#pragma once

#include <optional>

#include "gateway/messages.h"
#include "platform/file_descriptor.h"

// The Unix datagram socket in the runtime directory on which the watcher answers. A request is a
// `RouterReport` or null, and its reply is a `HostStatus`. No method blocks.

namespace zanmere::gateway {

class StatusClient {
 public:
  StatusClient();

  /// Returns false if no watcher runs, or if it does not accept this process's user.
  bool send_request(const std::optional<RouterReport>& report);
  /// Returns the newest reply that has arrived since the last call.
  [[nodiscard]] std::optional<HostStatus> receive_status();

 private:
  std::string socket_path_;
  FileDescriptor socket_;
};

class StatusServer {
 public:
  /// Replaces the socket of an earlier watcher.
  StatusServer();

  [[nodiscard]] int get_descriptor() const noexcept { return socket_.get(); }

  /// Lets `user_id` send requests, besides root.
  void set_user(std::uint32_t user_id);
  /// Answers the waiting requests, and returns the newest report among them.
  std::optional<RouterReport> answer_requests(const HostStatus& status);

 private:
  std::string socket_path_;
  FileDescriptor socket_;
};

}  // namespace zanmere::gateway
