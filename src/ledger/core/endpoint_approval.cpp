#include "ledger/core/endpoint_approval.h"

#include "base/error.h"

namespace zanmere {
namespace {

bool is_alliance_administrator(const AllianceState& state, const PublicKey& key) {
  const Administrator* administrator = state.find_administrator(key);
  return administrator != nullptr && !administrator->participant;
}

/// Calls `visit` with each router of `state` that `changes` update, and with that update.
void visit_updated_routers(auto& state, const std::vector<Change>& changes, const auto& visit) {
  for (const Change& change : changes) {
    const auto* update = std::get_if<UpdateRouter>(&change);
    if (update == nullptr) continue;
    visit_routers(state, [&](auto& router) {
      if (router.descriptor.name == update->name) visit(router, *update);
    });
  }
}

std::vector<Endpoint> list_new_endpoints(const RouterDescriptor& router,
                                         const UpdateRouter& update) {
  std::vector<Endpoint> endpoints;
  if (update.outside && update.outside != router.outside) endpoints.push_back(*update.outside);
  if (update.control && update.control != router.control) endpoints.push_back(*update.control);
  return endpoints;
}

}  // namespace

void refuse_foreign_endpoints(const AllianceState& state, const PublicKey& actor_key,
                              const std::vector<Change>& changes) {
  if (is_alliance_administrator(state, actor_key)) return;
  visit_updated_routers(state, changes, [&](const Router& router, const UpdateRouter& update) {
    const Participant& participant = *state.find_router(router.descriptor.signing_key)->participant;
    for (const Endpoint& endpoint : list_new_endpoints(router.descriptor, update)) {
      // A child alliance's addresses belong to its members, and not to its borders.
      if (!state.protected_ranges.contains(endpoint.address) ||
          (participant.kind == ParticipantKind::kMember &&
           participant.owned.contains(endpoint.address)))
        continue;
      throw InputError(
          "permission denied: {} is a protected address of another network; only an administrator "
          "of alliance {} may move router {} to it",
          to_string(endpoint.address), state.name, update.name);
    }
  });
}

void record_endpoint_approvals(const AllianceState& previous, AllianceState& next,
                               const PublicKey& actor_key, const std::vector<Change>& changes) {
  if (previous.active_version < kProtocolVersion4) return;
  const bool is_approved = is_alliance_administrator(previous, actor_key);
  visit_updated_routers(next, changes, [&](Router& router, const UpdateRouter& update) {
    const RouterDescriptor& descriptor = router.descriptor;
    std::erase_if(router.unapproved_endpoints, [&](const Endpoint& endpoint) {
      return (endpoint != descriptor.outside && endpoint != descriptor.control) ||
             (is_approved && (endpoint == update.outside || endpoint == update.control));
    });
    const auto before = previous.find_router(descriptor.signing_key);
    if (is_approved || !before) return;
    for (const Endpoint& endpoint : list_new_endpoints(before->router->descriptor, update)) {
      if (router.is_approved(endpoint)) router.unapproved_endpoints.push_back(endpoint);
    }
  });
}

}  // namespace zanmere
