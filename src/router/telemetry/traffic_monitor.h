#pragma once

#include "control/health_messages.h"
#include "diagnosis/flood_detector.h"
#include "platform/event_loop.h"
#include "platform/metrics.h"
#include "router/data_plane.h"
#include "router/telemetry/flow_exporter.h"

namespace zanmere {

/// Reports a router's traffic from its control thread: the load for `alliance status`, floods in
/// the log, and samples to an IPFIX collector.
class TrafficMonitor {
 public:
  /// `loop` and `data_plane` must outlive the monitor.
  TrafficMonitor(EventLoop& loop, DataPlane& data_plane, const PublicKey& signing_key,
                 const std::optional<IpfixConfig>& config);

  /// Starts, changes or ends the export. If it throws `std::system_error`, nothing has changed.
  void set_ipfix_config(const std::optional<IpfixConfig>& config);
  /// Reads the counters, at most once a second. Call it every few seconds.
  void measure_load();
  [[nodiscard]] RouterHealth get_health(std::string unready_reason);
  void collect_metrics(Metrics& metrics) const;

 private:
  void export_samples();
  /// Calls `export_samples` at intervals, while there is a collector.
  void run_export_timer();

  EventLoop& loop_;
  DataPlane& data_plane_;
  std::uint32_t domain_id_;
  LoadMeter load_meter_;
  FloodDetector flood_detector_;
  std::unique_ptr<FlowExporter> exporter_;
  bool is_timer_running_ = false;
  std::uint64_t sample_count_ = 0;
  std::uint64_t unsent_count_ = 0;
};

}  // namespace zanmere
