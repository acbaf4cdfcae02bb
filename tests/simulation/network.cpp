#include "simulation/network.h"

#include "simulation/host.h"

namespace zanmere::simulation {
namespace {

constexpr Duration kRetransmissionInterval = 250ms;
constexpr Duration kConnectionTimeout = 10s;

ConnectionId get_peer(ConnectionId connection) {
  return ConnectionId{static_cast<std::uint64_t>(connection) ^ 1};
}

}  // namespace

Endpoint Network::add_host(Host& host) {
  hosts_.push_back(&host);
  return {parse_address("192.0.2.1"), static_cast<std::uint16_t>(hosts_.size())};
}

Host& Network::get_host(const Endpoint& endpoint) const {
  return *hosts_[(endpoint.port - 1U) % hosts_.size()];
}

Network::Socket& Network::get_socket(ConnectionId connection) {
  return sockets_.at(static_cast<std::size_t>(connection));
}

ConnectionId Network::open_connection(Host& client, const ServerAddress& server) {
  const ConnectionId connection{sockets_.size()};
  sockets_.push_back({.host = &client, .is_open = true, .is_admitted = true});
  sockets_.push_back({.host = &get_host(server.endpoint)});
  send_segment(connection, SegmentType::kOpen);
  return connection;
}

void Network::send_message(ConnectionId connection, Bytes message) {
  if (!get_socket(connection).is_open) return;
  if (!filter_message) return send_segment(connection, SegmentType::kMessage, std::move(message));
  const Host& receiver = *get_socket(get_peer(connection)).host;
  for (Bytes& replacement : filter_message(*get_socket(connection).host, receiver, message))
    send_segment(connection, SegmentType::kMessage, std::move(replacement));
}

void Network::close_connection(ConnectionId connection) {
  if (std::exchange(get_socket(connection).is_open, false))
    send_segment(connection, SegmentType::kClose);
}

void Network::close_connections(const Host& host, bool is_silent) {
  for (std::size_t index = 0; index < sockets_.size(); ++index) {
    if (sockets_[index].host != &host) continue;
    if (!is_silent) close_connection(ConnectionId{index});
    sockets_[index].is_open = false;
  }
}

Duration Network::reserve_bandwidth(Socket& receiver, std::size_t size) {
  Duration time = scheduler_.get_time();
  const auto pass_limit = [&](std::size_t rate, Duration& idle_time) {
    time = idle_time = std::max(time, idle_time) + Duration(1s) * size / rate;
  };
  if (const auto rate = connection_rates.find(receiver.host); rate != connection_rates.end())
    pass_limit(rate->second, receiver.idle_time);
  if (const auto rate = link_rates.find(receiver.host); rate != link_rates.end())
    pass_limit(rate->second, link_idle_times_[receiver.host]);
  return time - scheduler_.get_time();
}

void Network::send_segment(ConnectionId sender, SegmentType type, Bytes message) {
  Duration delay = scheduler_.draw_duration(max_delay / 4, max_delay);
  while (scheduler_.draw_boolean(loss_percent)) delay = 2 * delay + kRetransmissionInterval;
  const ConnectionId receiver = get_peer(sender);
  delay += reserve_bandwidth(get_socket(receiver), message.size());
  auto& segments = get_socket(receiver).incoming_segments;
  if (segments.empty()) scheduler_.call_after(delay, [=, this] { deliver_segments(receiver); });
  segments.push_back({type, scheduler_.get_time() + delay, std::move(message)});
}

void Network::deliver_segments(ConnectionId receiver) {
  Socket& socket = get_socket(receiver);
  const auto retry_after = [&](Duration delay) {
    scheduler_.call_after(delay, [=, this] { deliver_segments(receiver); });
  };
  const bool is_cut = cut_links.contains({get_socket(get_peer(receiver)).host, socket.host});
  for (auto& segments = socket.incoming_segments; !segments.empty(); segments.pop_front()) {
    const Duration age = scheduler_.get_time() - segments.front().arrival_time;
    if (age < 0s) return retry_after(-age);
    if (is_cut ? age > kConnectionTimeout : scheduler_.draw_number(1000) < loss_percent) {
      segments.clear();
      fail_socket(get_peer(receiver));
      return scheduler_.call_after(scheduler_.draw_duration(0s, kConnectionTimeout),
                                   [=, this] { fail_socket(receiver); });
    }
    if (is_cut || socket.host->is_paused()) return retry_after(kRetransmissionInterval);
    if (socket.host->is_busy()) return retry_after(socket.host->get_busy_delay());
    deliver_segment(receiver, segments.front());
    if (charge_cpu_time && segments.front().type != SegmentType::kClose && socket.is_open) {
      socket.host->idle_time =
          scheduler_.get_time() + charge_cpu_time(*socket.host, segments.front().message);
    }
  }
}

void Network::deliver_segment(ConnectionId receiver, const Segment& segment) {
  Socket& socket = get_socket(receiver);
  Host& host = *socket.host;
  if (segment.type == SegmentType::kClose) {
    fail_socket(receiver);
  } else if (segment.type == SegmentType::kOpen && host.is_running()) {
    socket.is_open = true;
    const PublicKey& client_key = get_socket(get_peer(receiver)).host->key.public_key;
    host.wake_node().handle_accept(receiver, client_key, host.read_clock());
  } else if (socket.is_open) {
    if (socket.is_discarding_input) return;
    require_that(socket.is_admitted || segment.message.size() <= kMaxUnadmittedMessageSize,
                 "{} has not admitted a client that sends large messages", host.name);
    host.wake_node().handle_message(receiver, segment.message, host.read_clock());
  } else {
    send_segment(receiver, SegmentType::kClose);
  }
}

void Network::fail_socket(ConnectionId connection) {
  Socket& socket = get_socket(connection);
  if (!socket.is_open) return;
  if (socket.host->is_paused()) {
    return scheduler_.call_after(kRetransmissionInterval, [=, this] { fail_socket(connection); });
  }
  socket.is_open = false;
  socket.host->wake_node().handle_close(connection, socket.host->read_clock());
}

}  // namespace zanmere::simulation
