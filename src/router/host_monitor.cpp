#include "router/host_monitor.h"

#include "base/error.h"
#include "gateway/settings.h"
#include "packet_io/tun/gateway_devices.h"
#include "rules/forwarding_snapshot.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kRequestInterval{100};
/// Counting requests instead of time keeps a pause of the router from looking like the watcher's.
constexpr int kMaxUnansweredCount = 15;
constexpr std::chrono::seconds kFirstReplyTimeout{1};

/// Makes the kernel leave every decision to the router.
void reset_kernel_table() {
  Bytes packet(bpf::kResetPacketSize);
  boost::endian::store_big_u32(packet.data(), bpf::kResetPacketStart);
  TunQueue({gateway::kInsideDevice}, /*use_offload=*/true)
      .send_packets(std::array{ByteView(packet)});
}

}  // namespace

bool uses_gateway_devices(const DataPlaneConfig& config) {
  return config.member && config.member->deliver == BareTarget(TunDevice{gateway::kInsideDevice}) &&
         config.member->upstream == BareTarget(TunDevice{gateway::kUpstreamDevice});
}

HostMonitor::HostMonitor(EventLoop& loop, const Endpoint& outside, DataPlane& data_plane)
    : loop_(loop), outside_(outside), data_plane_(data_plane) {
  if (gateway::has_previous_settings())
    throw InputError("this host has no BPF programs yet; run zanmere-gateway with its links first");
  if (client_.send_request(std::nullopt)) client_.wait_for_status(kFirstReplyTimeout);
  receive_status();
  if (table_id_ == 0) reset_kernel_table();
  // The first report must follow the stored state, so that a restart keeps the last one.
  data_plane_.set_host_fault(fault_, fault_.empty());
  loop_.call_after({}, [this] { poll_watcher(); });
}

void HostMonitor::receive_status() {
  std::optional<gateway::HostStatus> status = client_.receive_status();
  if (!status) return;
  fault_ = std::move(status->fault);
  if (status->table_id != 0 && status->layout_version != bpf::kLayoutVersion) {
    fault_ = "the router and zanmere-gateway are of different releases; restart the router";
  } else if (status->table_id != table_id_ && client_.get_table_descriptor() >= 0) {
    data_plane_.set_kernel_table(client_.get_table_descriptor());
    table_id_ = status->table_id;
  }
  upstream_addresses_ = std::move(status->upstream_addresses);
  is_awaiting_sessions_ = status->is_awaiting_sessions;
  data_plane_.set_route_survey(status->routes, status->destination_routes);
  unanswered_count_ = 0;
}

void HostMonitor::poll_watcher() {
  receive_status();
  data_plane_.poll_kernel_table();
  if (upstream_addresses_ && unanswered_count_ == 0) report_ = make_report();
  if (!client_.send_request(report_) || ++unanswered_count_ > kMaxUnansweredCount) {
    fault_ = gateway::kNoWatcherFault;
  }
  data_plane_.set_host_fault(fault_, fault_.empty() || fault_ == gateway::kNoWatcherFault);
  loop_.call_after(kRequestInterval, [this] { poll_watcher(); });
}

gateway::RouterReport HostMonitor::make_report() {
  const AddressTable& table = data_plane_.get_snapshot().table->get_addresses();
  gateway::RouterReport report{
      .user_id = geteuid(),
      .udp_endpoints = {outside_},
      .has_siblings = is_revoked_ && !data_plane_.get_snapshot().authorization.is_removed,
      .has_customers = !table.get_options().customer_prefixes.empty(),
      .sample_addresses = data_plane_.get_sample_addresses(),
      .destinations = data_plane_.select_destinations()};
  for (const Address& address : *upstream_addresses_) {
    const AddressClass& address_class = table.find_class(address);
    if (address_class.is_own_destination && address_class.protection != Protection::kNone)
      report.own_upstream_addresses.insert(address);
  }
  for (const Peer& peer : data_plane_.get_snapshot().table->get_peers()) {
    report.has_siblings |= peer.is_sibling();
    report.peer_addresses.insert(peer.link.endpoint.address);
    report.peer_ports.insert(peer.link.endpoint.port);
  }
  for (const auto& [side, state] : table.get_states()) {
    for (const ServerAddress& replica : state->state.replicas) {
      report.replica_addresses.insert(replica.endpoint.address);
    }
  }
  return report;
}

}  // namespace zanmere
