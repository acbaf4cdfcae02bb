#include "router/prober.h"

#include <poll.h>
#include <pthread.h>

#include "io/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A worker that needs longer for one batch is hung.
constexpr Duration kWorkerTimeout = 250ms;
/// Bounds the time for which a flood of probes can delay heartbeats.
constexpr int kMaxBatchCount = 32;

void handle_socket_errors(const ForwardingTable& table, int socket, BootTime now) {
  for (int count = 0; count < kMaxBatchCount; ++count) {
    const std::optional<Endpoint> endpoint = read_unreachable_endpoint(socket);
    if (!endpoint) return;
    for (const Peer& peer : table.get_peers()) {
      if (peer.link.endpoint == endpoint) peer.state->session.handle_hint(now);
    }
  }
}

void wait_for_events(std::span<pollfd> descriptors, BootTime deadline) {
  const Duration timeout = std::max(deadline - read_clocks().boot, Duration::zero());
  const timespec time{timeout / 1s, (timeout % 1s).count()};
  ppoll(descriptors.data(), descriptors.size(), &time, nullptr);
}

}  // namespace

Prober::Prober(const Context& context)
    : context_(context),
      thread_index_(context.config.worker_count),
      sender_(context.config.outside.address, false),
      thread_(std::bind_front(&Prober::run_loop, this)) {
  pthread_setname_np(thread_.native_handle(), "prober");
}

std::string_view Prober::get_unready_reason(const Snapshot& snapshot, Instant now) const {
  for (const Worker& worker : context_.workers) {
    if (worker.get_batch_start_time() < now.boot - kWorkerTimeout) return "a worker is hung";
  }
  return Rules(snapshot, now).get_unready_reason();
}

void Prober::run_loop(const std::stop_token& stop_token) {
  const Notifier& notifier = context_.traffic_signal.notifier;
  const std::stop_callback wake_for_stop(stop_token, [&] { notifier.notify(); });
  std::vector<pollfd> descriptors{{notifier.get_descriptor(), POLLIN},
                                  {context_.sockets.outside[thread_index_].get(), POLLIN},
                                  {sender_.get_socket(context_.config.outside.address.family)}};
  for (const Worker& worker : context_.workers)
    descriptors.push_back({worker.get_sending_socket()});

  while (!stop_token.stop_requested()) {
    BootTime next_poll_time;
    context_.snapshots.read_snapshot(thread_index_, [&](const Snapshot& snapshot) {
      // Deadlines are judged by a time before the receive call, so a stall here suspects no peer.
      const Instant now = read_clocks();
      receive_probes(snapshot);
      for (const auto& [socket, events, results] : descriptors) {
        if ((results & POLLERR) != 0) handle_socket_errors(*snapshot.table, socket, now.boot);
      }
      sample_traffic(*snapshot.table, now.boot);
      next_poll_time = std::min(poll_sessions(snapshot, now), next_sample_time_);
    });
    sender_.flush();
    wait_for_events(descriptors, next_poll_time);
    if (descriptors.front().revents != 0) notifier.reset();
  }
}

void Prober::receive_probes(const Snapshot& snapshot) {
  for (int count = 0; count < kMaxBatchCount; ++count) {
    const std::span datagrams =
        receiver_.receive_datagrams(context_.sockets.outside[thread_index_].get());
    if (datagrams.empty()) return;
    const Instant now = read_clocks();
    const Rules rules(snapshot, now);
    for (const ByteView datagram : datagrams) {
      if (auto reason = accept_probe(rules, datagram, now)) context_.counters.count_drops(*reason);
    }
  }
}

std::optional<DropReason> Prober::accept_probe(const Rules& rules, ByteView datagram,
                                               Instant now) const {
  ProbeMessage message;
  if (datagram.size() < kTagHeaderSize + sizeof message) return DropReason::kMalformed;
  const TagHeader header = load_tag_header(datagram);
  if (header.type != DatagramType::kProbe) return DropReason::kWrongQueue;
  const auto [sender, drop_reason] = rules.authenticate_datagram(header, datagram, thread_index_);
  if (sender == nullptr) return drop_reason;
  std::memcpy(&message, &datagram[kTagHeaderSize], sizeof message);
  sender->state->session.handle_message(message, now.boot);
  sender->state->clock_offset = header.get_timestamp() - now.wall;
  return std::nullopt;
}

void Prober::sample_traffic(const ForwardingTable& table, BootTime now) {
  std::atomic<bool>& is_traffic_awaited = context_.traffic_signal.is_awaited;
  if (next_sample_time_ == BootTime::max() && !is_traffic_awaited) next_sample_time_ = now;
  if (now < next_sample_time_) return;
  for (const Peer& peer : table.get_peers()) {
    // Without a sibling to fail over to, fast detection is of no use.
    if (table.get_owner(peer.label).peer_indexes.size() < 2) continue;
    std::uint64_t packet_count = 0;
    for (const auto& thread : peer.state->threads) {
      packet_count += thread.sent_packet_count.get_value();
    }
    peer.state->session.sample_traffic(packet_count, now);
  }
  next_sample_time_ = is_traffic_awaited.exchange(true) ? BootTime::max() : now + kRenewalInterval;
}

BootTime Prober::poll_sessions(const Snapshot& snapshot, Instant now) {
  const ForwardingTable& table = *snapshot.table;
  const bool is_ready = get_unready_reason(snapshot, now).empty();
  BootTime next_poll_time = BootTime::max();
  for (const Peer& peer : table.get_peers()) {
    if (!peer.link.sending_seed_index) continue;
    LivenessSession& session = peer.state->session;
    session.set_monitoring(table.is_border() ||
                           table.get_owner(peer.label).peer_indexes.size() > 1);
    if (const auto message = session.poll(is_ready, now.boot)) send_probe(peer, *message, now.wall);
    publish_health(*peer.state);
    next_poll_time = std::min(next_poll_time, session.get_next_poll_time());
  }
  return next_poll_time;
}

void Prober::send_probe(const Peer& peer, const ProbeMessage& message, WallTime now) {
  const std::span datagram =
      sender_.append_datagram(peer.link.endpoint, kTagHeaderSize + sizeof message);
  std::memcpy(&datagram[kTagHeaderSize], &message, sizeof message);
  peer.state->threads[thread_index_].channel.seal_datagram(peer.link, DatagramType::kProbe, 0, now,
                                                           datagram);
}

// Stores only changes, because workers read this cache line for every packet.
void Prober::publish_health(PeerState& state) {
  const LivenessSession& session = state.session;
  if (state.health != session.get_health() &&
      state.health.exchange(session.get_health()) == Health::kLive) {
    failover_count_.add(1);
  }
  if (state.is_reachable.load() != session.is_reachable()) {
    state.is_reachable = session.is_reachable();
  }
}

}  // namespace zanmere
