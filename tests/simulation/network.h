#pragma once

#include <deque>
#include <list>
#include <set>

#include "control/transport.h"
#include "simulation/scheduler.h"

namespace zanmere::simulation {

class Host;

/// Control connections that behave like TCP: a lost segment delays all that follow it, and a
/// connection fails if one direction stays cut. Some fail at random, which loses the messages in
/// transit and makes their senders repeat requests.
class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns the endpoint at which `host` is reachable from now on.
  Endpoint add_host(Host& host);
  [[nodiscard]] const std::vector<Host*>& get_hosts() const { return hosts_; }
  [[nodiscard]] Host& get_host(const Endpoint& endpoint) const;
  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }

  ConnectionId open_connection(Host& client, const ServerAddress& server);
  void send_message(ConnectionId connection, Bytes message);
  void admit_connection(ConnectionId connection) { get_socket(connection).is_admitted = true; }
  void discard_input(ConnectionId connection) { get_socket(connection).is_discarding_input = true; }
  void close_connection(ConnectionId connection);
  /// After a silent failure, such as a power loss, a peer notices only when it next sends.
  void close_connections(const Host& host, bool is_silent);

  /// Pairs of sender and receiver.
  using Links = std::multiset<std::pair<const Host*, const Host*>>;

  Links cut_links;
  Duration max_delay = 2ms;
  unsigned loss_percent = 0;
  /// The bytes per second that a host can receive in all, and on each of its connections.
  std::map<const Host*, std::size_t> link_rates;
  std::map<const Host*, std::size_t> connection_rates;
  /// If set, returns the messages that are sent in place of one.
  std::function<std::vector<Bytes>(const Host& sender, const Host& receiver, const Bytes& message)>
      filter_message;
  /// If set, returns how long a message keeps its receiver busy. An empty one is a handshake.
  std::function<Duration(const Host& receiver, const Bytes& message)> charge_cpu_time;

 private:
  enum class SegmentType { kOpen, kMessage, kClose };

  struct Segment {
    SegmentType type;
    Duration arrival_time;
    Bytes message;
  };

  /// One end of a connection. The identifiers of the two ends differ in their lowest bit.
  struct Socket {
    Host* host = nullptr;
    bool is_open = false;
    bool is_admitted = false;
    bool is_discarding_input = false;
    std::list<Segment> incoming_segments;
    /// When its entry in `connection_rates` has passed the last of them.
    Duration idle_time{};
  };

  Socket& get_socket(ConnectionId connection);
  void send_segment(ConnectionId sender, SegmentType type, Bytes message = {});
  /// Returns how long the rate limits of `receiver` delay a message of `size` bytes.
  Duration reserve_bandwidth(Socket& receiver, std::size_t size);
  void deliver_segments(ConnectionId receiver);
  void deliver_segment(ConnectionId receiver, const Segment& segment);
  void fail_socket(ConnectionId connection);

  Scheduler& scheduler_;
  std::vector<Host*> hosts_;
  std::map<const Host*, Duration> link_idle_times_;
  /// Indexed by `ConnectionId`, whose first pair is unused.
  std::deque<Socket> sockets_{2};
};

}  // namespace zanmere::simulation
