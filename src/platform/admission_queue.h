#pragma once

#include <map>
#include <optional>

#include "control/transport.h"
#include "platform/event_loop.h"

namespace zanmere {

/// The accepted connections that are not admitted yet. It shares their limited number, and the time
/// for their handshakes, among source networks, so that a flood from some delays no other.
class AdmissionQueue {
 public:
  void add_connection(ConnectionId id, const Address& source);
  /// Ignores a connection that is not in the queue.
  void remove_connection(ConnectionId id);
  /// Removes the connection, and prefers later ones from its source until `key` uses another.
  void record_admission(ConnectionId id, const PublicKey& key);

  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  /// Returns the connection to reset when there are too many: of the source that has the most, the
  /// oldest whose handshake is not in progress. That may be the newest, so that a server with more
  /// clients than time still completes handshakes. Requires a connection.
  [[nodiscard]] ConnectionId select_excess_connection(BootTime now) const;

  /// A connection has at most one pending step.
  void push_step(ConnectionId id, EventLoop::Handler step);
  /// Returns the step of the oldest connection of the source whose turn it is, or an empty handler.
  [[nodiscard]] EventLoop::Handler pop_step(BootTime now);

 private:
  struct Source {
    std::size_t connection_count = 0;
    /// The keys whose last admitted connection came from this source.
    std::size_t key_count = 0;
    /// The value of `step_count_` when the source was added or last served.
    std::uint64_t turn = 0;
  };
  using Sources = std::map<Address, Source>;

  struct Connection {
    Sources::iterator source;
    EventLoop::Handler step;
    BootTime step_time = BootTime::min();
  };

  void erase_unused_source(Sources::iterator source);

  Sources sources_;
  /// Identifiers increase, so the oldest connection is first.
  std::map<ConnectionId, Connection> connections_;
  std::map<PublicKey, Sources::iterator> key_sources_;
  std::uint64_t step_count_ = 0;
};

}  // namespace zanmere
