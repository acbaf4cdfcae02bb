#include "lab/load/flood.h"

#include "forward/datagram_sealer.h"
#include "lab/load/generator.h"
#include "net/ip_packet.h"
#include "platform/clock.h"
#include "platform/random.h"

namespace zanmere {
namespace {

/// Keeps the timestamps within tolerance, also at the largest clock skew.
constexpr std::chrono::milliseconds kRefreshInterval{100};
/// Copies of one datagram that are sent in a row.
constexpr std::size_t kRunLength = 64;

class Flooder final : public LoadTask {
 public:
  Flooder(const LoadContext& context, std::size_t thread_index)
      : context_(context),
        writer_(context.open_writer()),
        next_sequence_(thread_index * context.scenario.host_count + context.scenario.host_index) {
    for (const FloodTarget& target : context.scenario.flood_targets) {
      if (!target.link.sending_seed_index) continue;
      sealers_.emplace_back(&target, DatagramSealer(target.link, generate_random<std::uint64_t>()));
      sealers_.back().second.set_receiver_nonce(target.receiver_nonce);
    }
  }

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    if (sealers_.empty()) return {};
    const LoadOptions& options = context_.options;
    Pacer pacer(options.flood_pps / options.flood.thread_count, options.duration,
                options.get_max_burst_size());
    follow_schedule(pacer, context_.progress.start_time, stop_token,
                    std::bind_front(&Flooder::send_burst, this));
    return {.flood_count = sent_count_, .skipped_flood_count = pacer.get_skipped_count()};
  }

 private:
  void send_burst(std::size_t packet_count, Duration send_time) {
    if (send_time >= refresh_time_) refresh_datagrams(send_time);
    for (; packet_count > 0; --packet_count) {
      const auto& [destination, bytes] = datagrams_[sent_count_++ / kRunLength % datagrams_.size()];
      const DatagramBuffer output = writer_->append_datagram(destination, bytes.size());
      std::memcpy(output.data(), bytes.data(), bytes.size());
      if (context_.options.is_flood_off_path && is_tagged_datagram(bytes)) guess_header(output);
    }
    writer_->flush();
  }

  void guess_header(DatagramBuffer datagram) const {
    const std::uint64_t random = mix_bits(sent_count_ + next_sequence_);
    auto& header = *reinterpret_cast<TagHeader*>(datagram.data());
    header.stream_id = header.stream_id ^ (random & kStreamNumberMask);
    boost::endian::store_big_u16(&datagram[kQueueSecretOffset], random >> 48);
  }

  void refresh_datagrams(Duration send_time) {
    refresh_time_ = send_time + kRefreshInterval;
    datagrams_.clear();
    for (auto& [target, sealer] : sealers_) {
      const Endpoint& destination = target->link.endpoint;
      if (!context_.options.is_flood_off_path)
        datagrams_.emplace_back(destination,
                                seal_packet(*target, sealer, TestPacketKind::kReplayed));
      Bytes forged = seal_packet(*target, sealer, TestPacketKind::kSpoofed);
      forged[kTagHeaderSize - 1] ^= 1;
      datagrams_.emplace_back(destination, forged);
      if (!context_.options.has_bare_flood) continue;
      datagrams_.emplace_back(destination,
                              Bytes(forged.begin() + kTagHeaderSize + kStampSize, forged.end()));
    }
  }

  Bytes seal_packet(const FloodTarget& target, DatagramSealer& sealer, TestPacketKind kind) {
    Bytes packet(kMinTestPacketSize);
    context_.codec.write_packet({target.flow_index, next_sequence_, {}, kind}, packet);
    next_sequence_ += context_.options.flood.thread_count * context_.scenario.host_count;
    const auto lane = static_cast<std::uint8_t>(target.flow_index % target.lane_count);
    return sealer.seal_packet(lane, read_clocks().wall, packet);
  }

  LoadContext context_;
  std::unique_ptr<DatagramWriter> writer_;
  std::vector<std::pair<const FloodTarget*, DatagramSealer>> sealers_;
  std::vector<std::pair<Endpoint, Bytes>> datagrams_;
  /// The threads of all hosts interleave their numbers, because a sink counts a repeat as a replay.
  std::uint32_t next_sequence_;
  Duration refresh_time_{};
  std::uint64_t sent_count_ = 0;
};

}  // namespace

LoadTasks make_flood_tasks(const LoadContext& context) {
  LoadTasks tasks;
  while (tasks.size() < context.options.flood.thread_count) {
    tasks.push_back(std::make_unique<Flooder>(context, tasks.size()));
  }
  return tasks;
}

}  // namespace zanmere
