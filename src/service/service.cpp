#include "service/service.h"

#include <systemd/sd-daemon.h>

#include <csignal>
#include <cstring>

#include "alliance/node_ports.h"
#include "alliance/release.h"
#include "platform/clock.h"
#include "platform/http_server.h"
#include "platform/log.h"
#include "service/node_metrics.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kShutdownPollInterval{10};

class Process {
 public:
  Process(EventLoop& loop, Path config_file, const NodeConfig& config,
          const ServiceFactory& make_service)
      : loop_(loop),
        config_file_(std::move(config_file)),
        config_checksum_(compute_config_checksum(config_file_)),
        identity_(read_identity(config.identity_directory)),
        transport_(
            make_tls_transport(loop, identity_.signing_key, {.first_source_port = kFirstNodePort})),
        http_server_(loop, config.metrics, std::bind_front(&Process::handle_request, this)),
        service_(make_service({loop, *transport_, identity_})) {
    transport_->start(service_->get_control_node(), [this] { handle_poll(); });
    // Readiness to forward can wait for an administrator, so the unit's start does not wait for it.
    sd_notify(/*unset_environment=*/0, "READY=1");
  }

  void reload_config() {
    ++reload_count_;
    try {
      const std::uint32_t checksum = compute_config_checksum(config_file_);
      service_->reload_config();
      config_checksum_ = checksum;
      has_reload_failed_ = false;
      log_info("reloaded the configuration");
    } catch (const std::runtime_error& error) {
      has_reload_failed_ = true;
      log_warning(fmt::format("kept the old configuration: {}", error.what()));
    }
    check_readiness();
    transport_->request_poll();
  }

  void stop_after_shutdown() {
    if (service_->poll_shutdown()) return loop_.stop();
    loop_.call_after(kShutdownPollInterval, [this] { stop_after_shutdown(); });
  }

 private:
  void handle_poll() {
    service_->handle_poll();
    check_readiness();
  }

  /// Reports a change of readiness to the log and to systemd, and returns why the node is not
  /// ready.
  std::string check_readiness() {
    std::string reason = service_->get_unready_reason();
    std::string status = reason.empty() ? "ready" : "not ready: " + reason;
    if (has_reload_failed_) status += "; the last reload was refused";
    if (readiness_log_.report_state(status, reason.empty()))
      sd_notifyf(/*unset_environment=*/0, "STATUS=%s", status.c_str());
    return reason;
  }

  HttpResponse handle_request(std::string_view path) {
    if (path == "/metrics") {
      return {HttpStatus::kOk, collect_metrics().format_text(),
              "text/plain; version=0.0.4; charset=utf-8"};
    }
    if (path == kJsonMetricsPath)
      return {HttpStatus::kOk, collect_metrics().format_json(), "application/json"};
    if (path != "/readyz") return {HttpStatus::kNotFound, "expected /metrics or /readyz\n"};
    const std::string reason = check_readiness();
    if (!reason.empty()) return {HttpStatus::kServiceUnavailable, reason + "\n"};
    return {HttpStatus::kOk, "ready\n"};
  }

  Metrics collect_metrics() {
    Metrics metrics;
    metrics.add_sample(kReadyMetric, "Whether /readyz succeeds.", check_readiness().empty());
    const Release release = get_own_release();
    metrics.add_sample("zanmere_build_info",
                       "The program's release, and its newest protocol version.", 1,
                       {{"release", to_string(release)},
                        {"supported_version", std::to_string(release.supported_version)}});
    metrics.add_sample(kReloadCountMetric, "Reloads, applied or refused.", reload_count_);
    metrics.add_sample(kReloadFailedMetric, "Whether the last reload was refused.",
                       has_reload_failed_);
    metrics.add_sample(kConfigChecksumMetric, "A checksum of the configuration file in force.",
                       config_checksum_);
    add_transport_metrics(metrics, transport_->get_statistics());
    service_->collect_metrics(metrics);
    return metrics;
  }

  EventLoop& loop_;
  Path config_file_;
  std::uint32_t config_checksum_;
  Identity identity_;
  std::unique_ptr<TlsTransport> transport_;
  /// Precedes `service_`, so that a second process with this configuration fails to listen before
  /// it touches the data directory or shares a UDP port.
  HttpServer http_server_;
  std::unique_ptr<Service> service_;
  TransitionLog readiness_log_;
  std::uint64_t reload_count_ = 0;
  bool has_reload_failed_ = false;
};

}  // namespace

std::uint32_t compute_config_checksum(const Path& config_file) {
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, compute_digest(as_bytes(read_file(config_file))).data(), sizeof checksum);
  return checksum;
}

void run_service(const Path& config_file, const NodeConfig& config,
                 const ServiceFactory& make_service) {
  EventLoop loop;
  std::optional<Process> process;
  // A signal that arrives during the start is handled once the loop runs.
  loop.handle_signal(SIGHUP, [&] { process->reload_config(); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    loop.handle_signal(signal_number, [&] {
      log_info("stopping");
      process->stop_after_shutdown();
    });
  }
  // A write beyond the file size limit must fail like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  raise_open_file_limit();
  set_clock_offset(config.clock_offset);
  process.emplace(loop, config_file, config, make_service);
  loop.run();
}

}  // namespace zanmere
