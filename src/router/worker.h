#pragma once

#include <functional>
#include <thread>

#include "forward/forwarder.h"
#include "packet_io/udp/udp_receiver.h"
#include "packet_io/udp/udp_sender.h"
#include "path/backlog_pacer.h"
#include "platform/notifier.h"
#include "router/router_sockets.h"

namespace zanmere {

/// Handles a batch of datagrams that arrived before `now`. It returns true to be called again
/// within about 1 ms, with an empty batch if nothing arrives.
using BatchHandler = std::function<bool(Instant now, Port port, std::span<const ByteView> datagrams,
                                        DatagramWriter& writer)>;

/// A thread that receives batches, passes them to a handler and sends its output. It sleeps while
/// its sockets are empty, and never waits for a batch to fill.
class Worker {
 public:
  /// `sockets` and `counters` must outlive the worker.
  Worker(const DataPlaneConfig& config, RouterSockets& sockets, std::size_t index,
         ForwardingCounters& counters, BatchHandler handler);

  /// Returns when the worker started its current batch, or `BootTime::max()`. Thread-safe.
  [[nodiscard]] BootTime get_batch_start_time() const noexcept { return batch_start_time_; }

 private:
  void run_loop(const std::stop_token& stop_token);
  /// Returns false if the socket is empty.
  bool process_socket(Port port);
  void process_batch(Port port, std::span<const ByteView> datagrams, Instant now);

  /// By `Port`. A negative descriptor, which `poll` ignores, stands for no inside socket.
  std::array<int, 2> sockets_;
  /// Those of each socket's previous batch.
  std::array<std::size_t, 2> next_hop_counts_{};
  BacklogPacer inside_pacer_;
  std::vector<std::pair<Port, TunQueue*>> device_queues_;
  bool use_offload_;
  ForwardingCounters& counters_;
  BatchHandler handler_;
  bool is_handler_waiting_ = false;
  UdpReceiver receiver_;
  UdpSender sender_;
  std::uint64_t counted_failure_count_ = 0;
  std::atomic<BootTime> batch_start_time_ = BootTime::max();
  Notifier stop_notifier_;
  std::jthread thread_;
};

}  // namespace zanmere
