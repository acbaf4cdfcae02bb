#include "simulation/command_checker.h"

#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"

namespace zanmere::simulation {
namespace {

std::array<RangeSet, 3> get_protection(const AllianceState& state, const RangeSet& scope) {
  return {state.protected_ranges & scope, state.stages.unenforced & scope,
          state.stages.untagged & scope};
}

std::string describe_protection(const std::array<RangeSet, 3>& protection) {
  return fmt::format("(protected {}; unenforced {}; untagged {})", describe_ranges(protection[0]),
                     describe_ranges(protection[1]), describe_ranges(protection[2]));
}

/// Returns the addresses that move between announced and on trial without a request.
RangeSet collect_suspended_ranges(const Federation& federation) {
  RangeSet ranges;
  for (const Alliance& alliance : federation.alliances)
    ranges = ranges | alliance.history.suspended_ranges;
  return ranges;
}

bool is_same_protection(const Federation& federation, std::array<RangeSet, 3> left,
                        std::array<RangeSet, 3> right) {
  const RangeSet suspended = collect_suspended_ranges(federation);
  for (RangeSet* untagged : {&left.back(), &right.back()}) *untagged = *untagged - suspended;
  return left == right;
}

std::map<std::string, std::array<RangeSet, 2>> get_rights(const AllianceState& state,
                                                          const RangeSet& scope) {
  std::map<std::string, std::array<RangeSet, 2>> rights;
  for (const Participant& participant : state.participants) {
    if (participant.sendable.overlaps(scope))
      rights[participant.name] = {participant.sendable & scope, participant.receivable & scope};
  }
  return rights;
}

RangeSet get_named_ranges(const AllianceState& state, const Change& change) {
  const auto get_prefixes = [&](const std::string& name) {
    const Participant* participant = state.find_participant(name);
    if (participant == nullptr) return RangeSet();
    return RangeSet(participant->prefixes) | RangeSet(participant->incoming_prefixes) |
           participant->shared;
  };
  if (const auto* addition = std::get_if<AddParticipant>(&change))
    return RangeSet(addition->prefixes);
  if (const auto* update = std::get_if<UpdatePrefixes>(&change)) return RangeSet(update->prefixes);
  if (const auto* release = std::get_if<ReleasePrefix>(&change)) return RangeSet(release->prefix);
  if (const auto* removal = std::get_if<RemoveParticipant>(&change))
    return get_prefixes(removal->name);
  if (const auto* departure = std::get_if<StartDeparture>(&change))
    return get_prefixes(departure->name);
  if (const auto* setting = std::get_if<SetStage>(&change))
    return setting->prefixes.empty() ? get_prefixes(setting->participant.value_or(""))
                                     : RangeSet(setting->prefixes);
  return {};
}

/// Returns the participant to which `change` gives addresses, or an empty string.
std::string get_assignee(const Change& change) {
  if (const auto* addition = std::get_if<AddParticipant>(&change)) return addition->name;
  const auto* update = std::get_if<UpdatePrefixes>(&change);
  return update != nullptr && update->action == PrefixAction::kAdd ? update->participant : "";
}

bool is_within(const Alliance* alliance, const Alliance* ancestor) {
  return alliance != nullptr && (alliance == ancestor || is_within(alliance->parent, ancestor));
}

}  // namespace

void CommandChecker::begin_request(const std::string& key, const Alliance& alliance,
                                   const Change& change) {
  check_finality();
  const RangeSet ranges = get_named_ranges(alliance.get_state(), change);
  RangeSet exclusive_ranges = ranges;
  for (auto& [other_key, other] : open_requests_) {
    exclusive_ranges = exclusive_ranges - other.ranges;
    other.exclusive_ranges = other.exclusive_ranges - ranges;
  }
  final_ranges_ = final_ranges_ - ranges;
  final_protection_ = get_protection(get_root(), final_ranges_);
  open_requests_[key] = {&alliance, change, ranges, exclusive_ranges};
}

void CommandChecker::end_request(const std::string& key, ChangeStatus status) {
  check_finality();
  Request request = std::move(open_requests_.extract(key).mapped());
  // P4 defines when a removal is in force, and `Traffic` checks that.
  if (status != ChangeStatus::kComplete || !request.alliance->is_federated() ||
      std::holds_alternative<RemoveParticipant>(request.change)) {
    return;
  }
  const AllianceState& state = request.alliance->get_state();
  if (const Participant* assignee = state.find_participant(get_assignee(request.change)))
    request.exclusive_ranges = find_claim(state, assignee->id, request.exclusive_ranges);
  if (request.exclusive_ranges.empty()) return;

  federation_.scheduler.count_event("commands checked");
  const auto expected = get_protection(get_root(), request.exclusive_ranges);
  for (const auto& [router, side] : list_leased_sides()) {
    require_that(
        is_same_protection(federation_, get_protection(side->get_state(), request.exclusive_ranges),
                           expected),
        "{} is complete before it is in force at {}", key, router->name);
  }
  check_effect(key, request);
  final_ranges_ = final_ranges_ | request.exclusive_ranges;
  final_protection_ = get_protection(get_root(), final_ranges_);
}

void CommandChecker::check_finality() const {
  const auto protection = get_protection(get_root(), final_ranges_);
  if (is_same_protection(federation_, protection, final_protection_)) return;
  require_that(false,
               "by revision {} of the root, the protection of completed requests' addresses has "
               "changed from {} to {}",
               get_root().version.revision, describe_protection(final_protection_),
               describe_protection(protection));
}

void CommandChecker::check_effect(const std::string& key, const Request& request) const {
  const AllianceState& state = request.alliance->get_state();
  const auto select_owned = [&](const std::string& name) {
    const Participant* participant = state.find_participant(name);
    return participant != nullptr ? participant->owned & request.exclusive_ranges : RangeSet();
  };
  const StageMap& stages = get_root().stages;
  RangeSet missed;
  if (const auto* setting = std::get_if<SetStage>(&request.change)) {
    const RangeSet owned = select_owned(setting->participant.value_or(""));
    missed = setting->stage == Stage::kEnforced
                 ? owned & stages.unenforced
                 : owned - (setting->stage == Stage::kTrial ? stages.unenforced : stages.untagged);
  } else if (const auto* addition = std::get_if<AddParticipant>(&request.change)) {
    missed = select_owned(addition->name) &
             (addition->options.is_trial ? stages.untagged - collect_suspended_ranges(federation_)
                                         : stages.unenforced);
  } else if (const auto* update = std::get_if<UpdatePrefixes>(&request.change)) {
    // A concurrent removal undoes the right, although it could not name the addresses.
    if (update->action >= PrefixAction::kShare &&
        state.find_participant(update->participant) != nullptr)
      check_rights(key, request);
  }
  require_that(missed.empty(), "{} is complete without an effect on {}", key,
               describe_ranges(missed));
}

void CommandChecker::check_rights(const std::string& key, const Request& request) const {
  const RangeSet& scope = request.exclusive_ranges;
  for (const auto& [router, side] : list_leased_sides()) {
    require_that(
        get_rights(side->get_state(), scope) == get_rights(side->alliance->get_state(), scope),
        "{} is complete before its senders are in force at {}", key, router->name);
  }
  for (const Alliance& alliance : federation_.alliances) {
    if (!is_within(alliance.parent, request.alliance) || !alliance.is_federated()) continue;
    const AllianceState parent = restrict_state(alliance.parent->get_state(), scope);
    const Delegation expected =
        derive_delegation(parent, *parent.find_participant(alliance.descriptor.name));
    const Delegation actual =
        restrict_state(alliance.get_state(), scope).delegation.value_or(Delegation{});
    require_that(
        actual.sendable == expected.sendable && actual.edge_sendable == expected.edge_sendable,
        "{} is complete before its senders are known in {}", key, alliance.descriptor.name);
  }
}

std::vector<std::pair<const RouterHost*, const RouterSide*>> CommandChecker::list_leased_sides()
    const {
  std::vector<std::pair<const RouterHost*, const RouterSide*>> sides;
  for (const RouterHost& router : federation_.routers) {
    if (!router.has_lease() || !router.is_registered()) continue;
    for (const RouterSide& side : router.get_sides()) sides.emplace_back(&router, &side);
  }
  return sides;
}

}  // namespace zanmere::simulation
