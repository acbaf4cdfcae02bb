#include "ledger/core/hosted_nodes.h"

#include <set>

namespace zanmere {

std::vector<Endpoint> list_hosted_nodes(const AllianceState& state,
                                        const Participant& participant) {
  if (participant.kind != ParticipantKind::kAlliance) return {};
  std::set<Endpoint> endpoints;
  const auto add_if_hosted = [&](const Endpoint& endpoint) {
    for (const RangeSet* addresses :
         {&participant.owned, &participant.pending, &participant.receivable}) {
      if (addresses->contains(endpoint.address)) endpoints.insert(endpoint);
    }
  };
  if (state.delegation) std::ranges::for_each(state.delegation->node_endpoints, add_if_hosted);
  for (const ServerAddress& replica : state.replicas) add_if_hosted(replica.endpoint);
  visit_routers(state, [&](const Router& router) {
    if (!router.descriptor.control) return;
    for (const Endpoint& endpoint : {*router.descriptor.control, router.descriptor.outside}) {
      if (router.is_approved(endpoint)) add_if_hosted(endpoint);
    }
  });
  return {endpoints.begin(), endpoints.end()};
}

}  // namespace zanmere
