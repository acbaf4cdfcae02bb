#pragma once

#include "gateway/firewall.h"

namespace zanmere::gateway {

/// The source port of a probe, and its UDP payload or TCP sequence number. The gateway's last chain
/// counts and drops it.
constexpr std::uint16_t kProbePort = 7301;
constexpr std::uint32_t kProbePayload = 0x7a6d'7062;

/// Finds out whether the host's firewall drops every forwarded packet. Anybody can send packets
/// that a firewall drops, so their loss only starts the probes, whose fate decides. The probes also
/// end the fault, because a withdrawn gateway gets no other packets.
class FirewallProbe {
 public:
  /// Requires that `Firewall::load_tables` has just succeeded. Throws `std::system_error`.
  [[nodiscard]] bool is_traffic_blocked(Firewall& firewall, const RouterReport& router,
                                        const Links& links);

 private:
  void record_passed_flows(Firewall& firewall, const Links& links);
  void send_probes(const RouterReport& router, const Links& links);

  /// The packets that have been dropped since the last one passed.
  std::uint64_t dropped_count_ = 0;
  bool is_blocked_ = false;
  /// The latest flows and the names of their devices. Probes imitate them.
  std::vector<std::pair<std::string, PassedFlow>> passed_flows_;
  /// By device index. They stay open, because opening one can take a packet from the router.
  std::map<int, FileDescriptor> queues_;
};

}  // namespace zanmere::gateway
