#include "path/path_manager.h"

namespace zanmere {

PathManager::PathManager(const ForwarderConfig& config, std::uint64_t stream_number,
                         std::uint64_t filter_secret, PacketPort& port,
                         ForwardingCounters& counters)
    : counters_(counters),
      neighbors_(config, stream_number),
      writer_(config.worker_index, neighbors_),
      frames_(writer_, port),
      encoder_(config, writer_, frames_, port, counters),
      prober_(config, neighbors_, encoder_, congestion_detector_),
      direct_paths_(neighbors_, prober_),
      monitor_(neighbors_, encoder_, prober_, congestion_detector_, counters),
      dispatcher_(neighbors_, encoder_, prober_, monitor_, congestion_detector_, counters),
      resender_(neighbors_, monitor_, dispatcher_, congestion_detector_, counters),
      ring_(filter_secret, config.recovery_memory.get_max_stamp_count(), neighbors_, monitor_,
            dispatcher_, counters) {}

void PathManager::run_timers(const BatchContext& context) {
  prober_.announce_nonce(context);
  prober_.poll_peers(context);
  direct_paths_.poll_routers(context);
  monitor_.poll_channels(context);
  // Lost packets are older than waiting ones, so they go first.
  const BootTime next_resend_time = resender_.resend_due_packets(context);
  next_packet_time_ = std::min(next_resend_time, dispatcher_.release_waiting_packets(context));
}

void PathManager::release_idle_resources(const BatchContext& context) {
  neighbors_.release_idle_resources(context.now.boot);
  dispatcher_.release_idle_resources();
  resender_.release_idle_resources();
  ring_.release_idle_resources(context.now);
  if (context.table.is_border()) monitor_.recompute_retention_times();
  counters_.recovery_memory_size = neighbors_.get_retention_pool().get_memory_size() +
                                   neighbors_.get_wait_pool().get_memory_size() +
                                   ring_.get_memory_size();
}

}  // namespace zanmere
