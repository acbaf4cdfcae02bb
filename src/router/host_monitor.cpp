#include "router/host_monitor.h"

#include "gateway/constants.h"
#include "net/embedded_address.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kRequestInterval{100};
/// Counting requests instead of time keeps a pause of the router from looking like the watcher's.
constexpr int kMaxUnansweredCount = 15;
/// Keeps a report within one datagram. The packets of further prefixes pass the router.
constexpr std::size_t kMaxUnprotectedRouteCount = 4096;

/// Returns the parts of `routes` that have `Protection::kNone`. Requires `table.has_states()`.
std::vector<Prefix> select_unprotected_routes(const AddressTable& table, const RangeSet& routes) {
  const RangeSet& protected_ranges = table.get_states().at(Side::kUpper)->state.protected_ranges;
  std::vector<Prefix> prefixes =
      ((routes - protected_ranges) | (routes & get_stageless_addresses(protected_ranges)))
          .to_prefixes();
  prefixes.resize(std::min(prefixes.size(), kMaxUnprotectedRouteCount));
  return prefixes;
}

}  // namespace

bool uses_gateway_devices(const DataPlaneConfig& config) {
  return config.member && config.member->deliver == BareTarget(TunDevice{gateway::kInsideDevice}) &&
         config.member->upstream == BareTarget(TunDevice{gateway::kUpstreamDevice});
}

HostMonitor::HostMonitor(EventLoop& loop, const Endpoint& outside, DataPlane& data_plane)
    : loop_(loop), outside_(outside), data_plane_(data_plane) {
  poll_watcher();
}

void HostMonitor::poll_watcher() {
  if (std::optional<gateway::HostStatus> status = client_.receive_status()) {
    report_ = make_report(*status);
    report_->destinations = data_plane_.select_destinations();
    fault_ = std::move(status->fault);
    is_awaiting_sessions_ = status->is_awaiting_sessions;
    data_plane_.set_route_survey(status->routes, status->destination_routes);
    unanswered_count_ = 0;
  }
  if (!client_.send_request(report_) || ++unanswered_count_ > kMaxUnansweredCount) {
    fault_ = gateway::kNoWatcherFault;
  }
  data_plane_.set_host_fault(fault_, fault_.empty() || fault_ == gateway::kNoWatcherFault);
  loop_.call_after(kRequestInterval, [this] { poll_watcher(); });
}

gateway::RouterReport HostMonitor::make_report(const gateway::HostStatus& status) const {
  const AddressTable& table = data_plane_.get_snapshot().table->get_addresses();
  gateway::RouterReport report{
      .user_id = geteuid(),
      .udp_endpoints = {outside_},
      .has_state = table.has_states(),
      .interior_prefixes = table.get_interior_addresses().to_prefixes(),
      .own_prefixes = data_plane_.get_covering_prefixes(),
      .has_siblings = is_revoked_ && !data_plane_.get_snapshot().authorization.is_removed,
      .sample_addresses = data_plane_.get_sample_addresses()};
  for (const Address& address : status.upstream_addresses) {
    const AddressClass& address_class = table.find_class(address);
    if (address_class.is_own_destination && address_class.protection != Protection::kNone)
      report.own_upstream_addresses.insert(address);
  }
  for (const Address& address : status.addresses) {
    if (table.has_states() && table.find_class(address).protection == Protection::kNone) {
      report.unprotected_addresses.insert(address);
    }
  }
  if (table.has_states() && !status.local_routes.empty())
    report.unprotected_routes = select_unprotected_routes(table, RangeSet(status.local_routes));
  const Authorization& authorization = data_plane_.get_snapshot().authorization;
  if (!authorization.has_left && !table.get_options().deliver_bare_without_lease) {
    report.expiry_time_ns =
        authorization.is_removed ? 0 : authorization.lease_deadline.time_since_epoch().count();
  }
  for (const Peer& peer : data_plane_.get_snapshot().table->get_peers()) {
    report.has_siblings |= peer.is_sibling();
    report.peer_addresses.insert(peer.link.endpoint.address);
    report.peer_ports.insert(peer.link.endpoint.port);
  }
  for (const auto& [side, state] : table.get_states()) {
    for (const ServerAddress& replica : state->state.replicas) {
      report.replica_addresses.insert(replica.endpoint.address);
      report.replica_endpoints.insert(replica.endpoint);
    }
  }
  return report;
}

}  // namespace zanmere
