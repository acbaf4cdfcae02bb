#include "packet_io/socket_ports.h"

#include <poll.h>

#include <atomic>
#include <bitset>
#include <map>

#include "net/ip_packet.h"
#include "packet_io/handoff_queues.h"
#include "packet_io/tun/gateway_devices.h"
#include "packet_io/udp/backlog_pacer.h"
#include "packet_io/udp/bare_queue.h"
#include "packet_io/udp/drop_counter.h"
#include "packet_io/udp/steering.h"
#include "packet_io/udp/tunnel_sender.h"
#include "packet_io/udp/udp_receiver.h"
#include "packet_io/udp/udp_sender.h"
#include "platform/clock.h"
#include "platform/notifier.h"
#include "tag/constants.h"
#include "tag/header.h"

namespace zanmere {
namespace {

/// After a longer batch, the next has the minimum size, so that a slow worker stays responsive.
constexpr std::chrono::milliseconds kMaxBatchDuration{5};
/// The batches that one pass discards. A worker that pauses after each pass must still catch up.
constexpr std::size_t kMaxExpiredBatchCount = 64;
/// A batch of this many datagrams may have emptied a full queue that is smaller than a batch.
constexpr std::size_t kMinFullQueueDatagramCount = 64;
/// Beside a backlog, a source that anyone can fill is read in one of this many passes.
constexpr std::uint8_t kLowPriorityInterval = 8;

/// What the ports of one router share.
struct SharedSockets {
  explicit SharedSockets(const SocketPortConfig& port_config)
      : config(port_config),
        outside(open_receiving_sockets(config.outside, kOutsideQueueCount * config.worker_count,
                                       config.use_offload)),
        handoff_queues(config.worker_count),
        notifiers(config.worker_count) {
    const Family family = config.outside.address.family;
    steer_outside_datagrams(outside[0].get(), family, config.worker_count);
    for (const FileDescriptor& socket : outside) enable_traffic_classes(socket.get(), family);
    if (!config.member || !config.member->inside) return;
    inside =
        open_receiving_sockets(*config.member->inside, config.worker_count, config.use_offload);
    for (const FileDescriptor& socket : inside) enable_arrival_times(socket.get());
  }

  SocketPortConfig config;
  /// See `steer_outside_datagrams`.
  std::vector<FileDescriptor> outside;
  /// One per worker, or none.
  std::vector<FileDescriptor> inside;
  HandoffQueues handoff_queues;
  std::vector<Notifier> notifiers;
  std::atomic<std::uint64_t> handoff_drop_count = 0;
  std::atomic<std::uint64_t> timeout_count = 0;
};

class SocketPort final : public PacketPort {
 public:
  SocketPort(SharedSockets& shared, std::size_t worker_index)
      : shared_(shared),
        config_(shared.config),
        worker_index_(worker_index),
        tunnel_sender_(config_.outside.address, config_.use_offload) {
    descriptors_.fill({-1, POLLIN});
    for (const auto& [source, queue] :
         {std::pair(kAcknowledgements, OutsideQueue::kAcknowledgement),
          {kDataSocket, OutsideQueue::kData},
          {kBareSocket, OutsideQueue::kBare},
          {kUnconfirmedSocket, OutsideQueue::kUnconfirmed}}) {
      attach_socket(
          source,
          shared.outside[get_socket_index(queue, worker_index, config_.worker_count)].get());
    }
    descriptors_[kNotifier].fd = shared.notifiers[worker_index].get_descriptor();
    if (!config_.member) return;
    if (!shared.inside.empty()) attach_socket(kInsideSocket, shared.inside[worker_index].get());
    open_exit(Exit::kInside, config_.member->deliver, kInsideDevice);
    open_exit(Exit::kUpstream, config_.member->upstream, kUpstreamDevice);
  }

  FrameBatch receive_batch() override {
    output_deadline_ = read_boot_clock() + kTimestampTolerance;
    is_inspecting_ = false;
    if (const auto batch = std::exchange(full_batch_, std::nullopt)) update_path_count(*batch);
    while (next_source_ < kSourceCount) {
      const auto source = static_cast<Source>(next_source_++);
      if (descriptors_[source].revents == 0 && !has_buffered_input_[source]) continue;
      if (source >= kUpstreamDevice && should_defer_source(source)) continue;
      if (const FrameBatch batch = read_source(source); !batch.frames.empty()) return batch;
    }
    return {};
  }

  void wait(BootTime now, BootTime deadline) override {
    const bool is_paced = now < inside_pacer_.get_next_read_time();
    descriptors_[kInsideSocket].events = is_paced ? 0 : POLLIN;
    if (is_paced) deadline = std::min(deadline, inside_pacer_.get_next_read_time());
    if (std::ranges::count(has_buffered_input_, true) > 0) deadline = now;
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::clamp<Duration>(deadline - now, {}, std::chrono::hours(1)));
    poll(descriptors_.data(), descriptors_.size(), timeout.count());
    next_source_ = 0;
    has_backlog_ = false;
  }

  void wake() override { shared_.notifiers[worker_index_].notify(); }

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) override {
    tunnel_sender_.allocate_datagrams(datagrams);
  }
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) override {
    tunnel_sender_.send_datagrams(datagrams);
  }

  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) override {
    auto& target = exits_[static_cast<std::size_t>(is_inspecting_ ? Exit::kUpstream : exit)];
    if (auto* device = std::get_if<TunQueue>(&target)) {
      device_packets_.clear();
      for (const BarePacket& packet : packets)
        device_packets_.emplace_back(packet.data, packet.size);
      return device->send_packets(device_packets_, output_deadline_);
    }
    if (read_boot_clock() > output_deadline_) return 0;
    const std::uint64_t failure_count = bare_sender_->get_failure_count();
    for (const BarePacket& packet : packets)
      bare_queue_->add_packet({packet.data, packet.size}, hash_flow({packet.data, packet.size}));
    bare_queue_->write_packets(std::get<Endpoint>(target), *bare_sender_);
    bare_sender_->flush();
    return packets.size() - (bare_sender_->get_failure_count() - failure_count);
  }

  /// It is thread-safe.
  [[nodiscard]] std::uint64_t read_overflow_count() const {
    std::uint64_t count = 0;
    for (const auto& [source, counter] : drop_counters_) count += counter.read_count();
    return count;
  }

 private:
  /// In the order in which they are read.
  enum Source : std::uint8_t {
    kAcknowledgements,
    kNotifier,
    kDataSocket,
    kInsideSocket,
    kInsideDevice,
    /// Anyone can fill the sources from here on.
    kUpstreamDevice,
    kBareSocket,
    kUnconfirmedSocket,
    kSourceCount,
  };

  /// A batch of a socket that has reached its size limit.
  struct FullBatch {
    Source source;
    BootTime start_time;
    std::uint64_t initial_path_count;
  };

  void attach_socket(Source source, int socket) {
    descriptors_[source].fd = socket;
    drop_counters_.try_emplace(source, [socket] { return read_drop_count(socket); });
  }

  void open_exit(Exit exit, const BareTarget& target, Source source) {
    auto& output = exits_[static_cast<std::size_t>(exit)];
    if (const auto* device = std::get_if<TunDevice>(&target)) {
      descriptors_[source].fd =
          output.emplace<TunQueue>(*device, config_.use_offload).get_descriptor();
      return;
    }
    output = std::get<Endpoint>(target);
    if (bare_sender_) return;
    bare_sender_.emplace(config_.outside.address, config_.use_offload);
    bare_queue_ = std::make_unique<BareQueue>();
  }

  /// A source that anyone can fill yields to the backlog of an earlier one, but keeps a share.
  bool should_defer_source(Source source) {
    std::uint8_t& count = deferral_counts_[source];
    count = has_backlog_ ? (count + 1) % kLowPriorityInterval : 0;
    return count != 0;
  }

  FrameBatch read_source(Source source) {
    if (source == kInsideSocket) return {Origin::kInside, read_inside_socket()};
    if (source == kInsideDevice) return {Origin::kInside, read_device(Exit::kInside, source)};
    if (source == kUpstreamDevice) return {Origin::kUpstream, read_device(Exit::kUpstream, source)};
    if (source != kNotifier) return {Origin::kOutside, hand_off_frames(read_socket(source))};
    shared_.notifiers[worker_index_].reset();
    const std::span frames = shared_.handoff_queues.pop_frames(worker_index_);
    has_buffered_input_[source] = !frames.empty();
    return {Origin::kOutside, frames};
  }

  std::span<Frame> read_socket(Source source) {
    const std::span frames =
        receiver_.receive_datagrams(descriptors_[source].fd, path_counts_[source]);
    has_backlog_ |= receiver_.is_batch_full() && source != kBareSocket;
    if (receiver_.is_batch_full() || frames.size() >= kMinFullQueueDatagramCount)
      drop_counters_.at(source).record_batch(frames.size(), receiver_.get_message_count());
    if (config_.use_offload && receiver_.is_batch_full())
      full_batch_ = {source, read_clocks().boot, tunnel_sender_.get_path_count()};
    return frames;
  }

  void update_path_count(const FullBatch& batch) {
    const bool was_slow = read_clocks().boot > batch.start_time + kMaxBatchDuration;
    path_counts_[batch.source] =
        was_slow ? 0 : tunnel_sender_.get_path_count() - batch.initial_path_count;
  }

  // Tagged datagrams need neither limit: they expire, and senders avoid a stalled border.
  std::span<Frame> read_inside_socket() {
    for (std::size_t index = 0; index < kMaxExpiredBatchCount; ++index) {
      const std::span frames = read_socket(kInsideSocket);
      if (!receiver_.is_batch_full()) return frames;
      const Duration delay = read_queue_delay(descriptors_[kInsideSocket].fd);
      if (delay <= kTimestampTolerance) {
        inside_pacer_.record_batch(delay, read_clocks().boot);
        return frames;
      }
      shared_.timeout_count += frames.size();
    }
    return {};
  }

  std::span<Frame> read_device(Exit exit, Source source) {
    device_frames_.clear();
    auto& queue = std::get<TunQueue>(exits_[static_cast<std::size_t>(exit)]);
    for (const ByteView packet : queue.receive_packets()) {
      device_frames_.push_back(
          {const_cast<std::uint8_t*>(packet.data()), static_cast<std::uint32_t>(packet.size())});
    }
    is_inspecting_ = !device_frames_.empty() && has_gateway_devices_;
    // The queue can hold the remaining segments of a large packet.
    has_buffered_input_[source] = device_frames_.size() > 1;
    has_backlog_ |= source == kInsideDevice && queue.is_batch_full();
    return device_frames_;
  }

  /// The kernel steers a whole GRO batch by its first datagram. Returns this worker's frames.
  std::span<Frame> hand_off_frames(std::span<Frame> frames) {
    if (config_.worker_count == 1) return frames;
    std::size_t own_count = 0;
    std::bitset<kMaxWorkerCount> targets;
    for (const Frame& frame : frames) {
      const ByteView bytes = frame.get_bytes();
      const std::size_t target =
          is_tagged_datagram(bytes) ? select_worker(bytes, config_.worker_count) : worker_index_;
      if (target == worker_index_) {
        frames[own_count++] = frame;
      } else if (shared_.handoff_queues.push_frame(worker_index_, target, frame)) {
        targets.set(target);
      } else {
        ++shared_.handoff_drop_count;
      }
    }
    for (std::size_t target = 0; targets.any() && target < config_.worker_count; ++target) {
      if (targets[target]) shared_.notifiers[target].notify();
    }
    return frames.first(own_count);
  }

  SharedSockets& shared_;
  const SocketPortConfig& config_;
  std::size_t worker_index_;

  /// By `Source`, like the next arrays. `poll` ignores a negative descriptor.
  std::array<pollfd, kSourceCount> descriptors_{};
  /// The source may have input that `poll` does not report.
  std::array<bool, kSourceCount> has_buffered_input_{};
  /// The paths that each socket's last full batch was sent on.
  std::array<std::size_t, kSourceCount> path_counts_{};
  /// The consecutive passes that have deferred each source.
  std::array<std::uint8_t, kSourceCount> deferral_counts_{};
  std::size_t next_source_ = kSourceCount;
  /// This pass has left input in a socket that takes precedence over a flood.
  bool has_backlog_ = false;
  std::optional<FullBatch> full_batch_;
  UdpReceiver receiver_;
  std::map<Source, DropCounter> drop_counters_;
  BacklogPacer inside_pacer_;
  std::vector<Frame> device_frames_;

  TunnelSender tunnel_sender_;
  /// By `Exit`.
  std::array<std::variant<Endpoint, TunQueue>, 2> exits_;
  std::vector<ByteView> device_packets_;
  bool has_gateway_devices_ =
      config_.member && config_.member->deliver == BareTarget(TunDevice{gateway::kInsideDevice}) &&
      config_.member->upstream == BareTarget(TunDevice{gateway::kUpstreamDevice});
  /// The batch is from a gateway's device. Its output returns through the upstream device, because
  /// the kernel takes all that the inside device delivers for packets that had a tag.
  bool is_inspecting_ = false;
  /// A worker that hangs within a batch must not deliver it afterwards, because a sibling has.
  BootTime output_deadline_ = BootTime::max();
  /// Present if an exit is an endpoint.
  std::optional<UdpSender> bare_sender_;
  std::unique_ptr<BareQueue> bare_queue_;
};

class SocketPortGroup final : public PortGroup {
 public:
  explicit SocketPortGroup(const SocketPortConfig& config) : shared_(config) {
    while (ports_.size() < config.worker_count) ports_.emplace_back(shared_, ports_.size());
  }

  PacketPort& bind_worker(std::size_t worker_index) override { return ports_[worker_index]; }

  void set_queue_secrets(QueueSecrets secrets) override {
    steer_outside_datagrams(shared_.outside[0].get(), shared_.config.outside.address.family,
                            shared_.config.worker_count, secrets);
  }

  [[nodiscard]] PortStatistics read_statistics() const override {
    PortStatistics statistics{.overflow_count = shared_.handoff_drop_count,
                              .timeout_count = shared_.timeout_count};
    for (const SocketPort& port : ports_) statistics.overflow_count += port.read_overflow_count();
    return statistics;
  }

 private:
  SharedSockets shared_;
  std::deque<SocketPort> ports_;
};

}  // namespace

std::unique_ptr<PortGroup> open_socket_ports(const SocketPortConfig& config) {
  return std::make_unique<SocketPortGroup>(config);
}

}  // namespace zanmere
