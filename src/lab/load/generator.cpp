#include "lab/load/generator.h"

#include <sys/prctl.h>

#include <boost/random/discrete_distribution.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <thread>

#include "platform/clock.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Uses the alias method, so that a draw takes constant time.
using IndexDistribution = boost::random::discrete_distribution<std::uint32_t, float>;

constexpr Duration kMaxSleepDuration = 50ms;

struct Lane {
  std::size_t index;
  std::unique_ptr<DatagramWriter> writer;
  std::vector<std::uint32_t> flow_indexes;
  IndexDistribution flow_distribution;
};

class Generator final : public LoadTask {
 public:
  Generator(const LoadContext& context, std::size_t thread_index)
      : context_(context),
        encapsulator_(context.scenario.make_encapsulator()),
        random_(context.options.random_seed + thread_index),
        storage_(kMaxBurstSize * kMaxTestPacketSize),
        statistics_{.destinations = std::vector<DeliveryCounts>(context.scenario.ports.size())} {
    for (const TrafficFlow& flow : context.scenario.flows) {
      flows_.push_back({flow.source_index, flow.destination_index});
    }
    std::vector<double> weights;
    for (std::size_t index = thread_index; index < context.options.lane_count;
         index += context.options.generator.thread_count) {
      weights.push_back(add_lane(index));
    }
    rate_pps_ = context.options.rate_pps * std::reduce(weights.begin(), weights.end());
    lane_distribution_.param({weights.begin(), weights.end()});
  }

  LoadStatistics run_until_stopped(const std::stop_token& stop_token) override {
    const LoadOptions& options = context_.options;
    Pacer pacer(rate_pps_, options.duration, options.get_max_burst_size());
    follow_schedule(pacer, context_.progress.start_time, stop_token,
                    std::bind_front(&Generator::send_burst, this));
    statistics_.skipped_count = pacer.get_skipped_count();
    return statistics_;
  }

 private:
  struct FlowState {
    std::uint32_t source_index;
    std::uint32_t destination_index;
    std::uint32_t next_sequence = 0;
  };

  /// Returns the lane's share of all packets.
  double add_lane(std::size_t lane_index) {
    const auto& [scenario, options, codec, progress] = context_;
    Lane& lane = lanes_.emplace_back(Lane{lane_index, context_.open_writer()});
    std::vector<double> weights;
    for (auto index = lane_index; index < scenario.flows.size(); index += options.lane_count) {
      if (!scenario.ports[scenario.flows[index].source_index].entry) continue;
      lane.flow_indexes.push_back(index);
      weights.push_back(scenario.flows[index].weight);
    }
    lane.flow_distribution.param({weights.begin(), weights.end()});
    return std::reduce(weights.begin(), weights.end());
  }

  void send_burst(std::size_t packet_count, Duration send_time) {
    Lane& lane = lanes_[lane_distribution_(random_)];
    // Each element is a size above a flow index.
    std::array<std::uint64_t, kMaxBurstSize> draws;
    for (std::uint64_t& draw : std::span(draws).first(packet_count)) {
      draw = draw_packet_size(context_.options.sizes, random_) << 32;
      draw |= lane.flow_indexes[lane.flow_distribution(random_)];
      context_.codec.prefetch_flow(draw);
    }
    if (context_.options.use_gso) {
      boost::sort::pdqsort_branchless(
          draws.begin(), draws.begin() + packet_count,
          [](auto left, auto right) { return left >> 32 < right >> 32; });
    }

    std::array<BurstPacket, kMaxBurstSize> packets;
    std::span free_storage(storage_);
    for (std::size_t index = 0; index < packet_count; ++index) {
      const auto flow_index = static_cast<std::uint32_t>(draws[index]);
      const std::span bytes = free_storage.first(draws[index] >> 32);
      free_storage = free_storage.subspan(bytes.size());
      FlowState& flow = flows_[flow_index];
      context_.codec.write_packet({flow_index, flow.next_sequence++, send_time}, bytes);
      ++statistics_.destinations[flow.destination_index].sent_count;
      packets[index] = {bytes, flow.source_index};
    }
    statistics_.get_second(send_time).counts.sent_count += packet_count;
    context_.progress.sent_count += packet_count;
    encapsulator_->write_packets(context_.scenario.ports, lane.index,
                                 std::span(packets).first(packet_count), *lane.writer);
    lane.writer->flush();
  }

  LoadContext context_;
  std::unique_ptr<Encapsulator> encapsulator_;
  TrafficRandom random_;
  Bytes storage_;
  LoadStatistics statistics_;
  std::vector<FlowState> flows_;
  std::vector<Lane> lanes_;
  IndexDistribution lane_distribution_;
  double rate_pps_ = 0;
};

}  // namespace

LoadTasks make_generator_tasks(const LoadContext& context) {
  LoadTasks tasks;
  while (tasks.size() < context.options.generator.thread_count) {
    tasks.push_back(std::make_unique<Generator>(context, tasks.size()));
  }
  return tasks;
}

void follow_schedule(Pacer& pacer, BootTime start_time, const std::stop_token& stop_token,
                     const std::function<void(std::size_t, Duration)>& send_burst) {
  // The default slack of 50 us would merge consecutive bursts.
  prctl(PR_SET_TIMERSLACK, 1);
  while (!pacer.is_finished() && !stop_token.stop_requested()) {
    const Duration now = read_clocks().boot - start_time;
    if (now < pacer.get_next_send_time()) {
      std::this_thread::sleep_for(std::min(pacer.get_next_send_time() - now, kMaxSleepDuration));
    } else {
      send_burst(pacer.take_burst(now), now);
    }
  }
}

}  // namespace zanmere
