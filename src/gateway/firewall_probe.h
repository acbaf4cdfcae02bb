#pragma once

#include "gateway/bpf/host_maps.h"
#include "gateway/firewall.h"
#include "gateway/links.h"

namespace zanmere::gateway {

/// Detects a firewall or an IPsec policy that drops every forwarded packet. Dropped packets alone
/// prove nothing, because anyone can send them to a filtered port. It therefore sends probes, which
/// the gateway's last chain counts and drops.
class FirewallProbe {
 public:
  /// Requires that `Firewall::load_tables` has just succeeded. Throws `std::system_error`.
  [[nodiscard]] bool is_traffic_blocked(NetlinkSocket& socket, Firewall& firewall,
                                        bpf::HostState& state, const RouterReport& router,
                                        const Links& links);

 private:
  void record_passed_flows(bpf::HostState& state);
  /// Returns whether the host has a route for any of them.
  bool send_probes(NetlinkSocket& socket, const RouterReport& router, const Links& links);

  /// The packets that have been dropped since the last one passed.
  std::uint64_t dropped_count_ = 0;
  bool is_blocked_ = false;
  /// The latest flows. Probes imitate them.
  std::vector<bpf::PassedFlow> passed_flows_;
  /// By device index.
  std::map<int, FileDescriptor> queues_;
};

}  // namespace zanmere::gateway
