#include "router/peering_service.h"

#include <nlohmann/json.hpp>

#include "base/search.h"
#include "config/public_files.h"
#include "platform/clock.h"

namespace zanmere {

std::vector<PeerConfig> read_peer_configs(const RouterConfig& config, const Path& config_file) {
  std::vector<PeerConfig> peers = transform_elements(config.peers, [](const PeerEntry& entry) {
    return PeerConfig{entry.name, entry.address,
                      transform_elements(entry.router_files, read_router_file)};
  });
  try {
    validate_peers(peers);
    for (const PeerConfig& peer : peers) {
      for (const RouterDescriptor& router : peer.routers) {
        if (router.control)
          throw InputError("router {} of peer {} is a border", router.name, peer.name);
        if (router.outside.address.family == config.data_plane.outside.address.family) continue;
        throw InputError("router {} of peer {} is at {}, whose IP version differs from outside",
                         router.name, peer.name, to_string(router.outside));
      }
    }
  } catch (const InputError& error) {
    throw InputError("{}: member.peer: {}", config_file.string(), error.what());
  }
  return peers;
}

PeeringService::PeeringService(const SigningKey& signing_key, DataPlane& data_plane,
                               RouterAgent& router_agent, SignalService& signals)
    : data_plane_(data_plane),
      signals_(signals),
      agent_(signing_key, generate_random<Secret>,
             std::bind_front(&DataPlane::set_direct_peers, &data_plane)),
      checker_(std::bind_front(&RouterAgent::get_offer_deadlines, &router_agent)) {
  const bool is_border = data_plane.get_snapshot().table->is_border();
  signals.add_handler(is_border ? static_cast<SignalHandler&>(checker_) : agent_,
                      {SignalKind::kOfferRequest, SignalKind::kOfferPart});
}

void PeeringService::set_peers(const std::vector<PeerConfig>& configs) {
  agent_.set_peers(configs);
  std::ignore = agent_.poll(signals_.make_context());
}

std::vector<DirectPeerStatus> PeeringService::list_statuses() const {
  return agent_.list_statuses(*data_plane_.get_snapshot().table, read_clocks().boot);
}

std::string PeeringService::format_status_json() const {
  using Json = nlohmann::ordered_json;
  Json peers = Json::array();
  for (const DirectPeerStatus& peer : list_statuses()) {
    peers.push_back({{"name", peer.name},
                     {"path", peer.cause ? "fallback" : "direct"},
                     {"cause", peer.cause ? Json(to_string(*peer.cause)) : Json()},
                     {"range_count", peer.addresses.get_range_count()},
                     {"sent_packet_count", peer.sent_packet_count},
                     {"received_packet_count", peer.received_packet_count}});
  }
  return Json{{"peers", std::move(peers)}}.dump();
}

void PeeringService::add_metrics(Metrics& metrics) const {
  const std::vector<DirectPeerStatus> peers = list_statuses();
  std::size_t fallback_count = 0;
  for (const DirectPeerStatus& peer : peers)
    fallback_count += peer.cause && peer.cause != FallbackCause::kSameRegion;
  metrics.add_sample("zanmere_direct_peers", "Members that the configuration lists as peers.",
                     peers.size());
  metrics.add_sample("zanmere_direct_peers_in_fallback",
                     "Direct peers whose packets take the hierarchy.", fallback_count);
}

}  // namespace zanmere
