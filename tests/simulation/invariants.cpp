#include "simulation/invariants.h"

#include "base/search.h"
#include "ledger/addresses/ownership.h"

namespace zanmere::simulation {
namespace {

/// P1 protects the networks of members, to which a revoked router can deliver until its lease ends.
bool serves_member(const RouterHost& router) {
  const auto& sides = router.get_sides();
  return sides.back().alliance->is_federated() &&
         sides.front().alliance->get_state().find_participant(router.participant) != nullptr;
}

void check_lease(const RouterHost& router, const RouterSide& side) {
  const Revision revision = side.get_state().version.revision;
  const auto confirmation_time = side.alliance->history.get_confirmation_time(revision + 1);
  require_that(
      !confirmation_time || router.get_lease_end_time() <= *confirmation_time + kLeaseDuration,
      "P4: {} has renewed revision {} of {} after the confirmation of a later one", router.name,
      revision, side.get_state().name);
}

/// No address is more than one stage further at one router than at the other, unless no member owns
/// it.
void check_stages(const RouterHost& router, const AllianceState& state,
                  const RouterHost& other_router, const AllianceState& other_state) {
  const RangeSet tagged = other_state.protected_ranges - other_state.stages.untagged;
  for (const Participant& member : state.participants) {
    if (member.kind != ParticipantKind::kMember) continue;
    require_that((member.owned - state.stages.unenforced - tagged).empty() &&
                     (member.owned - state.stages.untagged - other_state.protected_ranges).empty(),
                 "P1: at {}, {} owns addresses that revision {} of {} at {} does not protect",
                 router.name, member.name, other_state.version.revision, other_state.name,
                 other_router.name);
  }
}

/// Returns the addresses that `member` and `other` both receive in `state`, if `other_state` has
/// removed `member` since. That ends their transfer, but reaches a router only within a lease.
RangeSet find_interrupted_transfer(const AllianceState& state, const Participant& member,
                                   const AllianceState& other_state, const Participant& other) {
  const Participant* earlier_other = state.find_participant(other.id);
  if (state.id != other_state.id || state.version >= other_state.version ||
      earlier_other == nullptr || other_state.find_participant(member.id) != nullptr) {
    return {};
  }
  return member.receivable & earlier_other->receivable;
}

/// What a member owns at one router, no other member owns at the other, except in a transfer.
void check_ownership(const RouterHost& router, const AllianceState& state,
                     const RouterHost& other_router, const AllianceState& other_state) {
  for (const Participant& member : state.participants) {
    if (member.kind != ParticipantKind::kMember) continue;
    for (const Participant& other : other_state.participants) {
      if (other.kind != ParticipantKind::kMember || other.name == member.name) continue;
      const RangeSet conflict =
          (other.owned & member.owned) - (other.receivable & member.receivable);
      if (conflict.empty()) continue;
      require_that((conflict - find_interrupted_transfer(state, member, other_state, other) -
                    find_interrupted_transfer(other_state, other, state, member))
                       .empty(),
                   "P1: an address belongs to {} at {} and to {} at {}", member.name, router.name,
                   other.name, other_router.name);
    }
  }
}

/// A seed becomes active, and so is used for sending, only when every leased router has it.
void check_seeds(const RouterHost& router, const AllianceState& state,
                 const RouterHost& other_router, const AllianceState& other_state) {
  if (state.id != other_state.id || state.version <= other_state.version) return;
  const auto location = state.find_router(router.key.public_key);
  if (!location || !location->router->is_settled()) return;
  const auto peer = state.find_router(other_router.key.public_key);
  if (!peer) return;
  // A recovery has lost the unconfirmed addition of that router, and its repetition is not settled.
  const auto own = other_state.find_router(other_router.key.public_key);
  if (state.version.incarnation != other_state.version.incarnation && !peer->router->is_settled() &&
      own && !own->router->is_settled())
    return;
  const auto other_location = other_state.find_router(router.key.public_key);
  require_that(other_location && find_by(other_location->router->seeds, &Seed::salt,
                                         location->router->get_sending_seed().salt) != nullptr,
               "P2: {} sends with a seed that {} does not have yet", router.name,
               other_router.name);
}

void check_registry_convergence(const Alliance& alliance) {
  const AllianceState& state = alliance.get_state();
  require_that(alliance.administrator.is_idle(), "a request to {} is not complete", state.name);
  require_that(state.quarantines.empty(), "a quarantine of {} has not ended", state.name);
  require_that(state.transitions.empty(), "a transition of {} has not ended", state.name);
  const Alliance* root = &alliance;
  while (root->parent != nullptr) root = root->parent;
  for (const UnfinishedRequest& request : state.unfinished_requests) {
    require_that(request.unsettled.empty() &&
                     (request.unprotected - collect_exclusions(root->get_state())).empty(),
                 "revision {} of {} does not come into force", request.revision, state.name);
  }
  for (const ReplicaHost* host : alliance.replicas) {
    const std::string reason = host->get_replica().get_status().unready_reason;
    require_that(reason.empty(), "{} is not ready: {}", host->name, reason);
    require_that(host->get_replica().get_ledger().settled_revision == state.version.revision,
                 "revision {} is not settled at {}", state.version.revision, host->name);
  }
  if (alliance.parent == nullptr) return;
  const AllianceState& parent = alliance.parent->get_state();
  require_that(
      state.protected_ranges == parent.protected_ranges && state.stages == parent.stages &&
          state.delegation == derive_delegation(parent, *parent.find_participant(state.name)),
      "{} lacks the newest grant of {}", state.name, parent.name);
}

void check_router_convergence(const RouterHost& router) {
  require_that(router.has_lease(), "{} has no lease", router.name);
  for (const RouterSide& side : router.get_sides()) {
    const AllianceState& state = side.alliance->get_state();
    require_that(side.get_state().version == state.version, "{} lacks the newest state of {}",
                 router.name, state.name);
    const Router& entry = *state.find_router(router.key.public_key)->router;
    require_that(entry.is_settled() && entry.seeds.size() == 1, "a seed change of {} has not ended",
                 router.name);
  }
}

}  // namespace

void check_router(const Federation& federation, const RouterHost& router) {
  if (!router.has_lease()) return;
  for (const RouterSide& side : router.get_sides()) {
    check_lease(router, side);
    for (const RouterHost& other : federation.routers) {
      if (!other.has_lease() || !serves_member(router) || !serves_member(other)) continue;
      for (const RouterSide& other_side : other.get_sides()) {
        for (const auto check_pair : {check_stages, check_ownership, check_seeds}) {
          check_pair(router, side.get_state(), other, other_side.get_state());
          check_pair(other, other_side.get_state(), router, side.get_state());
        }
      }
    }
  }
}

bool is_further_sender(const Federation& federation, std::string_view member,
                       const Address& source) {
  return std::ranges::any_of(federation.routers, [&](const RouterHost& router) {
    return router.has_lease() &&
           std::ranges::any_of(router.get_sides(), [&](const RouterSide& side) {
             const Participant* sender = side.get_state().find_participant(member);
             return sender != nullptr && sender->sendable.contains(source);
           });
  });
}

void check_convergence(const Federation& federation) {
  for (const Alliance& alliance : federation.alliances) {
    require_that(!alliance.is_attaching || alliance.is_removed || !alliance.parent->is_federated(),
                 "{} is not attached", alliance.descriptor.name);
    if (alliance.is_federated()) check_registry_convergence(alliance);
  }
  for (const RouterHost& router : federation.routers) {
    if (router.is_registered()) check_router_convergence(router);
  }
}

void check_registry_leases(const Federation& federation) {
  for (const RouterHost& router : federation.routers) {
    if (!router.is_registered()) continue;
    for (const AllianceAgentStatus& status : router.get_status()) {
      require_that(status.lease_source == LeaseSource::kRegistry,
                   "the registry of {} does not renew the lease of {}", status.alliance_name,
                   router.name);
    }
  }
}

}  // namespace zanmere::simulation
