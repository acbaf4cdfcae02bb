#include "procedures/import_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "ledger/addresses/claims.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/ownership.h"

namespace zanmere {
namespace {

/// The addresses of a participant's prefixes, by the kind of their longest match.
struct LongestMatches {
  RangeSet kept;
  RangeSet added;
  /// Another AS's more-specific ROA.
  RangeSet nested;
  /// Any other conflict of a prefix that is not registered.
  RangeSet contested;
};

class ImportPlanner {
 public:
  ImportPlanner(const ImportSource& source, const AllianceState& state,
                const Participant& participant, const ImportOptions& options)
      : source_(source),
        state_(state),
        participant_(participant),
        options_(options),
        is_member_(participant.kind == ParticipantKind::kMember),
        registered_(participant.prefixes.subtract_elements(participant.draining_prefixes)),
        shared_(merge_field(state.participants, &Participant::sendable)),
        // A list does not show whether the cause of an exclusion is gone.
        endable_exclusions_(source.format == PrefixFileFormat::kRpkiExport
                                ? participant.imported_exclusions
                                : RangeSet()),
        plan_{.notes = source.notes} {}

  ImportPlan make_plan() && {
    const PrefixList candidates = select_candidates();
    const PrefixList added = select_additions(candidates);
    const PrefixList withdrawn = select_withdrawals(added);
    const PrefixList kept = registered_.subtract_elements(withdrawn);
    const LongestMatches matches = resolve_matches(kept, candidates);
    // The file has no evidence about the other prefixes.
    const RangeSet scope(select_common(kept, source_.prefixes).add_elements(candidates));
    const RangeSet foreign = select_foreign_ranges(matches, scope, RangeSet(kept));

    // A withdrawal ends the exclusions that the remaining prefixes do not cover.
    const RangeSet lasting_exclusions = RangeSet(participant_.exclusions) & RangeSet(kept);
    plan_.added = added.to_vector();
    plan_.announced = select_announcements(added).to_vector();
    plan_.withdrawn = withdrawn.to_vector();
    plan_.excluded = (foreign - shared_ - lasting_exclusions).to_prefixes();
    plan_.included = select_inclusions(matches, scope, candidates).to_prefixes();
    skip_excluded_additions(lasting_exclusions - RangeSet(plan_.included));
    report_conflicts(kept, foreign, RangeSet(kept.add_elements(added)));
    report_ancestors_exclusions((matches.kept | matches.added) & scope);
    plan_.ranges = scope | RangeSet(participant_.draining_prefixes);
    std::ranges::stable_sort(plan_.notes, {}, &ImportNote::prefix);
    return std::move(plan_);
  }

 private:
  void add_note(const Prefix& prefix, ImportReason reason, std::string_view action,
                std::string_view cause) {
    plan_.notes.push_back(
        {prefix, reason, fmt::format("{} {}, because {}", action, to_string(prefix), cause)});
  }

  /// Returns the unregistered prefixes of the file that no other network may use.
  PrefixList select_candidates() {
    PrefixList::Builder unopposed;
    for (const Prefix& prefix : source_.prefixes.subtract_elements(registered_)) {
      if (source_.conflicts.contains(prefix)) continue;
      if (is_in_other_alliance(prefix)) {
        add_note(prefix, ImportReason::kOtherAlliance, "not registering",
                 fmt::format("it is protected, and not delegated to alliance {}", state_.name));
      } else {
        unopposed.append_element(prefix);
      }
    }
    return remove_takeovers(unopposed.finish_list());
  }

  /// An unprotected prefix outside the delegation is left to the registry, which refuses it.
  [[nodiscard]] bool is_in_other_alliance(const Prefix& prefix) const {
    if (!state_.delegation) return false;
    const RangeSet ranges(prefix);
    if (!state_.delegation->assignable.contains(prefix))
      return state_.protected_ranges.overlaps(ranges);
    return state_.protected_ranges.contains(prefix) && !state_.delegation->ranges.overlaps(ranges);
  }

  PrefixList remove_takeovers(PrefixList prefixes) {
    const RangeSet scope(prefixes);
    const RangeSet gained = options_.allows_takeover ? RangeSet() : predict_claim(state_, prefixes);
    const std::vector<Claim> claims = resolve_claims(state_, state_, gained);
    for (auto claim = claims.begin(); const Participant& other : state_.participants) {
      const RangeSet& claimed = claim++->ranges;
      if (other.id == participant_.id) continue;
      const PrefixList equal = select_common(scope.select_overlapping(other.prefixes), prefixes);
      for (const Prefix& prefix : equal) {
        add_note(prefix, ImportReason::kOtherParticipant, "not registering",
                 fmt::format("{} has registered it; `prefix transfer` moves it", other.name));
      }
      if (!equal.empty()) prefixes = prefixes.subtract_elements(equal);
      if (claimed.empty()) continue;
      const RangeSet taken = claimed - state_.orphaned - get_excluded_ranges(other);
      PrefixList::Builder takeovers;
      for (const Prefix& prefix : taken.select_overlapping(prefixes)) {
        if (!predict_claim(state_, {prefix}).overlaps(taken)) continue;
        takeovers.append_element(prefix);
        add_note(prefix, ImportReason::kOtherParticipant, "not registering",
                 fmt::format("it would take addresses from {}; use `prefix transfer` or --force",
                             other.name));
      }
      prefixes = prefixes.subtract_elements(takeovers.finish_list());
    }
    return prefixes;
  }

  /// Returns those `candidates` that no exclusion would keep unprotected.
  PrefixList select_additions(const PrefixList& candidates) {
    const RangeSet excluded = (RangeSet(participant_.exclusions) - endable_exclusions_) |
                              participant_.reported_exclusions;
    PrefixList::Builder added;
    for (const Prefix& prefix : candidates) {
      if (!excluded.contains(prefix)) {
        added.append_element(prefix);
      } else {
        add_note(prefix, ImportReason::kExcluded, "not registering",
                 fmt::format("it is excluded for {}{}", participant_.name,
                             is_member_ ? "; `prefix include` ends that" : " or below it"));
      }
    }
    return added.finish_list();
  }

  /// Other networks' ROAs can cover all of a new prefix. The registry refuses such an addition.
  void skip_excluded_additions(const RangeSet& excluded) {
    const auto is_excluded = [&](const Prefix& prefix) { return excluded.contains(prefix); };
    for (const Prefix& prefix : plan_.added) {
      if (is_excluded(prefix))
        add_note(prefix, ImportReason::kExcluded, "not registering", "all of it stays excluded");
    }
    std::erase_if(plan_.added, is_excluded);
    std::erase_if(plan_.announced, is_excluded);
  }

  [[nodiscard]] PrefixList select_announcements(const PrefixList& added) const {
    if (is_member_) return {};
    const PrefixList in_use = select_common(added, participant_.native_prefixes);
    const RangeSet enforced =
        (predict_claim(state_, in_use) & state_.protected_ranges) - state_.stages.unenforced;
    return in_use.subtract_elements(enforced.select_overlapping(in_use));
  }

  /// Returns the registered prefixes that the file lacks. A bgpq4 list speaks only for its
  /// families.
  [[nodiscard]] PrefixList select_missing_prefixes() const {
    std::vector<Prefix> missing = registered_.subtract_elements(source_.prefixes).to_vector();
    if (source_.format != PrefixFileFormat::kBgpq4) return PrefixList(missing);
    std::set<Family> families;
    for (const Prefix& prefix : source_.prefixes) families.insert(prefix.address.family);
    std::erase_if(missing,
                  [&](const Prefix& prefix) { return !families.contains(prefix.address.family); });
    return PrefixList(missing);
  }

  PrefixList select_withdrawals(const PrefixList& added) {
    if (!options_.allows_withdrawals) return {};
    PrefixList missing = select_missing_prefixes();
    // The registry refuses a withdrawal that would cut off the members of a child alliance.
    if (!is_member_ || missing.empty()) return missing;
    const RangeSet lost = find_lost_ranges(state_, participant_.id, missing, added);
    const bool can_drain = records_imports(state_);
    const PrefixList retained = (can_drain ? lost & shared_ : lost).select_overlapping(missing);
    for (const Prefix& prefix : retained) {
      add_note(prefix, ImportReason::kStillRegistered, "not withdrawing",
               can_drain ? "another member may send from it; first run `prefix unshare`"
                         : fmt::format("its traffic would end before protocol version {} is active",
                                       kImportRecordVersion));
    }
    return missing.subtract_elements(retained);
  }

  [[nodiscard]] LongestMatches resolve_matches(const PrefixList& kept,
                                               const PrefixList& candidates) const {
    enum Label : std::uint8_t { kKept, kAdded, kNested, kContested, kKeptConflict, kLabelCount };
    std::map<Prefix, Label> labels;
    for (const auto& [prefix, conflict] : source_.conflicts)
      labels[prefix] = conflict.reason == ImportReason::kNestedRoa ? kNested : kContested;
    for (const Prefix& prefix : candidates) labels[prefix] = kAdded;
    // An administrator has registered it, so its exclusions neither begin nor end.
    for (const Prefix& prefix : kept)
      labels[prefix] = labels.contains(prefix) ? kKeptConflict : kKept;
    std::vector<LabelledPrefix> prefixes;
    prefixes.reserve(labels.size());
    for (const auto& [prefix, label] : labels) prefixes.push_back({prefix, label});
    const std::vector<RangeSet> ranges = resolve_longest_match(prefixes, kLabelCount);
    return {ranges[kKept], ranges[kAdded], ranges[kNested], ranges[kContested]};
  }

  /// Returns the addresses in `scope` that must be left to other networks.
  [[nodiscard]] RangeSet select_foreign_ranges(const LongestMatches& matches, const RangeSet& scope,
                                               const RangeSet& kept) const {
    const RangeSet enforced = (participant_.owned | participant_.pending) - participant_.withheld -
                              state_.stages.unenforced;
    const RangeSet foreign = (matches.nested | (matches.contested - enforced)) & scope;
    // Other autonomous systems inside a child's present blocks may be its members.
    return is_member_ ? foreign : foreign - (kept - get_excluded_ranges(participant_));
  }

  [[nodiscard]] RangeSet select_inclusions(const LongestMatches& matches, const RangeSet& scope,
                                           const PrefixList& candidates) const {
    if (options_.allows_withdrawals)
      return endable_exclusions_ & (matches.kept | matches.added) & scope;
    // Without this, a new prefix inside such an exclusion would be registered in vain.
    std::vector<RangeSet> included;
    for (const Prefix& prefix : endable_exclusions_.select_overlapping(candidates)) {
      RangeSet ranges = RangeSet(prefix) & matches.added;
      if ((ranges - endable_exclusions_).empty()) included.push_back(std::move(ranges));
    }
    return merge_sets(included);
  }

  /// `covered` has the addresses of all prefixes that are registered after the import.
  void report_conflicts(const PrefixList& kept, const RangeSet& foreign, const RangeSet& covered) {
    const std::set<Prefix> registered(kept.begin(), kept.end());
    const RangeSet excluded = foreign - shared_ - find_other_members_ranges(foreign);
    for (const auto& [prefix, conflict] : source_.conflicts) {
      const RangeSet ranges(prefix);
      const bool is_nested = conflict.reason == ImportReason::kNestedRoa;
      if (registered.contains(prefix)) {
        plan_.notes.push_back(
            {prefix, ImportReason::kStillRegistered,
             fmt::format("{} stays registered, although {}", to_string(prefix), conflict.cause)});
      } else if ((ranges & foreign).overlaps(shared_)) {
        add_note(prefix, ImportReason::kStillRegistered, "not excluding all of",
                 "another member may send from it, although " + conflict.cause);
      } else if (covered.contains(prefix) && excluded.overlaps(ranges)) {
        add_note(prefix, conflict.reason, "excluding", conflict.cause);
      } else if (!is_nested) {
        const bool stays_protected = covered.contains(prefix) && !foreign.overlaps(ranges);
        add_note(prefix, conflict.reason, "not registering",
                 conflict.cause + (stays_protected ? "; a larger prefix still protects it" : ""));
      }
      if (conflict.may_be_in_use && !covered.contains(prefix)) plan_.native.push_back(prefix);
    }
    plan_.native = records_imports(state_)
                       ? subtract_prefixes(plan_.native, participant_.native_prefixes.to_vector())
                       : std::vector<Prefix>();
  }

  void report_ancestors_exclusions(const RangeSet& own_ranges) {
    if (!state_.delegation) return;
    RangeSet excluded = own_ranges & state_.delegation->withheld;
    if (!excluded.empty()) excluded = excluded - collect_exclusions(state_);
    for (const Prefix& prefix : excluded.to_prefixes())
      add_note(prefix, ImportReason::kExcluded, "not protecting", "an alliance above excludes it");
  }

  /// Returns the part of `scope` in which the participant's exclusions have no effect.
  [[nodiscard]] RangeSet find_other_members_ranges(const RangeSet& scope) const {
    const RangeSet own =
        predict_claim(state_, participant_.prefixes.add_elements(PrefixList(plan_.added)));
    RangeSet ranges = scope - own;
    if (state_.delegation) ranges = ranges | (scope - state_.delegation->ranges);
    return ranges & state_.protected_ranges;
  }

  const ImportSource& source_;
  const AllianceState& state_;
  const Participant& participant_;
  const ImportOptions& options_;
  bool is_member_;
  /// Without the prefixes that an earlier import is withdrawing.
  PrefixList registered_;
  /// Addresses with a further sender. A ROA for them may be that member's.
  RangeSet shared_;
  RangeSet endable_exclusions_;
  ImportPlan plan_;
};

}  // namespace

ImportPlan plan_import(const ImportSource& source, const AllianceState& state,
                       const Participant& participant, const ImportOptions& options) {
  return ImportPlanner(source, state, participant, options).make_plan();
}

std::vector<Change> make_changes(const ImportPlan& plan, const AllianceState& state,
                                 const Participant& participant, const AdditionOptions& options) {
  std::vector<Change> changes;
  const auto add_change = [&](PrefixAction action, std::vector<Prefix> prefixes,
                              const AdditionOptions& change_options) {
    if (prefixes.empty()) return;
    changes.emplace_back(UpdatePrefixes{.participant = participant.name,
                                        .action = action,
                                        .prefixes = std::move(prefixes),
                                        .options = change_options,
                                        .is_import = records_imports(state)});
  };
  AdditionOptions trial_options = options;
  trial_options.is_trial = true;
  add_change(PrefixAction::kInclude, plan.included, {});
  add_change(PrefixAction::kAdd, subtract_prefixes(plan.added, plan.announced), options);
  add_change(PrefixAction::kAdd, plan.announced, trial_options);
  // A withdrawal must know which of its addresses the additions cover.
  add_change(PrefixAction::kRemove, plan.withdrawn, options);
  add_change(PrefixAction::kPassNatively, plan.native, {});
  add_change(PrefixAction::kExclude, plan.excluded, {});
  return changes;
}

}  // namespace zanmere
