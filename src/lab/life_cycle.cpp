#include "lab/life_cycle.h"

#include <algorithm>

#include "base/error.h"
#include "base/search.h"
#include "config/prefix_file.h"
#include "lab/delegation.h"
#include "lab/topology.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/addresses/transitions.h"
#include "procedures/enforcement.h"

namespace zanmere {
namespace {

/// One alliance on the way from the root to a member, and its participant that leads there.
struct Level {
  std::string alliance;
  std::string participant;
};

/// Returns the levels of `member`, from the root down.
std::vector<Level> list_levels(const Lab& lab, const std::string& member) {
  const LabNode* node = find_by(lab.manifest.nodes, &LabNode::name, member);
  if (node == nullptr || node->kind != NodeKind::kMember)
    throw InputError("the lab has no member {}", quote_text(member));
  std::vector<Level> levels;
  for (const std::string& path : list_ancestor_paths(node->alliance)) {
    if (!levels.empty()) levels.back().participant = get_participant_name(path);
    levels.push_back({path, member});
  }
  return levels;
}

/// Returns the `levels` from the lowest one that also contains `other_alliance` downwards.
std::span<const Level> select_own_levels(std::span<const Level> levels,
                                         const std::string& other_alliance) {
  while (levels.size() > 1 && is_within_alliance(other_alliance, levels[1].alliance))
    levels = levels.subspan(1);
  return levels;
}

Participant read_participant(const Registries& registries, const Level& level,
                             const Prefix& prefix) {
  const AllianceState state = registries.read_state(level.alliance, RangeSet(prefix));
  if (const Participant* participant = state.find_participant(level.participant))
    return *participant;
  throw InputError("alliance {} has no participant {}", level.alliance, level.participant);
}

bool has_prefix(const PrefixList& prefixes, const Prefix& prefix) {
  return std::ranges::count(prefixes, prefix) > 0;
}

struct Registration {
  Level level;
  Prefix prefix;
};

/// Returns the longest member prefix that contains `prefix`.
Registration find_registration(const AllianceStates& states, const Prefix& prefix) {
  std::optional<Registration> best;
  for (const auto& [path, state] : states) {
    for (const Participant& member : state.participants) {
      if (member.kind != ParticipantKind::kMember) continue;
      for (const Prefix& candidate : member.prefixes) {
        if (candidate.contains(prefix) && (!best || candidate.length > best->prefix.length))
          best = {{path, member.name}, candidate};
      }
    }
  }
  if (!best) throw InputError("{} is not inside a member's prefix", to_string(prefix));
  return *best;
}

void submit_update(const Registries& registries, const Level& level, PrefixAction action,
                   std::vector<Prefix> prefixes, std::vector<Change> earlier_changes = {}) {
  earlier_changes.emplace_back(UpdatePrefixes{level.participant, action, std::move(prefixes)});
  registries.submit_changes(level.alliance, std::move(earlier_changes), ChangeOutcome::kComplete);
}

Path get_prefix_record_file(const Lab& lab, const std::string& member) {
  return lab.directory / "member_prefixes" / member;
}

/// Returns the prefixes that `member` has had according to the lab. A repeated leave needs them
/// after the registry has removed the member.
std::vector<Prefix> read_recorded_prefixes(const Lab& lab, const std::string& member) {
  std::vector<Prefix> prefixes = find_by(lab.manifest.nodes, &LabNode::name, member)->prefixes;
  if (const Path path = get_prefix_record_file(lab, member); exists(path)) {
    for (const RouteOrigin& origin : read_prefix_file(path).origins)
      prefixes.push_back(origin.prefix);
  }
  return sort_prefixes(std::move(prefixes)).to_vector();
}

void record_prefixes(const Lab& lab, const std::string& member,
                     const std::vector<Prefix>& prefixes) {
  if (prefixes.empty()) return;
  std::string text;
  for (const Prefix& prefix : prefixes) text += to_string(prefix) + "\n";
  const Path path = get_prefix_record_file(lab, member);
  create_directory(path.parent_path());
  write_file(path, text);
}

/// Returns those `prefixes` that the root has delegated as such, and not in a larger block.
std::vector<Prefix> select_portable_prefixes(const AllianceState& root,
                                             std::vector<Prefix> prefixes) {
  const RangeSet ranges(prefixes);
  std::vector<Prefix> blocks;
  for (const Participant& participant : root.participants) {
    std::ranges::copy_if(participant.prefixes, std::back_inserter(blocks),
                         [&](const Prefix& block) { return !ranges.contains(block); });
  }
  const RangeSet covered(blocks);
  std::erase_if(prefixes, [&](const Prefix& prefix) { return covered.contains(prefix); });
  return prefixes;
}

/// Withdraws the portable ones of `all_prefixes`, which their member has given up, from each level,
/// and releases them.
void release_portable_prefixes(const Registries& registries, std::span<const Level> levels,
                               const std::vector<Prefix>& all_prefixes) {
  const AllianceStates states =
      registries.read_concerned_states(levels.back().alliance, RangeSet(all_prefixes));
  const std::vector<Prefix> prefixes =
      select_portable_prefixes(states.at(levels.front().alliance), all_prefixes);
  for (const Level& level : levels.first(levels.size() - 1)) {
    std::vector<Change> changes =
        plan_withdrawal(states, level.alliance, level.participant, prefixes);
    if (!changes.empty())
      registries.submit_changes(level.alliance, std::move(changes), ChangeOutcome::kComplete);
  }
  const std::string& root = levels.front().alliance;
  std::vector<Change> releases;
  for (const Prefix& prefix :
       registries.read_state(root, RangeSet(prefixes)).orphaned.to_prefixes())
    releases.emplace_back(ReleasePrefix{prefix});
  if (!releases.empty()) registries.submit_changes(root, releases, ChangeOutcome::kComplete);
  registries.wait_until_settled(root, RangeSet(prefixes));
}

/// Shares with each alliance of `old_levels` what senders below it use, before it stops owning
/// that.
void keep_further_senders(const Registries& registries, const AllianceStates& states,
                          std::span<const Level> old_levels) {
  for (std::size_t index = 0; index < old_levels.size(); ++index) {
    RangeSet shared;
    for (const Level& lower : old_levels.subspan(index + 1)) {
      for (const Participant& sender : states.at(lower.alliance).participants)
        shared = shared | sender.shared;
    }
    if (!shared.empty())
      submit_update(registries, old_levels[index], PrefixAction::kShare, shared.to_prefixes());
  }
}

}  // namespace

void enforce_member(const Lab& lab, const Registries& registries, const std::string& member) {
  const std::string alliance = list_levels(lab, member).back().alliance;
  const SetStage change{member, {}, Stage::kEnforced};
  const LedgerReply reply =
      registries.read_ledger(alliance, {.address_scope = RangeSet(), .surveyed_change = change});
  std::vector<Change> changes = prepare_enforcement(
      decide_traffic(reply.survey.value_or(TrafficSurvey{}), reply.ledger.state),
      "run `prefix enforce --force` with `lab admin`");
  changes.emplace_back(change);
  registries.submit_changes(alliance, std::move(changes), ChangeOutcome::kComplete);
}

void release_member(const Lab& lab, const Registries& registries, const std::string& member) {
  const std::vector<Level> levels = list_levels(lab, member);
  const std::string& alliance = levels.back().alliance;
  const AllianceState state = registries.read_state(alliance);
  std::vector<Prefix> prefixes = read_recorded_prefixes(lab, member);
  if (const Participant* participant = state.find_participant(member)) {
    prefixes = participant->prefixes.to_vector();
    record_prefixes(lab, member, prefixes);
    registries.submit_changes(alliance, {StartDeparture{.name = member}}, ChangeOutcome::kComplete);
  } else if ((state.orphaned - state.stages.untagged)
                 .overlaps(state.protected_ranges & RangeSet(prefixes))) {
    throw InputError(
        "member {} has been removed; `prefix release` ends the protection of its prefixes", member);
  }
  release_portable_prefixes(registries, levels, prefixes);
  remove(get_prefix_record_file(lab, member));
}

void share_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                  const std::string& sender) {
  const std::vector<Level> levels = list_levels(lab, sender);
  std::ignore = read_participant(registries, levels.back(), prefix);
  const AllianceStates states =
      registries.read_concerned_states(levels.back().alliance, RangeSet(prefix));
  const Level owner = find_registration(states, prefix).level;
  if (owner.participant == sender) throw InputError("{} owns {}", sender, to_string(prefix));
  for (const Level& level : select_own_levels(levels, owner.alliance))
    submit_update(registries, level, PrefixAction::kShare, {prefix});
}

void unshare_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                    const std::string& sender) {
  std::vector<Level> levels = list_levels(lab, sender);
  std::ranges::reverse(levels);
  RangeSet unused(prefix);
  for (const Level& level : levels) {
    const AllianceState state = registries.read_state(level.alliance, unused);
    const Participant* participant = state.find_participant(level.participant);
    if (participant != nullptr && &level == &levels.front() && participant->owned.contains(prefix))
      throw InputError("{} owns {}", sender, to_string(prefix));
    if (participant != nullptr && !participant->shared.empty()) {
      submit_update(registries, level, PrefixAction::kUnshare, participant->shared.to_prefixes());
    } else {
      registries.wait_until_settled(level.alliance, unused);
    }
    // The parent must keep what another sender here needs.
    for (const Participant& other : state.participants) {
      if (&other != participant) unused = unused - other.shared;
    }
    if (!state.delegation || !unused.overlaps(state.delegation->sendable)) return;
  }
}

void transfer_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                     const std::string& receiver) {
  const std::vector<Level> levels = list_levels(lab, receiver);
  const Participant member = read_participant(registries, levels.back(), prefix);
  if (has_prefix(member.prefixes, prefix) || has_prefix(member.incoming_prefixes, prefix))
    return submit_update(registries, levels.back(), PrefixAction::kTransfer, {prefix});

  const AllianceStates states =
      registries.read_concerned_states(levels.back().alliance, RangeSet(prefix));
  const Registration registration = find_registration(states, prefix);
  if (registration.prefix != prefix) {
    throw InputError("{} is not a registered prefix, but a part of {} of member {}",
                     to_string(prefix), to_string(registration.prefix),
                     registration.level.participant);
  }
  // The receiver's alliance would refuse this only after its ancestors have saved their steps.
  const AllianceState& owner_state = states.at(registration.level.alliance);
  validate_enforceable(states.at(levels.back().alliance), member,
                       owner_state.find_participant(registration.level.participant)->owned -
                           owner_state.stages.unenforced);
  std::vector<Prefix> recorded_prefixes = read_recorded_prefixes(lab, receiver);
  recorded_prefixes.push_back(prefix);
  record_prefixes(lab, receiver, recorded_prefixes);
  keep_further_senders(
      registries, states,
      select_own_levels(list_levels(lab, registration.level.participant), levels.back().alliance));
  for (const Level& level : select_own_levels(levels, registration.level.alliance)) {
    submit_update(registries, level, PrefixAction::kTransfer, {prefix},
                  plan_nested_registrations(states, level.alliance, {prefix}, level.participant));
  }
}

}  // namespace zanmere
