#include "router/router_status.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "alliance/stage_lookup.h"
#include "base/search.h"
#include "router/drop_report.h"
#include "service/node_metrics.h"
#include "service/service.h"

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;

struct CounterMetric {
  Counter ForwardingCounters::*counter;
  std::string_view name;
  std::string_view help;
};

constexpr CounterMetric kCounterMetrics[] = {
    {&ForwardingCounters::forwarded_count, kForwardedMetric, "Packets forwarded or delivered."},
    {&ForwardingCounters::forwarded_byte_count, "zanmere_forwarded_bytes_total",
     "Bytes of the packets forwarded or delivered."},
    {&ForwardingCounters::failover_count, "zanmere_failovers_total",
     "Times that flows were moved away from a peer."},
    {&ForwardingCounters::held_count, "zanmere_held_packets_total",
     "Packets that waited for a next hop to answer."},
    {&ForwardingCounters::resent_count, "zanmere_resent_packets_total",
     "Copies of packets sent after a timeout."},
    {&ForwardingCounters::duplicate_count, "zanmere_duplicate_packets_total",
     "Copies of delivered packets that were discarded."},
    {&ForwardingCounters::fragmented_count, "zanmere_fragmented_packets_total",
     "Packets that were split to fit the path MTU."}};

double count_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double get_lease_seconds(const AllianceAgentStatus& alliance, BootTime now) {
  return count_seconds(std::max(alliance.lease_deadline, now) - now);
}

LeaseSource get_lease_source(const AllianceAgentStatus& alliance, BootTime now) {
  return now < alliance.lease_deadline ? alliance.lease_source : LeaseSource::kNone;
}

std::optional<RouterLocation> find_own_router(const AllianceAgentStatus& alliance,
                                              const RouterStatus& status) {
  return alliance.state ? alliance.state->state.find_router(status.signing_key) : std::nullopt;
}

/// Returns the lowest stage of the addresses of the member that the router serves.
std::optional<Stage> find_member_stage(const RouterStatus& status) {
  const AllianceAgentStatus& alliance = status.alliances.front();
  const auto location = find_own_router(alliance, status);
  if (!location || location->participant->kind != ParticipantKind::kMember || alliance.is_removed)
    return std::nullopt;
  return find_lowest_stage(alliance.state->state, *location->participant);
}

void add_packet_metrics(Metrics& metrics, const DataPlaneStatus& status) {
  for (const auto& [counter, name, help] : kCounterMetrics)
    metrics.add_sample(name, help, status.sum_counter(counter));
  for (const auto& [reason, count] : status.drop_counts) {
    metrics.add_sample(kDroppedMetric, "Packets dropped, by reason.", count, {{"reason", reason}});
  }
  for (const auto& [reason, count] : status.drop_byte_counts) {
    metrics.add_sample("zanmere_dropped_bytes_total", "Bytes of the packets dropped, by reason.",
                       count, {{"reason", reason}});
  }
  for (const auto& [reason, count] : sum_would_drop_counts(status.counters)) {
    metrics.add_sample(kWouldDropMetric, "Packets that passed only on trial, by reason.", count,
                       {{"reason", reason}});
  }
  metrics.add_sample("zanmere_socket_dropped_datagrams_total",
                     "Datagrams that the kernel dropped from full receive queues.",
                     status.socket_drop_count);
}

void add_worker_metrics(Metrics& metrics, std::span<const ForwardingCounters> workers) {
  std::size_t memory_size = 0;
  for (std::size_t index = 0; index < workers.size(); ++index) {
    metrics.add_sample("zanmere_worker_busy_seconds_total", "Time that a worker spent on packets.",
                       count_seconds(workers[index].utilization.get_busy_time()),
                       {{"worker", std::to_string(index)}});
    memory_size += workers[index].recovery_memory_size;
  }
  metrics.add_sample(
      "zanmere_recovery_memory_bytes",
      "Memory for retained and waiting packets, and for the stamps of delivered ones.",
      memory_size);
}

void add_peer_metrics(Metrics& metrics, std::span<const Peer> peers) {
  Duration max_offset{};
  for (const Peer& peer : peers) {
    if (peer.state->reachability >= Reachability::kUnready)
      max_offset = std::max(max_offset, std::chrono::abs(peer.state->clock_offset.load()));
  }
  metrics.add_sample(kPeerMetric, "Peers with tag state machines.", peers.size());
  metrics.add_sample("zanmere_peers_down", "Peers that do not answer or are not ready.",
                     std::ranges::count_if(peers, is_peer_down));
  metrics.add_sample("zanmere_peer_max_clock_offset_seconds",
                     "Largest measured difference from a peer's clock.", count_seconds(max_offset));
}

void add_agent_metrics(Metrics& metrics, const AllianceAgentStatus& alliance, BootTime now) {
  const Metrics::Labels labels{{"alliance", alliance.alliance_name},
                               {"side", get_side_name(alliance.side)}};
  metrics.add_sample("zanmere_lease_remaining_seconds", "Time until the lease expires.",
                     get_lease_seconds(alliance, now), labels);
  metrics.add_sample("zanmere_lease_from_witnesses",
                     "Whether witnesses, and not the registry, granted the lease.",
                     get_lease_source(alliance, now) == LeaseSource::kWitnesses, labels);
  metrics.add_sample("zanmere_registry_connected", "Whether the router reaches the registry.",
                     alliance.is_registry_connected, labels);
  metrics.add_sample("zanmere_witness_attesting",
                     "Whether the router is a witness that may attest.", alliance.is_attesting,
                     labels);
  metrics.add_sample("zanmere_router_removed", "Whether the registry has removed the router.",
                     alliance.is_removed, labels);
  if (!alliance.state) return;
  add_alliance_state_metrics(metrics, alliance.state->state, labels);
  metrics.add_sample("zanmere_state_size_bytes", "Encoded size of the alliance state in use.",
                     alliance.state->get_size(), labels);
}

Json describe_lease_source(LeaseSource source) {
  if (source == LeaseSource::kNone) return nullptr;
  return source == LeaseSource::kRegistry ? "registry" : "witnesses";
}

Json describe_alliance(const AllianceAgentStatus& alliance, const RouterStatus& status) {
  const Version version = alliance.state ? alliance.state->state.version : Version{};
  const auto location = find_own_router(alliance, status);
  return {{"name", alliance.alliance_name},
          {"side", get_side_name(alliance.side)},
          {"participant", location ? Json(location->participant->name) : Json()},
          {"router", location ? Json(location->router->descriptor.name) : Json()},
          {"endpoint", location ? Json(to_string(location->router->descriptor.outside)) : Json()},
          {"incarnation", version.incarnation},
          {"revision", version.revision},
          {"lease_remaining_seconds", get_lease_seconds(alliance, status.time)},
          {"lease_source", describe_lease_source(get_lease_source(alliance, status.time))},
          {"registry_connected", alliance.is_registry_connected},
          {"attesting", alliance.is_attesting},
          {"removed", alliance.is_removed},
          {"last_error", alliance.last_error}};
}

Json describe_peer(const Peer& peer) {
  const PeerState& state = *peer.state;
  const Reachability reachability = state.reachability;
  const auto describe_time = [&](Duration time) {
    return reachability >= Reachability::kUnready ? Json(count_seconds(time)) : Json();
  };
  return {
      {"name", peer.location.router->descriptor.name},
      {"participant", peer.location.participant->name},
      {"side", get_side_name(peer.side)},
      {"endpoint", to_string(peer.link.endpoint)},
      {"live", reachability != Reachability::kUnknown ? Json(reachability == Reachability::kReady)
                                                      : Json()},
      {"sent_packet_count", state.sent_packet_count.load()},
      {"sent_byte_count", state.sent_byte_count.load()},
      {"received_packet_count", state.received_packet_count.load()},
      {"received_byte_count", state.received_byte_count.load()},
      {"round_trip_seconds", describe_time(state.round_trip)},
      {"clock_offset_seconds", describe_time(state.clock_offset)}};
}

}  // namespace

void add_router_metrics(Metrics& metrics, const RouterStatus& status) {
  add_packet_metrics(metrics, status.data_plane);
  metrics.add_sample("zanmere_device_dropped_packets_total",
                     "Packets that the kernel dropped from the queues of TUN devices.",
                     status.device_drop_count);
  if (const auto stage = find_member_stage(status)) {
    metrics.add_sample(kStageMetric, "The lowest stage of the member's addresses.", 1,
                       {{"stage", std::string(to_string(*stage))}});
  }
  add_worker_metrics(metrics, status.data_plane.counters);
  metrics.add_sample("zanmere_routing_withdrawn", "Whether the router has withdrawn from routing.",
                     status.data_plane.is_withdrawn);
  add_peer_metrics(metrics, status.data_plane.peers);
  for (const AllianceAgentStatus& alliance : status.alliances) {
    add_agent_metrics(metrics, alliance, status.time);
  }
  metrics.add_sample("zanmere_state_cache_write_failed",
                     "Whether the last attempt to store a state on disk failed.",
                     status.has_cache_write_failed);
}

std::string format_status_json(const RouterStatus& status) {
  const DataPlaneStatus& data_plane = status.data_plane;
  const auto stage = find_member_stage(status);
  Json document{{"ready", data_plane.unready_reason.empty()},
                {"unready_reason", data_plane.unready_reason},
                {"stage", stage ? Json(to_string(*stage)) : Json()},
                {"passes_natively", data_plane.passes_natively},
                {"forwarded_count", data_plane.sum_counter(&ForwardingCounters::forwarded_count)},
                {"drop_counts", data_plane.drop_counts},
                {"would_drop_counts", sum_would_drop_counts(data_plane.counters)},
                {"socket_drop_count", data_plane.socket_drop_count},
                {"device_drop_count", status.device_drop_count},
                {"alliances", Json::array()},
                {"peers", Json::array()}};
  for (const AllianceAgentStatus& alliance : status.alliances) {
    document["alliances"].push_back(describe_alliance(alliance, status));
  }
  for (const Peer& peer : data_plane.peers) document["peers"].push_back(describe_peer(peer));
  // An error can quote a peer's text, which need not be UTF-8.
  return document.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::optional<std::string> format_own_prefixes(const RouterStatus& status) {
  const auto location =
      find_own_router(*find_by(status.alliances, &AllianceAgentStatus::side, Side::kUpper), status);
  if (!location) return std::nullopt;
  std::string text;
  for (const Prefix& prefix : location->participant->prefixes) text += to_string(prefix) + "\n";
  return text;
}

}  // namespace zanmere
