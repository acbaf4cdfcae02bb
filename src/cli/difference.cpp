#include "cli/difference.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "alliance/access.h"
#include "cli/output.h"
#include "cli/repeated_command.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/preview.h"

namespace zanmere {
namespace {

/// Other causes are left to the leader, which may be about to receive a new delegation.
void refuse_excess(const Ledger& ledger, const std::vector<Change>& changes) try {
  preview_changes(ledger, changes);
} catch (const InputError& error) {
  if (dynamic_cast<const LimitError*>(&error) != nullptr) throw;
}

}  // namespace

std::string find_wait_reason(const Ledger& ledger, Revision revision, RangeSet& unsettled) {
  if (ledger.confirmed_revision < revision) {
    return fmt::format("waiting for the witnesses to confirm revision {}", revision);
  }
  // The state does not tell which revision has added a prefix inside the alliance's own block.
  if (ledger.settled_revision < revision)
    return fmt::format("waiting until every router with a lease has revision {}", revision);
  const AllianceState& state = ledger.state;
  unsettled = unsettled & (collect_unsettled_ranges(state) |
                           merge_field(state.unfinished_requests, &UnfinishedRequest::unprotected));
  if (unsettled.empty()) return {};
  return fmt::format("waiting until the change of {} is in force everywhere",
                     describe_ranges(unsettled));
}

Difference compare_prefixes(const Participant& participant, const std::vector<Prefix>& prefixes) {
  MemberDifference difference{
      .name = participant.name,
      .added = subtract_prefixes(prefixes, participant.prefixes.to_vector()),
      .withdrawn = subtract_prefixes(participant.prefixes.to_vector(), prefixes)};
  const RangeSet excluded = get_excluded_ranges(participant);
  std::erase_if(difference.added, [&](const Prefix& prefix) { return excluded.contains(prefix); });
  if (difference.added.empty() && difference.withdrawn.empty()) return {};
  return {difference};
}

Difference compare_members(const AllianceState& state, const std::vector<MemberRecord>& members) {
  std::map<std::string_view, const Participant*> unlisted;
  for (const Participant& participant : state.participants) {
    unlisted.emplace(participant.name, &participant);
  }
  Difference difference;
  for (const MemberRecord& member : members) {
    if (const auto entry = unlisted.extract(member.name)) {
      std::ranges::move(compare_prefixes(*entry.mapped(), member.prefixes),
                        std::back_inserter(difference));
    } else {
      difference.push_back(
          {.name = member.name, .action = MemberAction::kAdd, .added = member.prefixes});
    }
  }
  for (const auto& [name, participant] : unlisted) {
    if (participant->kind != ParticipantKind::kMember) continue;
    difference.push_back({.name = participant->name,
                          .action = MemberAction::kRemove,
                          .withdrawn = participant->prefixes.to_vector()});
  }
  return difference;
}

std::vector<Change> make_changes(const Difference& difference, const AdditionOptions& options) {
  std::vector<Change> changes;
  for (const MemberDifference& member : difference) {
    if (member.action == MemberAction::kRemove) {
      changes.emplace_back(RemoveParticipant{member.name});
    } else if (!member.withdrawn.empty()) {
      changes.emplace_back(
          UpdatePrefixes{member.name, PrefixAction::kRemove, member.withdrawn, options});
    }
  }
  for (const MemberDifference& member : difference) {
    if (member.action == MemberAction::kAdd) {
      changes.emplace_back(
          AddParticipant{.name = member.name, .prefixes = member.added, .options = options});
    } else if (!member.added.empty()) {
      changes.emplace_back(UpdatePrefixes{member.name, PrefixAction::kAdd, member.added, options});
    }
  }
  return changes;
}

void check_changes(const RegistrySession& session, const std::vector<Change>& changes,
                   const Ledger& ledger) {
  if (changes.empty()) return;
  authorize_request(ledger.state, session.get_signing_key().public_key, {"dry-run", changes});
  preview_changes(ledger, changes);
  // Only the leader can ask the other registries.
  const auto refusal =
      session.read_ledger_for_dry_run({.address_scope = RangeSet(), .previewed_changes = changes})
          .refusal;
  if (refusal) throw InputError("{}", *refusal);
}

Json format_difference(const Difference& difference) {
  constexpr std::array kActionNames{"add", "update", "remove"};
  Json members = Json::array();
  for (const MemberDifference& member : difference) {
    members.push_back({{"name", member.name},
                       {"action", kActionNames.at(static_cast<std::size_t>(member.action))},
                       {"added", format_prefixes(member.added)},
                       {"withdrawn", format_prefixes(member.withdrawn)}});
    for (const auto& [key, prefixes] :
         {std::pair("excluded", &member.excluded), std::pair("included", &member.included),
          std::pair("native", &member.native)}) {
      if (!prefixes->empty()) members.back()[key] = format_prefixes(*prefixes);
    }
  }
  return {{"members", std::move(members)}};
}

void print_difference(const Difference& difference, bool use_json) {
  if (use_json) return print_json(format_difference(difference));
  if (difference.empty()) fmt::print("no difference\n");
  for (const MemberDifference& member : difference) {
    const auto print_lines = [&](std::string_view label, const std::vector<Prefix>& prefixes) {
      for (const Prefix& prefix : prefixes)
        fmt::print("{} {} {}\n", label, member.name, to_string(prefix));
    };
    if (member.action == MemberAction::kAdd) fmt::print("+ member {}\n", member.name);
    if (member.action == MemberAction::kRemove) fmt::print("- member {}\n", member.name);
    print_lines("- prefix", member.withdrawn);
    print_lines("+ prefix", member.added);
    print_lines("- exclusion", member.included);
    print_lines("+ exclusion", member.excluded);
    print_lines("+ native", member.native);
  }
}

RangeSet collect_unsettled_withdrawals(const AllianceState& state, const std::string& name) {
  RangeSet ranges;
  for (const Quarantine& quarantine : state.quarantines) {
    const Participant* owner =
        quarantine.previous_owner ? state.find_participant(*quarantine.previous_owner) : nullptr;
    if (owner != nullptr && owner->kind == ParticipantKind::kAlliance && owner->name == name)
      ranges = ranges | quarantine.ranges;
  }
  return ranges;
}

void apply_difference(const RegistrySession& session, const Difference& difference,
                      std::vector<Change> changes, const Ledger& ledger, RangeSet scope) {
  if (!difference.empty() && session.is_request_saved())
    throw InputError("the registry differs from the file");
  refuse_excess(ledger, changes);
  if (!session.uses_json()) print_difference(difference, false);
  if (!difference.empty()) return session.submit_changes(std::move(changes));
  const Revision revision = ledger.state.version.revision;
  session.wait_for_ledger(
      [&](const Ledger& newest) { return find_wait_reason(newest, revision, scope); });
  print_unchanged({}, revision, session.uses_json());
}

}  // namespace zanmere
