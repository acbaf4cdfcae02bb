#pragma once

#include "control/router_agent.h"
#include "peering/offer_checker.h"
#include "peering/peering_agent.h"
#include "router/router_config.h"
#include "router/signal_service.h"

namespace zanmere {

/// Reads the router files of `config.peers`. Throws `InputError`, which names `config_file` for
/// peers that `validate_peers` refuses.
[[nodiscard]] std::vector<PeerConfig> read_peer_configs(const RouterConfig& config,
                                                        const Path& config_file);

/// Connects a member router's `PeeringAgent`, or a border's `OfferChecker`, to the process.
class PeeringService {
 public:
  /// The references must outlive the service.
  PeeringService(const SigningKey& signing_key, DataPlane& data_plane, RouterAgent& router_agent,
                 SignalService& signals);
  PeeringService(const PeeringService&) = delete;

  /// Returns once no worker uses a peer that `configs` lacks.
  void set_peers(const std::vector<PeerConfig>& configs);
  /// Returns the output of `router peers --json`.
  [[nodiscard]] std::string format_status_json() const;
  void add_metrics(Metrics& metrics) const;

 private:
  [[nodiscard]] std::vector<DirectPeerStatus> list_statuses() const;

  DataPlane& data_plane_;
  SignalService& signals_;
  PeeringAgent agent_;
  OfferChecker checker_;
};

}  // namespace zanmere
