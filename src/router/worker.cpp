#include "router/worker.h"

#include <poll.h>
#include <pthread.h>

#include "platform/clock.h"
#include "platform/log.h"

namespace zanmere {

Worker::Worker(const DataPlaneConfig& config, RouterSockets& sockets, std::size_t index,
               ForwardingCounters& counters, BatchHandler handler)
    : sockets_{sockets.outside[index].get(),
               sockets.inside.empty() ? -1 : sockets.inside[index].get()},
      use_offload_(config.use_offload),
      counters_(counters),
      handler_(std::move(handler)),
      // With a source port per worker, no GRO batch mixes two streams.
      sender_(config.outside.address, config.use_offload) {
  for (auto& [port, queues] : sockets.devices) device_queues_.emplace_back(port, &queues[index]);
  thread_ = std::jthread(std::bind_front(&Worker::run_loop, this));
  pthread_setname_np(thread_.native_handle(), "worker");
}

void Worker::run_loop(const std::stop_token& stop_token) try {
  const std::stop_callback wake_for_stop(stop_token, [this] { stop_notifier_.notify(); });
  std::vector<pollfd> descriptors{
      {sockets_[0], POLLIN}, {sockets_[1], POLLIN}, {stop_notifier_.get_descriptor(), POLLIN}};
  for (const auto& [port, queue] : device_queues_) {
    descriptors.push_back({queue->get_descriptor(), POLLIN});
  }
  pollfd& inside = descriptors[static_cast<std::size_t>(Port::kInside)];
  while (!stop_token.stop_requested()) {
    bool has_received = process_socket(Port::kOutside);
    const bool is_paced = inside.fd >= 0 && read_clocks().boot < inside_pacer_.get_next_read_time();
    if (inside.fd >= 0 && !is_paced) has_received |= process_socket(Port::kInside);
    for (const auto& [port, queue] : device_queues_) {
      if (const std::span packets = queue->receive_packets(); !packets.empty()) {
        process_batch(port, packets, read_clocks());
        has_received = true;
      }
    }
    if (has_received) continue;
    if (is_handler_waiting_) process_batch(Port::kOutside, {}, read_clocks());
    inside.events = is_paced ? 0 : POLLIN;
    const int timeout_ms = is_paced || is_handler_waiting_ ? 1 : -1;
    poll(descriptors.data(), descriptors.size(), timeout_ms);
  }
} catch (const std::system_error& error) {
  // Only a new process can attach to a device that has been deleted and created again.
  log_warning(error.what());
  std::_Exit(EXIT_FAILURE);
}

bool Worker::process_socket(Port port) {
  const auto index = static_cast<std::size_t>(port);
  const std::span datagrams = receiver_.receive_datagrams(sockets_[index], next_hop_counts_[index]);
  if (datagrams.empty()) return false;
  const Instant now = read_clocks();
  // Tagged datagrams need neither limit: they expire, and senders avoid a stalled border.
  if (port == Port::kInside) {
    const Duration delay =
        receiver_.is_batch_full() ? read_queue_delay(sockets_[index]) : Duration();
    if (delay > kTimestampTolerance) {
      counters_.count_drops(DropReason::kQueueTimeout, datagrams.size());
      return true;
    }
    inside_pacer_.record_batch(delay, now.boot);
  }
  const std::uint64_t initial_count = sender_.get_destination_count();
  process_batch(port, datagrams, now);
  if (use_offload_) next_hop_counts_[index] = sender_.get_destination_count() - initial_count;
  return true;
}

void Worker::process_batch(Port port, std::span<const ByteView> datagrams, Instant now) {
  batch_start_time_.store(now.boot, std::memory_order_relaxed);
  is_handler_waiting_ = handler_(now, port, datagrams, sender_);
  sender_.flush();
  batch_start_time_.store(BootTime::max(), std::memory_order_relaxed);
  const std::uint64_t failure_count = sender_.get_failure_count();
  counters_.count_drops(DropReason::kSendFailed,
                        failure_count - std::exchange(counted_failure_count_, failure_count));
}

}  // namespace zanmere
