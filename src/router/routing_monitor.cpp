#include "router/routing_monitor.h"

#include "gateway/status_socket.h"
#include "platform/clock.h"
#include "platform/log.h"
#include "router/host_monitor.h"
#include "router/withdrawal_policy.h"

namespace zanmere {

bool can_withdraw(const DataPlaneConfig& config) {
  return uses_gateway_devices(config) || (config.member && !config.uses_sockets());
}

RoutingMonitor::RoutingMonitor(const DataPlaneConfig& config, DataPlane& data_plane) {
  if (!can_withdraw(config)) return;
  std::optional<gateway::StatusClient> watcher;
  if (uses_gateway_devices(config)) watcher.emplace();
  thread_ = std::jthread(
      [this, &data_plane, watcher = std::move(watcher)](const std::stop_token& stop_token) mutable {
        pthread_setname_np(pthread_self(), "routing-monitor");
        WithdrawalPolicy policy;
        for (bool was_withdrawn = false; !stop_token.stop_requested();
             was_withdrawn = data_plane.is_withdrawn()) {
          const Instant now = read_clocks();
          const WithdrawalPolicy::Faults faults{
              .has_hung_worker =
                  data_plane.probe_workers(now.boot) < now.boot - gateway::kHeartbeatTimeout,
              .is_revoked = is_revoked_};
          data_plane.update_withdrawal([&](const ForwardingSnapshot& snapshot) {
            return policy.update_state(snapshot, faults, now);
          });
          using enum gateway::RoutingRequest;
          const auto withdrawal = policy.has_failed() ? kWithdrawFailed : kWithdrawPlanned;
          if (watcher) watcher->send_heartbeat(data_plane.is_withdrawn() ? withdrawal : kAnnounce);
          if (data_plane.is_withdrawn() != was_withdrawn)
            log_info(was_withdrawn ? "returned to routing" : "withdrew from routing");
          may_exit_ = policy.may_exit(now.boot);
          std::this_thread::sleep_for(gateway::kHeartbeatInterval);
        }
      });
}

}  // namespace zanmere
