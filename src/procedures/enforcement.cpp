#include "procedures/enforcement.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/error.h"
#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/prefix_editor.h"
#include "procedures/special_prefixes.h"

namespace zanmere {
namespace {

/// A /48 can also cover a smaller special range, such as that of the unspecified address.
bool is_forwarded(const Prefix& prefix) {
  const SpecialRange* range =
      find_special_range(make_prefix(prefix.address, get_bit_count(prefix.address.family)));
  return range == nullptr || range->is_anycast;
}

bool has_enforced_address(const AllianceState& state, const RangeSet& ranges) {
  return !((ranges & state.protected_ranges) - state.stages.unenforced).empty();
}

bool gains_enforced_address(const AllianceState& state, const Participant& member,
                            const PrefixUpdateView& update) {
  const RangeSet ranges(update.prefixes);
  switch (update.action) {
    case PrefixAction::kAdd:
      return !update.options.is_trial &&
             !(RangeSet(sort_prefixes(update.prefixes).subtract_elements(member.prefixes)) -
               get_held_ranges(member))
                  .empty();
    case PrefixAction::kInclude:
      return !((ranges & member.withheld) - compute_detached_target(state).unenforced).empty();
    case PrefixAction::kPrepareTransfer:
    case PrefixAction::kTransfer:
      return has_enforced_address(state, ranges);
    default:
      return false;
  }
}

}  // namespace

bool is_enforced_member(const AllianceState& state, const Participant& member) {
  return has_enforced_address(state, member.owned | member.pending | member.receivable);
}

std::vector<const Participant*> list_newly_enforced_members(const AllianceState& state,
                                                            const std::vector<Change>& changes) {
  std::vector<const Participant*> members;
  const auto is_candidate = [&](const Participant& member) {
    return member.kind == ParticipantKind::kMember && std::ranges::count(members, &member) == 0 &&
           !is_enforced_member(state, member);
  };
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    const Participant* member = state.find_participant(update.participant);
    if (member != nullptr && is_candidate(*member) &&
        gains_enforced_address(state, *member, update))
      members.push_back(member);
  }
  for (const Change& change : changes) {
    const auto* release = std::get_if<ReleasePrefix>(&change);
    if (release == nullptr) continue;
    const RangeSet released = state.orphaned & RangeSet(release->prefix);
    for (const Participant& member : state.participants) {
      if (has_enforced_address(state, released & RangeSet(member.prefixes)) && is_candidate(member))
        members.push_back(&member);
    }
  }
  return members;
}

std::string_view to_string(TrafficOutcome outcome) {
  constexpr std::array kNames{"keep", "refuse", "drop"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::vector<TrafficDecision> decide_traffic(const TrafficSurvey& survey,
                                            const AllianceState& state) {
  std::map<std::string, std::string> members_by_router;
  for (const Participant& member : state.participants) {
    if (member.kind != ParticipantKind::kMember) continue;
    for (const Router& router : member.routers)
      members_by_router[router.descriptor.name] = member.name;
  }
  // A member's packets may leave through one router, and the replies arrive at another.
  std::map<Prefix, TrafficDecision> decisions;
  for (const UnlistedTraffic& traffic : survey.traffic) {
    if (!is_forwarded(traffic.prefix)) continue;
    const std::string member =
        traffic.is_below_child ? "" : get_or_default(members_by_router, traffic.router);
    TrafficDecision& decision =
        decisions.try_emplace(traffic.prefix, TrafficDecision{.traffic = traffic, .member = member})
            .first->second;
    decision.traffic.is_source |= traffic.is_source;
    decision.traffic.is_destination |= traffic.is_destination;
    decision.traffic.is_protected |= traffic.is_protected;
    if (decision.member != member) decision.member.clear();
  }
  // A router with a full report has more prefixes, which would be cut off without a word.
  const bool can_keep = records_imports(state) && survey.traffic.size() < kMaxUnlistedPrefixCount;
  return transform_elements(decisions, [&](const auto& entry) {
    TrafficDecision decision = entry.second;
    const bool is_routed = decision.traffic.is_source && decision.traffic.is_destination;
    if (decision.traffic.is_protected) {
      if (!is_routed) decision.outcome = TrafficOutcome::kDrop;
    } else if (is_routed && can_keep && !decision.member.empty()) {
      decision.outcome = TrafficOutcome::kKeep;
    }
    return decision;
  });
}

std::vector<Change> prepare_enforcement(const std::vector<TrafficDecision>& decisions,
                                        std::string_view override_hint) {
  std::map<std::string, std::vector<Prefix>> kept_prefixes;
  std::vector<Prefix> refused_prefixes;
  std::set<std::string> routers;
  for (const auto& [traffic, outcome, member] : decisions) {
    if (outcome == TrafficOutcome::kKeep) kept_prefixes[member].push_back(traffic.prefix);
    if (outcome != TrafficOutcome::kRefuse) continue;
    refused_prefixes.push_back(traffic.prefix);
    routers.insert(traffic.router);
  }
  if (!refused_prefixes.empty()) {
    throw InputError(
        "enforcement would cut off addresses in {}, whose packets have passed router {} only "
        "because of the trial; register them, list them in customer_prefixes, or {}",
        describe_ranges(RangeSet(refused_prefixes), kMaxUnlistedPrefixCount),
        fmt::join(routers, ", "), override_hint);
  }
  return transform_elements(kept_prefixes, [](const auto& entry) -> Change {
    return UpdatePrefixes{entry.first, PrefixAction::kPassNatively, entry.second};
  });
}

}  // namespace zanmere
