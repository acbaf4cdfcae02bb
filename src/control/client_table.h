#pragma once

#include <map>
#include <utility>

#include "control/transport.h"
#include "lease/lease.h"

namespace zanmere {

/// The accepted connections of a control server, each with a `Session`. It closes those that fall
/// silent, but none on which a long message makes progress.
template <typename Session>
class ClientTable {
 public:
  struct Client : Session {
    PublicKey key{};
    BootTime last_activity_time;
    /// See `Standby`. The transport closes such a connection when its peer is unreachable.
    bool is_on_standby = false;
    /// The bytes in transit, in both directions, when the client was last found idle.
    std::size_t pending_size = 0;
  };

  explicit ClientTable(Transport& transport) : transport_(transport) {}

  Client& insert(ConnectionId connection, const PublicKey& key, BootTime now) {
    return clients_[connection] = {{}, key, now};
  }

  [[nodiscard]] Client* find(ConnectionId connection) {
    const auto entry = clients_.find(connection);
    return entry == clients_.end() ? nullptr : &entry->second;
  }

  /// Removes and returns a client, if it exists, and leaves its connection open.
  auto extract(ConnectionId connection) { return clients_.extract(connection); }

  void close(ConnectionId connection) {
    transport_.close(connection);
    clients_.erase(connection);
  }

  /// Calls `serve(connection, client)` for each client. Closes those for which it returns false,
  /// and those that have been idle for one lease.
  template <typename Serve>
  void serve_clients(BootTime now, Serve serve) {
    // After a stall of this process, the messages that have arrived meanwhile may still be unread.
    const bool has_stalled = now > last_serve_time_ + kLeaseDuration / 2;
    last_serve_time_ = now;
    for (auto entry = clients_.begin(); entry != clients_.end();) {
      auto& [connection, client] = *entry++;
      if (has_stalled) client.last_activity_time = now;
      if (!serve(connection, client) || !check_activity(connection, client, now)) close(connection);
    }
  }

  [[nodiscard]] auto begin() { return clients_.begin(); }
  [[nodiscard]] auto end() { return clients_.end(); }
  [[nodiscard]] auto begin() const { return clients_.begin(); }
  [[nodiscard]] auto end() const { return clients_.end(); }

 private:
  /// Returns false if the client has been idle for one lease.
  bool check_activity(ConnectionId connection, Client& client, BootTime now) const {
    if (client.is_on_standby || now <= client.last_activity_time + kLeaseDuration) return true;
    const std::size_t pending_size = transport_.get_pending_output_size(connection) +
                                     transport_.get_pending_input_size(connection);
    client.last_activity_time = now;
    return std::exchange(client.pending_size, pending_size) != pending_size;
  }

  Transport& transport_;
  std::map<ConnectionId, Client> clients_;
  BootTime last_serve_time_;
};

}  // namespace zanmere
