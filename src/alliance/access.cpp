#include "alliance/access.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {
namespace {

bool is_own_change(const Participant& participant, const Change& change) {
  if (const auto* rotation = std::get_if<RotateSeed>(&change))
    return rotation->participant == participant.name;
  const auto* update = std::get_if<UpdateRouter>(&change);
  return update != nullptr && std::ranges::any_of(participant.routers, [&](const Router& router) {
           return router.descriptor.name == update->name;
         });
}

/// Requires that `is_own_change` holds for the router's participant.
bool affects_sibling(const RouterLocation& location, const Change& change) {
  const auto* update = std::get_if<UpdateRouter>(&change);
  return update != nullptr ? update->name != location.router->descriptor.name
                           : location.participant->routers.size() > 1;
}

/// A member whose routers have failed must not depend on another carrier to get its traffic back.
/// The change covers all of its addresses, so that it cannot fragment the federation's stages.
bool lowers_own_stage(const AllianceState& state, const Participant& member,
                      const ChangeRequest& request) {
  const auto* change =
      request.changes.size() == 1 ? std::get_if<SetStage>(&request.changes.front()) : nullptr;
  return state.active_version >= kRollingUpgradeVersion && change != nullptr &&
         member.kind == ParticipantKind::kMember && change->participant == member.name &&
         change->prefixes.empty() && change->stage == Stage::kAnnounced;
}

Actor authorize_participant(const std::string& actor, const Participant* participant,
                            const ChangeRequest& request) {
  if (participant == nullptr || !std::ranges::all_of(request.changes, [&](const Change& change) {
        return is_own_change(*participant, change);
      })) {
    throw InputError(
        "permission denied: {} may change only its own member's seed, keys and endpoints", actor);
  }
  // The audit log keeps every request for ever.
  if (request.changes.size() > 1) {
    throw InputError("permission denied: {} may make only one change per request", actor);
  }
  return {actor, participant->id};
}

}  // namespace

std::map<PublicKey, ClientRole> list_client_roles(const AllianceState& state) {
  std::map<PublicKey, ClientRole> roles;
  for (const Administrator& administrator : state.administrators) {
    roles.emplace(administrator.key, administrator.participant
                                         ? ClientRole::kParticipantAdministrator
                                         : ClientRole::kAdministrator);
  }
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers)
      roles.emplace(router.descriptor.signing_key, ClientRole::kRouter);
    for (const PublicKey& key : participant.replica_keys)
      roles.emplace(key, ClientRole::kChildReplica);
  }
  // A replica's witness follows the state as a router does.
  for (const ServerAddress& replica : state.replicas)
    roles.emplace(replica.key, ClientRole::kRouter);
  return roles;
}

std::size_t count_prefixes(const ChangeRequest& request) {
  std::size_t prefix_count = 0;
  const auto count_change = [&](const auto& change) {
    if constexpr (requires { change.prefixes; }) prefix_count += change.prefixes.size();
  };
  for (const Change& change : request.changes) std::visit(count_change, change);
  return prefix_count;
}

void validate_request(const ChangeRequest& request, ProtocolVersion active_version) {
  validate_name(request.idempotency_key, "idempotency key");
  check_limit(request.changes.size(), kMaxChangeCount, "changes in one request");
  check_limit(count_prefixes(request), get_max_request_prefix_count(active_version),
              "prefixes in one request");
}

Actor authorize_request(const AllianceState& state, const PublicKey& key,
                        const ChangeRequest& request, RouterScope router_scope) {
  validate_request(request, state.active_version);
  if (const Administrator* administrator = state.find_administrator(key)) {
    if (!administrator->participant) return {administrator->name};
    const Participant* participant = state.find_participant(*administrator->participant);
    if (participant != nullptr && lowers_own_stage(state, *participant, request))
      return {administrator->name, participant->id};
    return authorize_participant(administrator->name, participant, request);
  }
  if (const auto location = state.find_router(key)) {
    const std::string& name = location->router->descriptor.name;
    Actor actor = authorize_participant(name, location->participant, request);
    const auto is_allowed = [&](const Change& change) {
      return router_scope == RouterScope::kParticipant || !affects_sibling(*location, change);
    };
    if (std::ranges::all_of(request.changes, is_allowed)) return actor;
    throw InputError("permission denied: the key of router {} may change only that router", name);
  }
  throw InputError("permission denied: the key may not change alliance {}", state.name);
}

}  // namespace zanmere
