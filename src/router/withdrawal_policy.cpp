#include "router/withdrawal_policy.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The time that a sibling gets to re-establish its routing sessions before a planned withdrawal.
constexpr Duration kSessionStartTime = 5s;
/// The time that the neighbours get to detect a withdrawal and to change their routes.
constexpr Duration kConvergenceTime = 3s;

}  // namespace

bool WithdrawalPolicy::update_state(const ForwardingSnapshot& snapshot, Faults faults,
                                    Instant now) {
  // A starting router assumes that its siblings are ready, so that a withdrawal spans a restart.
  // It cannot probe them before its ports are open, which takes DPDK seconds.
  if (!first_update_time_) first_update_time_ = now.boot;
  const bool is_starting = now.boot < *first_update_time_ + kRouterStartDelay;
  // A revoked router learns nothing more about its siblings, and needs no path to another lease.
  const bool is_replaced = faults.is_revoked && !snapshot.authorization.is_removed;
  const bool has_ready_sibling =
      std::ranges::any_of(snapshot.table->get_peers(), [&](const Peer& peer) {
        const Reachability reachability = peer.state->reachability;
        // A drained sibling returns to routing when this router starts to shut down.
        return peer.is_sibling() && (peer.is_in_service || snapshot.is_shutting_down) &&
               (reachability == Reachability::kReady ||
                (reachability == Reachability::kUnknown && is_starting));
      });
  if (!has_ready_sibling) unready_sibling_time_ = now.boot;

  has_failed_ = faults.has_hung_worker || is_replaced || !snapshot.can_forward(now);
  const bool is_planned = (snapshot.is_shutting_down || snapshot.table->is_drained()) &&
                          now.boot >= unready_sibling_time_ + kSessionStartTime;
  const bool is_withdrawn = is_replaced || (has_ready_sibling && (has_failed_ || is_planned));
  withdrawal_time_ =
      is_withdrawn ? std::optional(withdrawal_time_.value_or(now.boot)) : std::nullopt;

  if (snapshot.is_shutting_down && !shutdown_time_) shutdown_time_ = now.boot;
  if (std::ranges::any_of(snapshot.table->get_peers(), &Peer::is_sibling)) {
    // Without a ready sibling the router waits too, because its last probe can be out of date.
    const BootTime wait_start_time =
        has_ready_sibling ? now.boot : shutdown_time_.value_or(now.boot);
    exit_time_ = withdrawal_time_.value_or(wait_start_time) + kConvergenceTime;
  }
  return is_withdrawn;
}

}  // namespace zanmere
