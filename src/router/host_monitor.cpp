#include "router/host_monitor.h"

#include "gateway/constants.h"
#include "gateway/status_socket.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kRequestInterval{100};
/// Counting requests instead of time keeps a pause of the router from looking like the watcher's.
constexpr int kMaxUnansweredCount = 15;

}  // namespace

bool uses_gateway_devices(const DataPlaneConfig& config) {
  return config.member && config.member->deliver == BareTarget(TunDevice{gateway::kInsideDevice}) &&
         config.member->upstream == BareTarget(TunDevice{gateway::kUpstreamDevice});
}

class HostMonitor::Implementation {
 public:
  Implementation(EventLoop& loop, const Endpoint& outside, DataPlane& data_plane)
      : loop_(loop), outside_(outside), data_plane_(data_plane) {
    poll_watcher();
  }

  [[nodiscard]] bool is_awaiting_sessions() const { return is_awaiting_sessions_; }

 private:
  void poll_watcher() {
    if (std::optional<gateway::HostStatus> status = client_.receive_status()) {
      report_ = make_report(status->addresses);
      fault_ = std::move(status->fault);
      is_awaiting_sessions_ = status->is_awaiting_sessions;
      unanswered_count_ = 0;
    }
    if (!client_.send_request(report_) || ++unanswered_count_ > kMaxUnansweredCount) {
      fault_ = gateway::kNoWatcherFault;
    }
    data_plane_.set_host_fault(fault_, fault_.empty() || fault_ == gateway::kNoWatcherFault);
    loop_.call_after(kRequestInterval, [this] { poll_watcher(); });
  }

  [[nodiscard]] gateway::RouterReport make_report(const std::set<Address>& addresses) const {
    const AddressTable& table = data_plane_.get_snapshot().table->get_addresses();
    gateway::RouterReport report{.user_id = geteuid(),
                                 .udp_endpoints = {outside_},
                                 .interior_prefixes = table.get_interior_addresses().to_prefixes()};
    for (const Address& address : addresses) {
      if (table.has_states() && table.find_class(address).protection == Protection::kNone) {
        report.unprotected_addresses.insert(address);
      }
    }
    for (const Peer& peer : data_plane_.get_snapshot().table->get_peers()) {
      report.has_siblings |= peer.is_sibling();
      report.peer_addresses.insert(peer.link.endpoint.address);
    }
    for (const auto& [side, state] : table.get_states()) {
      for (const ServerAddress& replica : state->state.replicas)
        report.replica_addresses.insert(replica.endpoint.address);
    }
    return report;
  }

  EventLoop& loop_;
  Endpoint outside_;
  DataPlane& data_plane_;
  gateway::StatusClient client_;
  /// Absent until the watcher has listed the addresses, so that a restart keeps the last report.
  std::optional<gateway::RouterReport> report_;
  std::string fault_ = "waiting for the watcher of the gateway";
  std::int64_t unanswered_count_ = 0;
  bool is_awaiting_sessions_ = false;
};

HostMonitor::HostMonitor(EventLoop& loop, const DataPlaneConfig& config, DataPlane& data_plane) {
  if (uses_gateway_devices(config)) {
    implementation_ = std::make_unique<Implementation>(loop, config.outside, data_plane);
  }
}

HostMonitor::~HostMonitor() = default;

bool HostMonitor::is_awaiting_sessions() const {
  return implementation_ && implementation_->is_awaiting_sessions();
}

}  // namespace zanmere
