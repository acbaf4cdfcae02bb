#pragma once

#include <optional>

#include "base/time.h"
#include "gateway/messages.h"
#include "platform/file_descriptor.h"

// The Unix datagram socket in the runtime directory on which the watcher answers. A request is a
// `RouterReport` or null, and its reply is a `HostStatus`. A heartbeat is a `RoutingRequest`, and
// has no reply. No method blocks.

namespace zanmere::gateway {

constexpr std::chrono::milliseconds kHeartbeatInterval{50};
/// A router or worker that is silent for this long counts as hung.
constexpr std::chrono::milliseconds kHeartbeatTimeout{300};

[[nodiscard]] std::string get_status_socket_path();

/// Exchanges JSON messages. An address is a path, or an abstract name that starts with a zero byte.
class StatusSocket {
 public:
  struct Datagram {
    std::string text;
    std::string sender;
    /// A descriptor that the sender has attached, if any.
    FileDescriptor descriptor;
  };

  /// Binds the socket to `path`, or to an unused abstract name.
  explicit StatusSocket(const std::string& path = {});

  [[nodiscard]] int get_descriptor() const noexcept { return socket_.get(); }

  /// Returns false if nobody listens at `address`, or if it does not accept this process's user.
  bool send_message(const nlohmann::json& message, const std::string& address, int descriptor = -1);
  [[nodiscard]] std::optional<Datagram> receive_datagram();

 private:
  FileDescriptor socket_;
};

class StatusClient {
 public:
  /// Returns false if no watcher runs, or if it does not accept this process's user.
  bool send_request(const std::optional<RouterReport>& report);
  void send_heartbeat(RoutingRequest request) { socket_.send_message(request, watcher_path_); }
  /// Returns the newest reply that has arrived since the last call.
  [[nodiscard]] std::optional<HostStatus> receive_status();
  /// Returns the descriptor of the table that the last result of `receive_status` names.
  [[nodiscard]] int get_table_descriptor() const { return table_descriptor_.get(); }
  /// Returns once a reply has arrived, or after `timeout`.
  void wait_for_status(std::chrono::milliseconds timeout) const;

 private:
  std::string watcher_path_ = get_status_socket_path();
  StatusSocket socket_;
  FileDescriptor table_descriptor_;
};

}  // namespace zanmere::gateway
