#include "router/worker.h"

#include <poll.h>
#include <pthread.h>

#include "io/clock.h"
#include "net/ip_packet.h"

namespace zanmere {
namespace {

/// Must agree with `TagHeader::get_worker_index`. A datagram that is too short goes to worker 0.
void steer_outside_datagrams(int socket, Family family, std::uint32_t worker_count) {
  const bool is_ipv4 = family == Family::kIpv4;
  const std::uint32_t source_address_end = SKF_NET_OFF + (is_ipv4 ? 12 : 20);
  const std::uint32_t source_port = SKF_NET_OFF + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const sock_filter program[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kProbe), 0, 1),
      BPF_STMT(BPF_RET, worker_count),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kData), 0, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, queue_index)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(TagHeader, sender_id)),
      BPF_STMT(BPF_JMP | BPF_JA, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, source_port),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, source_address_end),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, worker_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  attach_steering_program(socket, program);
}

}  // namespace

RouterSockets::RouterSockets(const DataPlaneConfig& config)
    : outside(open_receiving_sockets(config.outside, config.worker_count + 1, config.use_offload)) {
  steer_outside_datagrams(outside[0].get(), config.outside.address.family, config.worker_count);
  if (config.member) {
    inside = open_receiving_sockets(config.member->inside, config.worker_count, config.use_offload);
  }
}

ForwarderConfig make_forwarder_config(const DataPlaneConfig& config, std::uint32_t worker_index) {
  const MemberEndpoints member = config.member.value_or(MemberEndpoints());
  return {.worker_index = worker_index,
          .worker_count = static_cast<std::uint32_t>(config.worker_count),
          .bundle_mtu = config.use_offload ? config.path_mtu : 0,
          .deliver = member.deliver,
          .upstream = member.upstream};
}

Worker::Worker(const DataPlaneConfig& config, const RouterSockets& sockets, std::size_t index,
               ForwardingCounters& counters, BatchHandler handler)
    : sockets_{sockets.outside[index].get()},
      counters_(counters),
      handler_(std::move(handler)),
      // With a source port per worker, no GRO batch mixes two streams.
      sender_(config.outside.address, config.use_offload),
      sending_socket_(sender_.get_socket(config.outside.address.family)) {
  if (config.member) sockets_.push_back(sockets.inside[index].get());
  thread_ = std::jthread(std::bind_front(&Worker::run_loop, this));
  pthread_setname_np(thread_.native_handle(), "worker");
}

void Worker::run_loop(const std::stop_token& stop_token) {
  const std::stop_callback wake_for_stop(stop_token, [this] { stop_notifier_.notify(); });
  std::vector<pollfd> descriptors{{stop_notifier_.get_descriptor(), POLLIN}};
  for (const int socket : sockets_) descriptors.push_back({socket, POLLIN});
  while (!stop_token.stop_requested()) {
    bool has_received = false;
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      has_received |= process_batch(static_cast<Port>(index), sockets_[index]);
    }
    if (!has_received) poll(descriptors.data(), descriptors.size(), -1);
  }
}

bool Worker::process_batch(Port port, int socket) {
  const std::span datagrams = receiver_.receive_datagrams(socket);
  if (datagrams.empty()) return false;
  const Instant now = read_clocks();
  batch_start_time_.store(now.boot, std::memory_order_relaxed);
  handler_(now, port, datagrams, sender_);
  sender_.flush();
  batch_start_time_.store(BootTime::max(), std::memory_order_relaxed);
  const std::uint64_t failure_count = sender_.get_failure_count();
  counters_.count_drops(DropReason::kSendFailed,
                        failure_count - std::exchange(counted_failure_count_, failure_count));
  return true;
}

}  // namespace zanmere
