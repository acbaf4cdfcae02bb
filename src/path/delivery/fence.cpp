#include "path/delivery/fence.h"

#include "path/selection/route.h"

namespace zanmere {
namespace {

/// The value of `SiblingReport::min_rtt` that release 0.2.0 takes for a fence.
constexpr std::uint16_t kFenceMarker = UINT16_MAX;

bool has_failed(const Neighbor& router) {
  return router.get_failure_time() || (router.get_worker_count() > 0 && !router.is_ready());
}

}  // namespace

bool may_need_fence(const ForwardingTable& table, const Neighbor& receiver) noexcept {
  const Route& route = receiver.get_route();
  return route.is_member() && route.get_routers().size() > 1 &&
         table.get_states().find(receiver.get_peer().side)->second->state.active_version ==
             kLifeCycleVersion;
}

SiblingReport make_fence_report(const Neighbor& receiver, unsigned acknowledgement_count) noexcept {
  // Routers that had fences for each other would each deliver the same packet.
  if (has_failed(receiver)) return {};
  const std::span routers = receiver.get_route().get_routers();
  for (std::size_t offset = 0; offset < routers.size(); ++offset) {
    const Neighbor& sibling = *routers[(acknowledgement_count + offset) % routers.size()];
    if (has_failed(sibling)) return {sibling.get_peer().get_key_prefix(), kFenceMarker};
  }
  return {};
}

}  // namespace zanmere
