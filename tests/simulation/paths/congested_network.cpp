#include "simulation/paths/congested_network.h"

namespace zanmere::simulation {
namespace {

constexpr Duration kStep = 1ms;
constexpr std::size_t kOuterHeaderSize = kIpv4HeaderSize + kUdpHeaderSize;
constexpr std::size_t kOverhead = kOuterHeaderSize + kTagHeaderSize + kStampSize;

PathTopology make_topology(const CongestionScenario& scenario) {
  const std::size_t count = scenario.border_count;
  return {.router_counts = {1 + scenario.heavy_sender_count, count, count, count, count, 1},
          .max_worker_count = scenario.max_worker_count,
          .active_version = scenario.active_version};
}

}  // namespace

CongestedNetwork::CongestedNetwork(std::uint64_t random_seed,
                                   const CongestionScenario& initial_scenario)
    : scenario(initial_scenario),
      network(random_seed, make_topology(scenario)),
      idle_times_(make_topology(scenario).router_counts[scenario.stage]) {
  network.get_delay = [this](const PathRouter& sender, const PathRouter& receiver) {
    return sender.stage + receiver.stage == 2 * scenario.stage - 1 ? scenario.hop_delay : 1ms;
  };
  if (scenario.is_cpu_bound) {
    const Duration processing_time = Duration(1s) * idle_times_.size() / scenario.capacity;
    network.max_queue_length = scenario.queue_delay / processing_time;
    for (std::size_t index = 0; index < idle_times_.size(); ++index)
      network.get_router(scenario.stage, index).processing_time = processing_time;
  } else {
    network.faults.emplace_back([this](Transmission& sent) {
      if (sent.receiver.stage != scenario.stage) return;
      const std::optional delay =
          queue_frame(sent.receiver.index, kOuterHeaderSize + sent.datagram.bytes.size());
      if (!delay) return sent.delays.clear();
      sent.delays[0] += *delay;
    });
  }
  network.scheduler.run_for(4s);
  scenario.heavy_load = 0.3;
  scenario.native_load = 0;
  send_load(1s);
  scenario = initial_scenario;
}

void CongestedNetwork::send_load(Duration duration) {
  for (auto count = duration / kStep; count > 0; --count) {
    for (std::size_t index = 0; index <= scenario.heavy_sender_count; ++index) {
      const double load =
          index == 0 ? scenario.light_load : scenario.heavy_load / scenario.heavy_sender_count;
      schedule_packets(load, [this, index] {
        network.send_packet(network.get_router(0, index), scenario.packet_size);
        is_light_.push_back(index == 0);
      });
    }
    schedule_packets(scenario.native_load,
                     [this] { queue_frame(0, kOverhead + scenario.packet_size); });
    network.scheduler.run_for(kStep);
  }
}

void CongestedNetwork::start_native_connection(Duration round_trip) {
  fill_window(connections_.emplace_back(NativeConnection{round_trip}));
}

void CongestedNetwork::fill_window(NativeConnection& connection) {
  Scheduler& scheduler = network.scheduler;
  while (connection.unacknowledged_count < connection.window) {
    ++connection.unacknowledged_count;
    const std::optional delay = queue_frame(0, kOverhead + scenario.packet_size);
    const Duration answer_delay = connection.round_trip + delay.value_or(scenario.queue_delay) +
                                  scheduler.draw_duration({}, kStep);
    scheduler.call_after(answer_delay, [=, this, &connection, send_time = scheduler.get_time()] {
      --connection.unacknowledged_count;
      if (delay) {
        connection.window += 0.5 / connection.window;
      } else if (send_time >= connection.reduction_time) {
        connection.window = std::max(0.7 * connection.window, 2.0);
        connection.reduction_time = network.scheduler.get_time();
      }
      fill_window(connection);
    });
  }
}

CongestedNetwork::Result CongestedNetwork::measure_load(Duration duration) {
  const std::size_t first_number = network.packets.size();
  send_load(duration);
  const std::size_t end_number = network.packets.size();
  send_load(1s);

  Result result;
  std::vector<Duration> delays{0s};
  for (std::size_t number = first_number; number < end_number; ++number) {
    const std::optional<Duration> delay = network.packets[number].delay;
    result.goodput += delay.has_value() / (scenario.capacity * (duration / 1.0s));
    result.light_lost_count += is_light_[number] && !delay;
    if (is_light_[number] && delay) delays.push_back(*delay - scenario.hop_delay - 4ms);
  }
  std::ranges::sort(delays);
  result.light_p99_delay = delays[delays.size() * 99 / 100];
  return result;
}

std::optional<Duration> CongestedNetwork::queue_frame(std::size_t link_index, std::size_t size) {
  const double byte_rate =
      link_capacity * scenario.capacity * (kOverhead + scenario.packet_size) / idle_times_.size();
  const Duration now = network.scheduler.get_time();
  const Duration end_time = std::max(idle_times_[link_index], now) +
                            std::chrono::duration_cast<Duration>(1.0s * size / byte_rate);
  if (end_time > now + scenario.queue_delay) return std::nullopt;
  idle_times_[link_index] = end_time;
  return end_time - now;
}

// The times are random, so that no sender is in phase with the queue.
void CongestedNetwork::schedule_packets(double load, const std::function<void()>& send_packet) {
  Scheduler& scheduler = network.scheduler;
  const double mean_count = load * scenario.capacity * (kStep / 1.0s);
  for (int count = mean_count + scheduler.draw_number(1000) / 1000.0; count > 0; --count)
    scheduler.call_after(scheduler.draw_duration({}, kStep - 1ns), send_packet);
}

}  // namespace zanmere::simulation
