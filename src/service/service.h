#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/identity.h"
#include "config/node_config.h"
#include "platform/metrics.h"
#include "platform/tls_transport.h"

namespace zanmere {

constexpr std::string_view kJsonMetricsPath = "/metrics.json";
constexpr std::string_view kReadyMetric = "zanmere_ready";
constexpr std::string_view kReloadCountMetric = "zanmere_config_reloads_total";
constexpr std::string_view kReloadFailedMetric = "zanmere_config_reload_failed";
constexpr std::string_view kConfigChecksumMetric = "zanmere_config_checksum";

/// Returns the value of `kConfigChecksumMetric` for a node that has applied `config_file`.
[[nodiscard]] std::uint32_t compute_config_checksum(const Path& config_file);

/// The part of a process that is particular to a router or to a replica.
class Service {
 public:
  virtual ~Service() = default;

  [[nodiscard]] virtual ControlNode& get_control_node() = 0;
  /// Follows each poll of the control node.
  virtual void handle_poll() = 0;

  /// Returns an empty string if the node is ready.
  [[nodiscard]] virtual std::string get_unready_reason() const = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;

  /// Reads the configuration file again and applies all of it, or throws and applies nothing.
  virtual void reload_config() = 0;

  /// Starts or continues handing work to other nodes, and returns whether the process may exit.
  virtual bool poll_shutdown() { return true; }
};

/// What every process has. It outlives the `Service`.
struct ServiceContext {
  EventLoop& loop;
  TlsTransport& transport;
  const Identity& identity;
};

using ServiceFactory = std::function<std::unique_ptr<Service>(const ServiceContext&)>;

/// Runs a service on the calling thread, with /metrics and /readyz. SIGHUP reloads it. SIGTERM or
/// SIGINT shuts it down, and then the function returns. Throws if the service cannot start.
void run_service(const Path& config_file, const NodeConfig& config,
                 const ServiceFactory& make_service);

}  // namespace zanmere
