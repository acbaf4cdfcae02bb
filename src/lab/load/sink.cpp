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
constexpr std::size_t kMaxEventCount = 64;
constexpr std::size_t kMaxSharedExitCount = 64;

/// Reads its own sockets, so each sender's datagrams pass one encapsulator, in order.
class SinkTask final : public LoadTask {
 public:
  SinkTask(const LoadContext& context, std::shared_ptr<DeliveryChecker> checker)
      : context_(context), checker_(std::move(checker)) {}

  void add_socket(FileDescriptor descriptor, std::uint32_t destination_index) {
    epoll_event event{EPOLLIN, {.u64 = sockets_.size()}};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event),
                      "epoll_ctl");
    sockets_.push_back({std::move(descriptor), destination_index});
  }

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    LoadStatistics statistics{.destinations =
                                  std::vector<DeliveryCounts>(context_.scenario.ports.size())};
    const std::unique_ptr<Encapsulator> encapsulator = context_.scenario.make_encapsulator();
    const std::unique_ptr<DatagramWriter> writer = context_.open_writer();
    UdpReceiver receiver;
    std::vector<ByteView> packets;
    while (!stop_token.stop_requested()) {
      encapsulator->poll(*writer);
      for (const epoll_event& event : wait_for_events()) {
        const auto& [descriptor, destination_index] = sockets_[event.data.u64];
        const std::span datagrams = receiver.receive_datagrams(descriptor.get());
        packets.clear();
        encapsulator->extract_packets(destination_index, datagrams, packets);
        check_packets(packets, destination_index, statistics);
      }
    }
    for (const Socket& socket : sockets_)
      statistics.sink_drop_count += read_drop_count(socket.descriptor.get());
    return statistics;
  }

 private:
  struct Socket {
    FileDescriptor descriptor;
    std::uint32_t destination_index;
  };

  std::span<const epoll_event> wait_for_events() {
    const bool is_polling = context_.options.is_sink_polling;
    const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(),
                                 is_polling ? 0 : kStopCheckIntervalMs);
    if (count > 0) return std::span(events_).first(count);
    if (is_polling) std::this_thread::sleep_for(kPollInterval);
    return {};
  }

  void check_packets(std::span<const ByteView> packets, std::uint32_t destination_index,
                     LoadStatistics& statistics) {
    const Duration receive_time = read_clocks().boot - context_.progress.start_time.load();
    const DeliveryCounts& counts = statistics.destinations[destination_index];
    const std::uint64_t previous_count = counts.received_count;
    checker_->check_packets(packets, destination_index, receive_time, statistics);
    context_.progress.received_count += counts.received_count - previous_count;
  }

  LoadContext context_;
  std::shared_ptr<DeliveryChecker> checker_;
  FileDescriptor epoll_{check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::array<epoll_event, kMaxEventCount> events_{};
  std::vector<Socket> sockets_;
};

void steer_by_byte(int socket, std::uint32_t offset, std::uint32_t socket_count) {
  const sock_filter program[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offset),
                                 BPF_STMT(BPF_ALU | BPF_MOD, socket_count),
                                 BPF_STMT(BPF_RET | BPF_A, 0)};
  set_steering_program(socket, program);
}

}  // namespace

LoadTasks make_sink_tasks(const LoadContext& context) {
  const std::size_t thread_count = context.options.sink.thread_count;
  const auto checker = std::make_shared<DeliveryChecker>(context.codec);
  std::vector<std::unique_ptr<SinkTask>> tasks;
  while (tasks.size() < thread_count) tasks.push_back(std::make_unique<SinkTask>(context, checker));

  const std::vector<NetworkPorts>& ports = context.scenario.ports;
  // With few exits, each gets a socket in every thread, over which its senders spread.
  const std::size_t group_size = ports.size() <= kMaxSharedExitCount ? thread_count : 1;
  raise_open_file_limit();
  for (std::uint32_t index = 0; index < ports.size(); ++index) {
    const auto& [entry, exit, steering_offset] = ports[index];
    if (!exit) continue;
    std::vector sockets = open_receiving_sockets(*exit, group_size, context.options.use_gro);
    if (steering_offset && group_size > 1)
      steer_by_byte(sockets[0].get(), *steering_offset, group_size);
    for (std::size_t offset = 0; offset < group_size; ++offset)
      tasks[(index + offset) % thread_count]->add_socket(std::move(sockets[offset]), index);
  }
  return {std::make_move_iterator(tasks.begin()), std::make_move_iterator(tasks.end())};
}

}  // namespace zanmere
