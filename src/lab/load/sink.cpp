#include "lab/load/sink.h"

#include <sys/epoll.h>

#include <thread>

#include "lab/load/checker.h"
#include "packet_io/udp/udp_receiver.h"
#include "packet_io/udp/udp_socket.h"
#include "platform/clock.h"
#include "platform/files.h"

namespace zanmere {
namespace {

constexpr int kStopCheckIntervalMs = 5;
constexpr std::chrono::microseconds kPollInterval{30};
/// With few exits, each gets several sockets, so that its senders reach different threads.
constexpr std::size_t kSocketsPerThread = 8;

struct SinkSocket {
  FileDescriptor descriptor;
  std::uint32_t destination_index;
};

/// What the threads of a sink share. One thread at a time reads a socket, which keeps its order.
class Sink {
 public:
  explicit Sink(const LoadContext& context) : context_(context), checker_(context.codec) {
    const std::vector<NetworkPorts>& ports = context.scenario.ports;
    const auto group_size =
        1 + kSocketsPerThread * context.options.sink.thread_count / ports.size();
    raise_open_file_limit();
    for (std::uint32_t index = 0; index < ports.size(); ++index) {
      if (!ports[index].exit) continue;
      for (FileDescriptor& descriptor :
           open_receiving_sockets(*ports[index].exit, group_size, context.options.use_gro)) {
        sockets_.push_back({std::move(descriptor), index});
        arm_socket(EPOLL_CTL_ADD, sockets_.size() - 1);
      }
    }
  }

  LoadStatistics receive_until_stopped(const std::stop_token& stop_token) {
    LoadStatistics statistics{.destinations =
                                  std::vector<DeliveryCounts>(context_.scenario.ports.size())};
    const std::unique_ptr<Encapsulator> encapsulator = context_.scenario.make_encapsulator();
    const std::unique_ptr<DatagramWriter> writer = context_.open_writer();
    UdpReceiver receiver;
    std::vector<ByteView> packets;
    while (!stop_token.stop_requested()) {
      encapsulator->poll(*writer);
      epoll_event event{};
      if (!wait_for_event(event)) continue;
      const auto& [descriptor, destination_index] = sockets_[event.data.u64];
      const std::span datagrams = receiver.receive_datagrams(descriptor.get());
      packets.clear();
      encapsulator->extract_packets(destination_index, datagrams, packets);
      check_packets(packets, destination_index, statistics);
      arm_socket(EPOLL_CTL_MOD, event.data.u64);
    }
    std::call_once(drop_count_flag_, [&] {
      for (const SinkSocket& socket : sockets_) {
        statistics.sink_drop_count += read_drop_count(socket.descriptor.get());
      }
    });
    return statistics;
  }

 private:
  bool wait_for_event(epoll_event& event) const {
    const bool is_polling = context_.options.is_sink_polling;
    if (epoll_wait(epoll_.get(), &event, 1, is_polling ? 0 : kStopCheckIntervalMs) > 0) return true;
    if (is_polling) std::this_thread::sleep_for(kPollInterval);
    return false;
  }

  void arm_socket(int operation, std::size_t index) {
    epoll_event event{EPOLLIN | EPOLLONESHOT, {.u64 = index}};
    check_system_call(epoll_ctl(epoll_.get(), operation, sockets_[index].descriptor.get(), &event),
                      "epoll_ctl");
  }

  void check_packets(std::span<const ByteView> packets, std::uint32_t destination_index,
                     LoadStatistics& statistics) {
    const Duration receive_time = read_clocks().boot - context_.progress.start_time.load();
    const DeliveryCounts& counts = statistics.destinations[destination_index];
    const std::uint64_t previous_count = counts.received_count;
    checker_.check_packets(packets, destination_index, receive_time, statistics);
    context_.progress.received_count += counts.received_count - previous_count;
  }

  LoadContext context_;
  DeliveryChecker checker_;
  FileDescriptor epoll_{check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::vector<SinkSocket> sockets_;
  std::once_flag drop_count_flag_;
};

class SinkTask final : public LoadTask {
 public:
  explicit SinkTask(std::shared_ptr<Sink> sink) : sink_(std::move(sink)) {}

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    return sink_->receive_until_stopped(stop_token);
  }

 private:
  std::shared_ptr<Sink> sink_;
};

}  // namespace

LoadTasks make_sink_tasks(const LoadContext& context) {
  const auto sink = std::make_shared<Sink>(context);
  LoadTasks tasks;
  while (tasks.size() < context.options.sink.thread_count) {
    tasks.push_back(std::make_unique<SinkTask>(sink));
  }
  return tasks;
}

}  // namespace zanmere
