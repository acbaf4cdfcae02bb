#include "router/telemetry/traffic_monitor.h"

#include "platform/clock.h"
#include "platform/log.h"

namespace zanmere {
namespace {

/// The control thread also renews the leases. It therefore exports at most 204,800 of the workers'
/// samples per second, whatever the traffic and `sampling_interval`.
constexpr std::chrono::milliseconds kExportInterval{20};
constexpr std::size_t kMaxExportCount = 4'096;

}  // namespace

TrafficMonitor::TrafficMonitor(EventLoop& loop, DataPlane& data_plane, const PublicKey& signing_key,
                               const std::optional<IpfixConfig>& config)
    : loop_(loop),
      data_plane_(data_plane),
      domain_id_(boost::endian::load_big_u32(signing_key.data())),
      load_meter_(read_clocks().boot) {
  set_ipfix_config(config);
}

void TrafficMonitor::set_ipfix_config(const std::optional<IpfixConfig>& config) {
  if (exporter_ && config == exporter_->get_config()) return;
  auto exporter = config ? std::make_unique<FlowExporter>(*config, domain_id_) : nullptr;
  // A collector multiplies each sample by the interval of its exporter.
  export_samples();
  exporter_ = std::move(exporter);
  data_plane_.set_sampling_interval(config ? config->sampling_interval : 0);
  if (!is_timer_running_) run_export_timer();
}

void TrafficMonitor::run_export_timer() {
  export_samples();
  is_timer_running_ = exporter_ != nullptr;
  if (is_timer_running_) loop_.call_after(kExportInterval, [this] { run_export_timer(); });
}

void TrafficMonitor::export_samples() {
  const std::vector<FlowSample> samples = data_plane_.take_flow_samples(kMaxExportCount);
  if (!exporter_) return;
  exporter_->export_samples(samples, data_plane_.get_snapshot().table->get_addresses(),
                            read_clocks().boot);
  const std::uint64_t unsent_count = exporter_->take_lost_count();
  sample_count_ += samples.size() - unsent_count;
  unsent_count_ += unsent_count;
}

void TrafficMonitor::measure_load() {
  const BootTime now = read_clocks().boot;
  if (!load_meter_.is_reading_due(now)) return;
  load_meter_.record_reading(data_plane_.get_counters(), data_plane_.read_drop_totals(), now);
  if (const auto event = flood_detector_.record_interval(load_meter_.get_last_interval()))
    flood_detector_.is_flooded() ? log_warning(*event) : log_info(*event);
}

RouterHealth TrafficMonitor::get_health(std::string unready_reason) {
  measure_load();
  const LoadInterval& interval = load_meter_.get_last_interval();
  return {.unready_reason = std::move(unready_reason),
          .utilization_permille = static_cast<std::uint32_t>(
              1000 * interval.busy_time / std::max(interval.duration, Duration(1))),
          .forwarded_rate = interval.compute_rate(interval.forwarded_count),
          .dropped_rate = interval.compute_rate(interval.sum_dropped_packets()),
          .down_peer_count = static_cast<std::uint32_t>(
              std::ranges::count_if(data_plane_.get_snapshot().table->get_peers(), is_peer_down))};
}

void TrafficMonitor::collect_metrics(Metrics& metrics) const {
  metrics.add_sample("zanmere_flood_active", "Whether the router is dropping a flood.",
                     flood_detector_.is_flooded());
  metrics.add_sample("zanmere_floods_total", "Floods that have started.",
                     flood_detector_.get_flood_count());
  metrics.add_sample("zanmere_ipfix_exported_samples_total", "Samples sent to the IPFIX collector.",
                     sample_count_);
  metrics.add_sample("zanmere_ipfix_lost_samples_total",
                     "Samples that exceeded the export rate, or that the host refused to send.",
                     unsent_count_ + data_plane_.count_lost_samples());
}

}  // namespace zanmere
