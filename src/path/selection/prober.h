#pragma once

#include "path/encoding/datagram_encoder.h"
#include "path/rate/congestion_detector.h"

namespace zanmere {

/// Probes the peers and paths that carry no data, and keeps each route's selection up to date. The
/// data itself shows the health of the other paths.
class Prober {
 public:
  /// All arguments must outlive the prober.
  Prober(const ForwarderConfig& config, NeighborTable& neighbors, DatagramEncoder& encoder,
         const CongestionDetector& congestion_detector)
      : config_(config),
        neighbors_(neighbors),
        encoder_(encoder),
        congestion_detector_(congestion_detector) {}

  /// Must precede each selection of a router. Requires `route.has_routers()`. Only a route with
  /// traffic is checked, so an idle one costs nothing.
  void check_route(const BatchContext& context, Route& route) {
    if (context.now.boot >= route.get_next_check_time()) [[unlikely]]
      update_route(context, route);
  }

  /// Follows a datagram that `neighbor` does not acknowledge, and that would reveal no failure.
  void probe_idle_neighbor(const BatchContext& context, Neighbor& neighbor) {
    if (context.now.boot >= neighbor.get_last_probe_time() + kRouteCheckInterval)
      probe_neighbor(context, neighbor);
  }
  /// Sends the channel's due path probes, MTU probes and tail probe. Returns when the next is due.
  BootTime probe_channel(const BatchContext& context, Channel& channel);

  /// Probes the channels that are down or, if none is, the first.
  void probe_neighbor(const BatchContext& context, Neighbor& neighbor);
  /// Keeps the round trips current that the acknowledgements to `sender` report.
  void probe_detour_candidates(const BatchContext& context, const Neighbor& sender);
  /// Probes some peers whatever the traffic, for readiness and status.
  void poll_peers(const BatchContext& context);
  /// Sends this router's nonce to the peers that have not been sent it. An idle peer would
  /// otherwise use that of the previous process, and delay its first packet by a timeout.
  void announce_nonce(const BatchContext& context);
  [[nodiscard]] BootTime get_next_poll_time() const noexcept { return next_poll_time_; }
  /// Must be called when a peer fails, so that it is soon known whether it is unreachable.
  void advance_poll_time(BootTime now) noexcept;
  void record_answer(const Neighbor& neighbor) noexcept {
    PollGroup& group = get_poll_group(neighbor);
    group.is_silent = group.is_searching = false;
  }

 private:
  /// The peers of one side, or the siblings.
  struct PollGroup {
    std::size_t next_peer_index = 0;
    /// No peer of the group has answered since the previous poll.
    bool is_silent = false;
    /// All members of the group are probed, until a peer answers or all are unreachable.
    bool is_searching = false;
    BootTime search_refill_time;
  };

  void update_route(const BatchContext& context, Route& route);
  /// Probes the sibling borders that may have to relay the packets of `route`, or offer a detour.
  void probe_siblings(const BatchContext& context, const Route& route, bool has_new_failure);
  void probe_paths(const BatchContext& context, Channel& channel, PathMask paths,
                   std::optional<std::uint16_t> size = std::nullopt);
  void poll_group(const BatchContext& context, PollGroup& group);
  /// Probes the peers that have failed or are unready.
  void poll_failed_peers(const BatchContext& context);
  /// Returns whether the limits on idle members admit a probe of `neighbor`, and counts it.
  bool admit_idle_probe(const BatchContext& context, const Neighbor& neighbor);
  [[nodiscard]] PollGroup& get_poll_group(const Neighbor& neighbor) noexcept {
    return poll_groups_[neighbor.get_peer().get_group_index()];
  }

  const ForwarderConfig& config_;
  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  const CongestionDetector& congestion_detector_;
  std::array<PollGroup, kPeerGroupCount> poll_groups_;
  BootTime next_poll_time_;
  /// The token bucket of `admit_idle_probe`, and the peer that has the next token.
  BootTime idle_probe_refill_time_;
  std::size_t next_failed_peer_index_ = 0;
  /// The serial number of the table, and the nonce, at the last call of `announce_nonce`.
  std::pair<std::uint64_t, ReceiverNonce> announced_version_;
};

}  // namespace zanmere
