#pragma once

#include <cstdint>

// The one decision about the next step of a packet that has left the forwarder's fast path.

namespace zanmere {

/// Later resends wait for a backoff, and a border also tries its siblings with them.
constexpr unsigned kMaxPromptResendCount = 2;

enum class PathAction : std::uint8_t {
  kSend,             ///< To the selected router.
  kSendUnconfirmed,  ///< The same, although that router does not acknowledge.
  kEnqueue,          ///< In the backlog of the channel to that router.
  kDivert,           ///< To another router, or a sibling, at which its origin has no backlog.
  kDetour,           ///< Through the sibling that is nearer to the participant.
  kOffload,          ///< Through a sibling that may have a better link.
  kRelay,            ///< Along the ring of borders or, if that is broken, back to the previous hop.
  kReturn,           ///< Back to the previous hop.
  kAwaitResends,     ///< In the failover queue, behind the resends of its flow.
  kHold,             ///< In the route's wait queue, until there is a path.
  kDrop,             ///< As the excess of an overload.
};

enum class PacketKind : std::uint8_t {
  kNew,
  kLost,        ///< Its datagram has timed out.
  kLostReturn,  ///< The same, on its way back to the previous hop.
  kRewound,     ///< A router had acknowledged it before it failed.
  kReturned,    ///< Another border of the next participant has passed it back.
  kReleased,    ///< It leaves one of the route's queues.
  kRedirected,  ///< An earlier action has selected a router outside its route or its flow.
};

struct PacketState {
  PacketKind kind = PacketKind::kNew;
  unsigned resend_count = 0;
  bool was_relayed = false;
  /// It comes directly from another participant, and no router has resent or returned it.
  bool is_original = false;
  /// The actions that have turned out to be impossible for it, one bit for each.
  std::uint16_t failed_actions = 0;

  void record_failure(PathAction action) noexcept {
    failed_actions |= 1U << static_cast<unsigned>(action);
  }
  [[nodiscard]] constexpr bool may_try(PathAction action) const noexcept {
    return (failed_actions >> static_cast<unsigned>(action) & 1) == 0;
  }
};

/// What the channel's rate limit and backlog allow for one packet, from the best to the worst.
enum class ChannelLoad : std::uint8_t {
  kOpen,
  kBacklogged,  ///< The packet must wait for the limit.
  kExcess,      ///< Its origin has more than its part of a long backlog.
  kOverloaded,  ///< The same, and the backlog has not stopped growing.
};

/// The route of a packet and the router that its flow selects, as they concern that packet.
struct RouteStatus {
  /// The members below are as in `Route`.
  bool has_detour = false;
  bool has_heavy_loss = false;
  bool is_flow_in_failover = false;
  /// Earlier packets are leaving the wait queue.
  bool is_releasing = false;
  /// This router is a border with siblings, and loses much of its output, also to the router.
  bool is_own_link_congested = false;
  /// This border must not select the owner of the packet's destination itself.
  bool needs_sibling_decision = false;
  bool has_usable_channel = false;
  /// The router has only just fallen silent. If its acknowledgements alone are lost, it still
  /// receives everything.
  bool may_still_receive = false;
  /// The router is unready, and was selected only because a better one is down.
  bool is_last_resort = false;
  bool is_limited = false;
  ChannelLoad load = ChannelLoad::kOpen;
};

/// Returns the best action that has not failed. `kSend`, `kSendUnconfirmed`, `kHold` and `kDrop`
/// cannot fail.
[[nodiscard]] constexpr PathAction select_action(const RouteStatus& route,
                                                 const PacketState& packet) noexcept {
  using enum PathAction;
  const bool is_new = packet.kind == PacketKind::kNew;
  const bool is_lost = packet.kind == PacketKind::kLost || packet.kind == PacketKind::kLostReturn;
  const bool is_resend = is_lost || packet.kind == PacketKind::kRewound;
  const bool is_redirected = packet.kind == PacketKind::kRedirected;

  if (is_new && packet.is_original && route.has_detour && packet.may_try(kDetour)) return kDetour;
  // The siblings are behind the congested link too, but the previous hop may not be.
  if (packet.kind == PacketKind::kLost && route.is_own_link_congested &&
      packet.resend_count >= kMaxPromptResendCount && packet.may_try(kReturn)) {
    return kReturn;
  }
  // A relayed packet is offloaded again only after a timeout, so that it cannot loop.
  if (route.has_heavy_loss && (is_resend || (is_new && !packet.was_relayed)) &&
      packet.may_try(kOffload)) {
    return kOffload;
  }
  if (is_new && route.is_flow_in_failover && packet.may_try(kAwaitResends)) return kAwaitResends;
  if (is_new && route.is_releasing) return kHold;

  // A router or a path can pass probes and refuse packets, and a sibling may have a better one.
  const bool is_suspect = is_lost && !route.is_limited &&
                          (route.is_last_resort || (packet.resend_count > kMaxPromptResendCount &&
                                                    packet.resend_count % 2 == 1));
  const bool can_send = route.has_usable_channel && !route.needs_sibling_decision;
  if ((is_suspect || !can_send) && !is_redirected && packet.may_try(kRelay)) return kRelay;
  if (!can_send) {
    const bool is_first_attempt = is_new || packet.kind == PacketKind::kReturned;
    return is_first_attempt && route.may_still_receive && !route.needs_sibling_decision
               ? kSendUnconfirmed
               : kHold;
  }

  if (route.load == ChannelLoad::kOpen) return kSend;
  if (route.load >= ChannelLoad::kExcess && !is_redirected) {
    if (packet.may_try(kDivert)) return kDivert;
    if (route.is_own_link_congested && packet.may_try(kReturn)) return kReturn;
  }
  return route.load != ChannelLoad::kOverloaded && packet.may_try(kEnqueue) ? kEnqueue : kDrop;
}

}  // namespace zanmere
