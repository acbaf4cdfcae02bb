#include "router/prober.h"

#include <poll.h>
#include <pthread.h>

#include "platform/clock.h"
#include "platform/log.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A worker that needs longer for one batch is hung.
constexpr Duration kWorkerTimeout = 250ms;
/// Bounds the time for which a backlog of probes can delay heartbeats.
constexpr Duration kMaxReceiveDuration = 500us;
/// The pause after each probe without an admitted cookie. It limits a flood to a tenth of a core.
constexpr Duration kOtherProbeSpacing = 10us;
constexpr int kMaxSocketErrorCount = 32;

void handle_socket_errors(const ForwardingTable& table, int socket) {
  for (int count = 0; count < kMaxSocketErrorCount; ++count) {
    const std::optional<Endpoint> endpoint = read_unreachable_endpoint(socket);
    if (!endpoint) return;
    for (const Peer& peer : table.get_peers()) {
      if (peer.link.endpoint == endpoint) peer.state->session.get_detector().handle_failure_hint();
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

std::string_view Prober::get_unready_reason(const ForwardingSnapshot& snapshot, Instant now) const {
  for (const Worker& worker : context_.workers) {
    if (worker.get_batch_start_time() < now.boot - kWorkerTimeout) return "a worker is hung";
  }
  return snapshot.get_unready_reason(now);
}

void Prober::run_loop(const std::stop_token& stop_token) {
  const Notifier& notifier = context_.traffic_signal.notifier;
  const std::stop_callback wake_for_stop(stop_token, [&] { notifier.notify(); });
  std::vector<pollfd> descriptors{{notifier.get_descriptor(), POLLIN},
                                  {get_socket(ProbeQueue::kOther)},
                                  {get_socket(ProbeQueue::kAdmitted), POLLIN},
                                  {sender_.get_socket(context_.config.outside.address.family)}};
  enable_error_queue(descriptors.back().fd, context_.config.outside.address.family);

  while (!stop_token.stop_requested()) {
    BootTime next_poll_time;
    std::optional<std::vector<ProbeCookie>> cookies;
    context_.snapshots.read_snapshot(thread_index_, [&](const ForwardingSnapshot& snapshot) {
      // Deadlines are judged by a time before the receive call, so a stall here suspects no peer.
      const Instant now = read_clocks();
      receive_probes(snapshot, now.boot);
      for (const auto& [socket, events, results] : descriptors) {
        if ((results & POLLERR) != 0) handle_socket_errors(*snapshot.table, socket);
      }
      sample_traffic(*snapshot.table, now.boot);
      const bool is_ready = get_unready_reason(snapshot, now).empty();
      next_poll_time =
          std::min(monitor_.poll_sessions(snapshot, is_ready, now, sender_), next_sample_time_);
      const bool is_other_queue_paused = now.boot < next_other_batch_time_;
      descriptors[1].events = is_other_queue_paused ? 0 : POLLIN;
      if (is_other_queue_paused) next_poll_time = std::min(next_poll_time, next_other_batch_time_);
      cookies = admission_.update_cookies(snapshot.table, now.boot);
    });
    sender_.flush();
    if (cookies) admit_cookies(*cookies);
    wait_for_events(descriptors, next_poll_time);
    if (descriptors.front().revents != 0) notifier.reset();
  }
}

int Prober::get_socket(ProbeQueue queue) const {
  return context_.sockets.outside[get_socket_index(context_.config, queue)].get();
}

void Prober::receive_probes(const ForwardingSnapshot& snapshot, BootTime now) {
  if (now >= next_other_batch_time_) {
    next_other_batch_time_ = now + receive_batch(snapshot, ProbeQueue::kOther) * kOtherProbeSpacing;
  }
  const BootTime deadline = read_clocks().boot + kMaxReceiveDuration;
  while (receive_batch(snapshot, ProbeQueue::kAdmitted) > 0) {
    if (read_clocks().boot < deadline) continue;
    for (const Peer& peer : snapshot.table->get_peers())
      peer.state->session.get_detector().handle_backlog(deadline);
    return;
  }
}

std::size_t Prober::receive_batch(const ForwardingSnapshot& snapshot, ProbeQueue queue) {
  const std::span datagrams = receiver_.receive_datagrams(get_socket(queue));
  const Instant now = read_clocks();
  for (const ByteView datagram : datagrams) {
    if (queue == ProbeQueue::kAdmitted) admission_.count_probe(datagram, now.boot);
    if (auto reason = monitor_.accept_probe(snapshot, datagram, now)) {
      context_.counters[thread_index_].count_drops(*reason);
    }
  }
  return datagrams.size();
}

void Prober::admit_cookies(std::span<const ProbeCookie> cookies) const try {
  steer_outside_datagrams(get_socket(ProbeQueue::kAdmitted), context_.config, cookies);
} catch (const std::system_error& error) {
  // Probes with new cookies still arrive, in the other queue.
  log_warning(error.what());
}

void Prober::sample_traffic(const ForwardingTable& table, BootTime now) {
  std::atomic<bool>& is_traffic_awaited = context_.traffic_signal.is_awaited;
  if (next_sample_time_ == BootTime::max() && !is_traffic_awaited) next_sample_time_ = now;
  if (now < next_sample_time_) return;
  std::uint64_t forwarded_count = 0;
  for (const auto& counters : context_.counters)
    forwarded_count += counters.forwarded_count.get_value();
  PeerMonitor::sample_traffic(table, forwarded_count, now);
  const Duration interval = table.is_border() ? kHeartbeatRenewalInterval : kMemberSampleInterval;
  next_sample_time_ = is_traffic_awaited.exchange(true) ? BootTime::max() : now + interval;
}

}  // namespace zanmere
