#include "ledger/core/editor.h"

#include <algorithm>

#include "alliance/release.h"
#include "alliance/state_limits.h"
#include "base/error.h"
#include "base/search.h"
#include "lease/witnesses.h"
#include "ledger/addresses/additions.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/departures.h"
#include "ledger/addresses/passing_routers.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/departed_keys.h"
#include "ledger/core/migration.h"
#include "ledger/core/seed_lifecycle.h"

namespace zanmere {
namespace {

/// Makes one change of each type to the next revision.
class Editor {
 public:
  Editor(const Ledger& ledger, const ChangeContext& context, AllianceState& state)
      : ledger_(ledger), context_(context), state_(state) {}

  void operator()(const AddParticipant& change) {
    validate_name(change.name);
    check_limit(state_.participants.size(), kMaxParticipantCount, "participants");
    if (state_.find_participant(change.name) != nullptr) {
      throw InputError("member {} already exists in alliance {}", change.name, state_.name);
    }
    for (const Removal& removal : ledger_.removals) {
      if (removal.participant.name == change.name) {
        throw InputError("the removal of member {} is not yet confirmed", change.name);
      }
    }
    const bool is_member = change.replica_keys.empty();
    if (!is_member && change.replica_keys.size() != kReplicaCount) {
      throw InputError("alliance {} must have {} replicas", change.name, kReplicaCount);
    }
    state_.participants.push_back(
        {.id = ParticipantId{++state_.last_identifier},
         .name = change.name,
         .kind = is_member ? ParticipantKind::kMember : ParticipantKind::kAlliance,
         .replica_keys = change.replica_keys});
    for (const RouterDescriptor& router : change.routers) {
      refuse_departed_router(router);
      add_router(state_.participants.back(), router);
    }
    add_prefixes(ledger_.state, state_, state_.participants.back(), change.prefixes);
    mark_unattached_child(ledger_, state_, state_.participants.back());
  }

  void operator()(const RemoveParticipant& change) {
    const Participant& member = get_member(change.name);
    if (change.has_left || member.has_left()) {
      validate_departure(state_, member);
      for (const Router& router : member.routers)
        record_departed_key(router.descriptor.signing_key);
      // The registry also tells the member's revoked routers of the departure.
      for (const RevokedKey& revoked : ledger_.revoked_keys) {
        if (revoked.participant == member.id) record_departed_key(revoked.key);
      }
    } else {
      record_removed_participant(state_, member);
    }
    const ParticipantId id = member.id;
    std::erase_if(state_.participants, [&](const auto& entry) { return entry.id == id; });
    std::erase_if(state_.administrators,
                  [&](const auto& entry) { return entry.participant == change.name; });
  }

  void operator()(const StartDeparture& change) {
    start_departure(state_, get_member(change.name));
  }

  void operator()(const UpdatePrefixes& change) {
    update_prefixes(ledger_.state, state_, get_member(change.participant), change);
  }

  void operator()(const ReleasePrefix& change) { release_prefix(state_, change.prefix); }

  void operator()(const SetStage& change) {
    set_stage(state_, change.participant ? &get_member(*change.participant) : nullptr, change);
  }

  void operator()(const RotateSeed& change) {
    if (change.participant) return rotate_seed(get_participant(*change.participant));
    for (Participant& participant : state_.participants) rotate_seed(participant);
  }

  void operator()(const AddRouter& change) {
    refuse_departed_router(change.router);
    add_router(get_participant(change.participant), change.router);
  }

  void operator()(const RevokeRouter& change) {
    if (change.forgets_router) {
      if (forget_passing_router(state_, change.name)) return;
      throw InputError(
          "no revoked router {0} is known to set pass_until_enrolled, and no router or alliance "
          "{0} blocks lost addresses",
          change.name);
    }
    const auto [participant, router] = get_router(change.name);
    record_revoked_router(state_, *participant, *router);
    participant->routers.erase(participant->routers.begin() +
                               (router - participant->routers.data()));
  }

  void operator()(const UpdateRouter& change) {
    const auto [participant, router] = get_router(change.name);
    if (change.outside) router->descriptor.outside = *change.outside;
    if (change.control) router->descriptor.control = change.control;
    if (change.exchange_key) {
      router->descriptor.exchange_key = *change.exchange_key;
      add_seed(*router, state_.version.revision, context_.entropy);
    }
    if (change.is_drained) {
      router->is_drained = *change.is_drained;
      if (router->is_drained) validate_drain(*participant, *router);
    }
  }

  void operator()(const DeclareWitness& change) {
    // A witness of an unconfirmed revision may already have left the state.
    const bool is_listed = std::ranges::any_of(ledger_.witness_sets, [&](const WitnessSet& set) {
      return ledger_.confirmed_revision < ledger_.state.version.revision &&
             find_by(set.witnesses, &Witness::name, change.name) != nullptr;
    });
    Router* router = find_router(change.name).second;
    const bool is_server = std::ranges::count(state_.list_server_candidates(), router) > 0 ||
                           (router != nullptr && state_.is_unstarted(*router));
    // A replica's declaration ends with its witness set, so nothing is left to undo.
    const bool restores_replica = !change.is_switched_off &&
                                  state_.active_version >= kProtocolVersion4 &&
                                  has_replica_witness_name(state_, change.name);
    if (!is_listed && !is_server && !restores_replica &&
        (router == nullptr || !router->is_switched_off)) {
      throw InputError("{} is not a witness for which alliance {} waits", quote_text(change.name),
                       state_.name);
    }
    if (router != nullptr) router->is_switched_off = change.is_switched_off;
  }

  void operator()(const AddAdministrator& change) {
    const Administrator& administrator = change.administrator;
    validate_name(administrator.name);
    if (find_by(state_.administrators, &Administrator::name, administrator.name) != nullptr) {
      throw InputError("administrator {} already exists", administrator.name);
    }
    if (administrator.participant) get_member(*administrator.participant);
    state_.administrators.push_back(administrator);
  }

  void operator()(const RevokeAdministrator& change) {
    if (std::erase_if(state_.administrators,
                      [&](const auto& entry) { return entry.name == change.name; }) == 0) {
      throw InputError("alliance {} has no administrator {}", state_.name, quote_text(change.name));
    }
  }

  void operator()(const ReplaceReplica& change) {
    if (change.slot >= kReplicaCount) {
      throw InputError("slot {} must be less than {}", change.slot, kReplicaCount);
    }
    if (state_.replicas != ledger_.state.replicas)
      throw InputError("replace one replica at a time");
    state_.replicas[change.slot] = change.address;
  }

  void operator()(const SetRecoveryKey& change) { state_.recovery_key = change.key; }

  void operator()(const ActivateVersion& change) {
    if (change.version < state_.active_version) {
      throw InputError("version {} is below the active version {} of alliance {}", change.version,
                       state_.active_version, state_.name);
    }
    if (change.version > get_own_release().supported_version)
      throw UnsupportedVersionError(describe_unsupported_version(change.version));
    if (change.version > state_.active_version && change.version >= kSettledActivationVersion)
      state_.unsettled_activation = {state_.version.revision, state_.get_settled_version()};
    state_.active_version = change.version;
    restore_self_relaxations(state_, context_.self_relaxations);
    for (Participant& child : state_.participants) mark_unattached_child(ledger_, state_, child);
    for (const RevokedKey& revoked : ledger_.revoked_keys) {
      if (revoked.has_left) record_departed_key(revoked.key);
    }
  }

  void operator()(const AttachParent& change) {
    if (change.parent.id == state_.id ||
        state_.find_child(change.parent.replicas[0].key) != nullptr) {
      throw InputError("alliance {} cannot be attached to itself or to its child", state_.name);
    }
    if (state_.parent && state_.parent->id != change.parent.id) {
      throw InputError("alliance {} is attached to {}; detach it first", state_.name,
                       state_.parent->name);
    }
    // Grants update the descriptor, so the file may name replicas that have been replaced.
    if (state_.active_version >= kProtocolVersion4 && state_.parent &&
        change.parent.version < state_.parent->version)
      return;
    state_.parent = change.parent;
  }

  void operator()(const DetachParent& change) {
    if (!state_.parent) throw InputError("alliance {} has no parent", state_.name);
    if (context_.parent_status == ParentStatus::kListed) {
      throw InputError(
          "alliance {} still lists {}, whose members would accept spoofed sources from the rest of "
          "the federation; run `member remove` there first",
          state_.parent->name, state_.name);
    }
    if (context_.parent_status == ParentStatus::kUnreachable && !change.is_forced) {
      throw InputError(
          "alliance {} does not answer, and may still list {}; if it is gone for good, add --force",
          state_.parent->name, state_.name);
    }
    state_.target_stages = state_.active_version >= kProtocolVersion4
                               ? compute_detached_target(state_)
                               : state_.stages;
    state_.parent.reset();
    state_.delegation.reset();
  }

  void operator()(const UpdateChild& change) {
    Participant& child = get_member(change.name);
    if (child.kind != ParticipantKind::kAlliance) {
      throw InputError("member {} is not an alliance", child.name);
    }
    child.replica_keys.assign(change.replica_keys.begin(), change.replica_keys.end());
  }

 private:
  Participant& get_participant(const std::string& name) {
    Participant* participant = find_by(state_.participants, &Participant::name, name);
    if (participant == nullptr)
      throw InputError("alliance {} has no member {}", state_.name, quote_text(name));
    return *participant;
  }

  /// Returns a participant other than the edge.
  Participant& get_member(const std::string& name) {
    validate_name(name);
    return get_participant(name);
  }

  std::pair<Participant*, Router*> find_router(const std::string& name) {
    for (Participant& participant : state_.participants) {
      for (Router& router : participant.routers) {
        if (router.descriptor.name == name) return {&participant, &router};
      }
    }
    return {};
  }

  std::pair<Participant*, Router*> get_router(const std::string& name) {
    const auto location = find_router(name);
    if (location.second == nullptr)
      throw InputError("alliance {} has no router {}", state_.name, quote_text(name));
    return location;
  }

  void add_router(Participant& participant, const RouterDescriptor& descriptor) {
    validate_name(descriptor.name);
    participant.routers.push_back({RouterId{++state_.last_identifier}, descriptor});
    add_seed(participant.routers.back(), state_.version.revision, context_.entropy);
    restore_passing_router(state_, participant.routers.back());
  }

  void rotate_seed(Participant& participant) {
    ++participant.seed_generation;
    for (Router& router : participant.routers)
      add_seed(router, state_.version.revision, context_.entropy);
  }

  void record_departed_key(const PublicKey& key) {
    std::vector<std::uint64_t>& keys = state_.departed_keys;
    const auto [first, last] = std::equal_range(keys.begin(), keys.end(), truncate_key(key));
    if (state_.active_version >= kRollingUpgradeVersion && first == last)
      keys.insert(first, truncate_key(key));
  }

  /// With its stored departure, such a router passes spoofed packets until it has a lease.
  void refuse_departed_router(const RouterDescriptor& router) const {
    const RevokedKey* revoked = find_by(ledger_.revoked_keys, &RevokedKey::key, router.signing_key);
    if ((revoked == nullptr || !revoked->has_left) && !has_departed(state_, router.signing_key))
      return;
    throw InputError(
        "router {} has left, and may still pass traffic natively; give it a new identity",
        router.name);
  }

  void validate_drain(const Participant& participant, const Router& router) const {
    const auto is_in_service = [&](const Router* candidate) {
      return !candidate->is_drained && !candidate->is_switched_off &&
             std::ranges::count(context_.absent_witnesses, candidate->id) == 0;
    };
    if (std::ranges::none_of(participant.routers,
                             [&](const Router& sibling) { return is_in_service(&sibling); })) {
      throw InputError("router {} has no sibling in service to take its traffic",
                       router.descriptor.name);
    }
    const auto witnesses = list_witness_servers(state_);
    const std::size_t remaining_count = std::ranges::count_if(witnesses, is_in_service);
    if (std::ranges::count(witnesses, &router) > 0 && 2 * remaining_count <= witnesses.size()) {
      throw InputError(
          "draining router {} would leave {} of {} witnesses in service, too few to renew leases "
          "during a registry outage",
          router.descriptor.name, remaining_count, witnesses.size());
    }
  }

  const Ledger& ledger_;
  const ChangeContext& context_;
  AllianceState& state_;
};

}  // namespace

AllianceState begin_revision(const AllianceState& state) {
  AllianceState next = state;
  ++next.version.revision;
  return next;
}

AllianceState edit_state(const Ledger& ledger, const std::vector<Change>& changes,
                         const ChangeContext& context) {
  if (changes.empty()) throw InputError("the request has no change");
  for (const Change& change : changes) {
    if (changes.size() > 1 && std::holds_alternative<ActivateVersion>(change))
      throw InputError("the activation of a version must be the only change of its request");
  }
  AllianceState next = begin_revision(ledger.state);
  Editor editor(ledger, context, next);
  for (const Change& change : changes) std::visit(editor, change);
  check_imported_exclusions(next, changes);
  remove_uncovered_exclusions(ledger.state, next);
  validate_state(next);
  apply_additions(ledger.state, next, changes, context);
  validate_requested_stages(ledger.state, next);
  if (context.checks_name_case) validate_new_names(ledger.state, next);
  return next;
}

}  // namespace zanmere
