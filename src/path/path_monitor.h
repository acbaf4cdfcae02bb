#pragma once

#include "path/datagram_encoder.h"

namespace zanmere {

/// Acknowledges what one worker receives, times out what it sends, and probes the paths that carry
/// no data. It keeps each route's selector up to date (docs/failover.md).
class PathMonitor {
 public:
  /// All arguments must outlive the monitor.
  PathMonitor(const ForwarderConfig& config, NeighborTable& neighbors, DatagramEncoder& encoder,
              ForwardingCounters& counters)
      : config_(config), neighbors_(neighbors), encoder_(encoder), counters_(counters) {}

  /// Follows each accepted datagram that needs an acknowledgement.
  void schedule_acknowledgement(Channel& channel, const TagHeader& header, BootTime now) {
    channel.neighbor.last_reception_time = now;
    if (++channel.unacknowledged_count >= kMaxUnacknowledgedCount || !header.carries_packets()) {
      set_acknowledgement_deadline(channel, now);
    } else if (channel.unacknowledged_count == 1) {
      const Duration delay = neighbors_.has_own_member_siblings ? kShortAcknowledgementDelay
                                                                : kMaxAcknowledgementDelay;
      // A delay costs a wake-up, which pays only if more datagrams or reverse data are likely.
      const bool expects_data = now < channel.last_data_time + delay;
      set_acknowledgement_deadline(
          channel, (expects_data ? now : channel.last_acknowledgement_time) + delay);
    }
  }
  /// Makes the next poll tell this router's readiness to every peer that has sent to it.
  void announce_readiness(BootTime now);

  void handle_acknowledgement(const BatchContext& context, Neighbor& neighbor, WallTime timestamp,
                              const StreamAcknowledgement& acknowledgement);

  /// Must precede each use of `route.selector`. Requires that the route has a router.
  void check_route(const BatchContext& context, Route& route) {
    if (context.now.boot >= route.next_check_time) [[unlikely]]
      update_route(context, route);
  }

  /// Adds the due acknowledgements and size probes to the encoder, and expires datagrams. Requires
  /// that all packets received so far have been sent on.
  void poll_channels(const BatchContext& context);
  /// Probes some peers whatever the traffic, for readiness and status.
  void poll_peers(const BatchContext& context);
  [[nodiscard]] BootTime get_next_poll_time() const noexcept { return next_poll_time_; }

 private:
  /// While a route has traffic, its routers that get none are probed at this interval.
  static constexpr Duration kDistantProbeInterval = std::chrono::seconds(1);
  /// This interval applies while a peer has just failed, or none answers.
  static constexpr Duration kFailurePollInterval = std::chrono::milliseconds(600);
  /// Renews a fence while it still covers the clock difference and a failover.
  static constexpr Duration kFencePollInterval = std::chrono::milliseconds(200);

  /// The peers of one side, or the siblings.
  struct PollGroup {
    std::size_t next_peer_index = 0;
    /// No peer of the group has answered since the previous poll.
    bool is_silent = false;
  };

  void set_acknowledgement_deadline(Channel& channel, BootTime deadline) {
    channel.acknowledgement_deadline = std::min(channel.acknowledgement_deadline, deadline);
    neighbors_.activate_channel(channel, deadline);
  }
  void update_route(const BatchContext& context, Route& route);
  void update_detour(const BatchContext& context, Route& route);
  /// Raises `NeighborTable::retention_times` to cover the packets that go to `neighbor`.
  void update_retention_times(const BatchContext& context, const Neighbor& neighbor);
  /// By default, probes the channels that are down or, if none is, the first.
  void probe_neighbor(const BatchContext& context, Neighbor& neighbor,
                      bool probes_all_workers = false);
  void probe_paths(const BatchContext& context, Channel& channel, PathMask paths,
                   std::optional<std::uint16_t> size = std::nullopt);
  /// Returns the channel's next deadline.
  BootTime poll_channel(const BatchContext& context, Channel& channel);
  /// Updates the channel's bit in `Neighbor::late_workers`, and returns when it must be set.
  BootTime check_lateness(const BatchContext& context, Channel& channel);
  /// Returns when the next datagram expires.
  BootTime expire_datagrams(Channel& channel, BootTime now);
  void poll_group(const BatchContext& context, PollGroup& group);
  [[nodiscard]] PollGroup& get_poll_group(const Neighbor& neighbor) noexcept {
    return poll_groups_[neighbor.peer->get_group_index()];
  }

  const ForwarderConfig& config_;
  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  ForwardingCounters& counters_;
  std::array<PollGroup, kPeerGroupCount> poll_groups_;
  BootTime next_poll_time_;
  /// No datagram expires before this time.
  BootTime grace_end_time_;
};

}  // namespace zanmere
