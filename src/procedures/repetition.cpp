#include "procedures/repetition.h"

#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

bool includes_all(const PrefixList& list, const PrefixList& prefixes) {
  return prefixes.subtract_elements(list).empty();
}

bool includes_all(const RangeSet& set, const RangeSet& ranges) { return (ranges - set).empty(); }

bool has_prefixes(const Participant& participant, const PrefixList& prefixes) {
  return includes_all(participant.prefixes.subtract_elements(participant.draining_prefixes),
                      prefixes);
}

/// The exchange key may differ, because `router rotate-key` leaves the public file as it is.
bool has_router(const Participant& participant, RouterDescriptor descriptor) {
  return std::ranges::any_of(participant.routers, [&](const Router& router) {
    descriptor.exchange_key = router.descriptor.exchange_key;
    return router.descriptor == descriptor;
  });
}

/// Says for each type of change whether the state has it.
class ChangeMatcher {
 public:
  explicit ChangeMatcher(const AllianceState& state) : state_(state) {}

  bool operator()(const AddParticipant& change) const {
    const Participant* participant = find_member(change.name);
    return participant != nullptr && participant->replica_keys == change.replica_keys &&
           has_prefixes(*participant, sort_prefixes(change.prefixes)) &&
           std::ranges::all_of(change.routers, [&](const RouterDescriptor& router) {
             return has_router(*participant, router);
           });
  }

  bool operator()(const RemoveParticipant& change) const { return is_absent(change.name); }
  bool operator()(const StartDeparture& change) const { return is_absent(change.name); }

  bool operator()(const UpdatePrefixes& change) const {
    const Participant* participant = find_member(change.participant);
    if (participant == nullptr || change.is_import) return false;
    const PrefixList prefixes = sort_prefixes(change.prefixes);
    const RangeSet ranges(prefixes);
    const bool is_member = participant->kind == ParticipantKind::kMember;
    const bool is_incoming = includes_all(participant->incoming_prefixes, prefixes);
    switch (change.action) {
      case PrefixAction::kAdd:
        // With `--trial`, the command also starts a member's trial again.
        return has_prefixes(*participant, prefixes) &&
               !includes_all(get_excluded_ranges(*participant), ranges) &&
               !(change.options.is_trial && is_member && has_stopped_trial(*participant, ranges));
      case PrefixAction::kRemove:
        // An address that another participant has suggests a wrong name, which must be refused.
        return ranges.select_overlapping(participant->prefixes).empty() &&
               ranges.select_overlapping(participant->incoming_prefixes).empty() &&
               ranges.select_overlapping(participant->native_prefixes).empty() &&
               !ranges.overlaps(find_held_ranges(state_, ranges));
      case PrefixAction::kExclude:
        return includes_all(RangeSet(participant->exclusions) - participant->imported_exclusions,
                            ranges);
      case PrefixAction::kInclude:
        return includes_all(participant->owned | participant->pending, ranges) &&
               !ranges.overlaps(get_excluded_ranges(*participant) | participant->withheld);
      case PrefixAction::kShare:
        return includes_all(participant->shared, ranges);
      case PrefixAction::kUnshare:
        return !ranges.overlaps(participant->shared | participant->sendable |
                                get_held_ranges(*participant));
      case PrefixAction::kPrepareTransfer:
      case PrefixAction::kTransfer:
        // For a member, the last step of a prepared transfer is still to be saved.
        if (is_incoming) {
          return (!is_member || change.action == PrefixAction::kPrepareTransfer) &&
                 includes_all(participant->receivable, ranges);
        }
        return has_prefixes(*participant, prefixes) &&
               includes_all(get_held_ranges(*participant), ranges);
      default:
        return false;
    }
  }

  bool operator()(const ReleasePrefix& change) const {
    const RangeSet ranges(change.prefix);
    const auto has_prefix_inside = [&](const Participant& participant) {
      return std::ranges::any_of(
          ranges.select_overlapping(participant.prefixes),
          [&](const Prefix& prefix) { return change.prefix.contains(prefix); });
    };
    return !ranges.overlaps(state_.orphaned) &&
           includes_all(find_held_ranges(state_, ranges), ranges & state_.protected_ranges) &&
           std::ranges::none_of(state_.participants, has_prefix_inside);
  }

  bool operator()(const SetStage& change) const {
    const Participant* participant =
        change.participant ? find_member(*change.participant) : nullptr;
    if (change.participant && participant == nullptr) return false;
    RangeSet ranges =
        participant != nullptr ? get_held_ranges(*participant)
        : state_.delegation
            ? state_.delegation->ranges | state_.delegation->withheld
            : state_.protected_ranges | merge_field(state_.participants, &Participant::withheld);
    const auto is_held = [&](const Prefix& prefix) { return ranges.overlaps(RangeSet(prefix)); };
    if (ranges.empty() || !std::ranges::all_of(change.prefixes, is_held)) return false;
    if (!change.prefixes.empty()) ranges = ranges & RangeSet(change.prefixes);
    // A request also overrides a change that is under way, and a member's own relaxation.
    if (ranges.overlaps(collect_unsettled_ranges(state_) |
                        merge_field(state_.participants, &Participant::self_relaxed)))
      return false;
    // Without the targets, an excluded address has no known stage.
    if (!knows_target_stages(state_) && !includes_all(state_.protected_ranges, ranges))
      return false;
    const StageMap target = compute_detached_target(state_);
    if (change.stage == Stage::kEnforced) return !ranges.overlaps(target.unenforced);
    return includes_all(change.stage == Stage::kTrial ? target.unenforced : target.untagged,
                        ranges) &&
           !ranges.overlaps(state_.awaited_trials);
  }

  /// Each rotation is meant to make new seeds.
  bool operator()(const RotateSeed& /*change*/) const { return false; }

  bool operator()(const AddRouter& change) const {
    const Participant* participant = state_.find_participant(change.participant);
    return participant != nullptr && has_router(*participant, change.router);
  }

  bool operator()(const RevokeRouter& change) const {
    return !change.forgets_router && find_router(change.name) == nullptr;
  }

  bool operator()(const UpdateRouter& change) const {
    const Router* router = find_router(change.name);
    if (router == nullptr || change.exchange_key) return false;
    // An administrator's update also approves the endpoint.
    const auto has_endpoint = [&](const std::optional<Endpoint>& expected,
                                  const std::optional<Endpoint>& actual) {
      return !expected || (expected == actual && router->is_approved(*expected));
    };
    return has_endpoint(change.outside, router->descriptor.outside) &&
           has_endpoint(change.control, router->descriptor.control) &&
           change.is_drained.value_or(router->is_drained) == router->is_drained;
  }

  bool operator()(const DeclareWitness& change) const {
    const Router* router = find_router(change.name);
    return router != nullptr && router->is_switched_off == change.is_switched_off;
  }

  bool operator()(const AddAdministrator& change) const {
    return std::ranges::count(state_.administrators, change.administrator) > 0;
  }

  bool operator()(const RevokeAdministrator& change) const {
    return find_by(state_.administrators, &Administrator::name, change.name) == nullptr;
  }

  bool operator()(const ReplaceReplica& change) const {
    return change.slot < kReplicaCount && state_.replicas[change.slot] == change.address;
  }

  bool operator()(const AttachParent& change) const {
    return state_.parent && state_.delegation && state_.parent->id == change.parent.id &&
           state_.parent->replicas == change.parent.replicas &&
           state_.parent->recovery_key == change.parent.recovery_key &&
           state_.parent->version.incarnation == change.parent.version.incarnation;
  }

  bool operator()(const DetachParent& /*change*/) const { return !state_.parent; }

  bool operator()(const UpdateChild& change) const {
    const Participant* child = find_member(change.name);
    return child != nullptr && std::ranges::equal(child->replica_keys, change.replica_keys);
  }

  bool operator()(const SetRecoveryKey& change) const { return state_.recovery_key == change.key; }

  bool operator()(const ActivateVersion& change) const {
    return state_.active_version == change.version;
  }

 private:
  /// Returns null also for the edge, and for a member that is leaving.
  [[nodiscard]] const Participant* find_member(const std::string& name) const {
    const Participant* participant = state_.find_participant(name);
    const bool is_member = participant != nullptr && participant->kind != ParticipantKind::kEdge &&
                           participant->departure_requests.empty() && !participant->has_left();
    return is_member ? participant : nullptr;
  }

  [[nodiscard]] bool is_absent(const std::string& name) const {
    return state_.find_participant(name) == nullptr;
  }

  [[nodiscard]] const Router* find_router(const std::string& name) const {
    const Router* match = nullptr;
    visit_routers(state_, [&](const Router& router) {
      if (router.descriptor.name == name) match = &router;
    });
    return match;
  }

  [[nodiscard]] bool has_stopped_trial(const Participant& member, const RangeSet& ranges) const {
    return ((ranges & compute_detached_target(state_).untagged) -
            collect_awaited_ranges(state_, member, AddressAction::kStartTrial))
        .overlaps(member.owned);
  }

  const AllianceState& state_;
};

/// What a change takes away.
struct RemovalTarget {
  /// The alternative of `Change`, and the `PrefixAction` if it has one.
  std::pair<std::size_t, PrefixAction> kind;
  std::string name;
  std::vector<Prefix> prefixes;
};

std::optional<RemovalTarget> find_removal_target(const Change& change) {
  using enum PrefixAction;
  const std::pair kind(change.index(), kRemove);
  if (const auto* removal = std::get_if<RemoveParticipant>(&change)) return {{kind, removal->name}};
  if (const auto* departure = std::get_if<StartDeparture>(&change))
    return {{kind, departure->name}};
  if (const auto* router = std::get_if<RevokeRouter>(&change)) return {{kind, router->name}};
  if (const auto* holder = std::get_if<RevokeAdministrator>(&change)) return {{kind, holder->name}};
  if (const auto* release = std::get_if<ReleasePrefix>(&change))
    return {{kind, "", {release->prefix}}};
  const auto* update = std::get_if<UpdatePrefixes>(&change);
  if (update == nullptr ||
      (update->action != kRemove && update->action != kInclude && update->action != kUnshare))
    return std::nullopt;
  return {{{change.index(), update->action}, update->participant, update->prefixes}};
}

}  // namespace

bool is_removal(const Change& change) { return find_removal_target(change).has_value(); }

bool repeats_removal(const Change& change, const Change& saved) {
  const auto target = find_removal_target(change);
  const auto saved_target = find_removal_target(saved);
  return target && saved_target && target->kind == saved_target->kind &&
         target->name == saved_target->name &&
         includes_all(sort_prefixes(saved_target->prefixes), sort_prefixes(target->prefixes));
}

std::optional<RangeSet> find_change_scope(const std::vector<Change>& changes) {
  std::vector<RangeSet> scopes;
  for (const PrefixUpdateView& update : list_prefix_updates(changes))
    scopes.emplace_back(update.prefixes);
  for (const Change& change : changes) {
    if (const auto* release = std::get_if<ReleasePrefix>(&change))
      scopes.emplace_back(release->prefix);
    if (const auto* stage = std::get_if<SetStage>(&change)) {
      if (stage->prefixes.empty()) return std::nullopt;
      scopes.emplace_back(stage->prefixes);
    }
  }
  return merge_sets(scopes);
}

bool has_changes(const AllianceState& state, const std::vector<Change>& changes) {
  // Before that version, a repetition has effects that only the audit log records, such as the
  // approval of an endpoint.
  if (state.active_version < kProtocolVersion4) return false;
  const ChangeMatcher matcher(state);
  return std::ranges::all_of(changes,
                             [&](const Change& change) { return std::visit(matcher, change); });
}

}  // namespace zanmere
