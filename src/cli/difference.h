#pragma once

#include <string>
#include <vector>

#include "alliance/change.h"
#include "cli/output.h"
#include "cli/registry_session.h"
#include "config/members_file.h"

// Commands that make the registry match a file: `member apply` and `prefix import`.

namespace zanmere {

enum class MemberAction : std::uint8_t { kAdd, kUpdate, kRemove };

struct MemberDifference {
  std::string name;
  MemberAction action = MemberAction::kUpdate;
  std::vector<Prefix> added;
  std::vector<Prefix> withdrawn;
  /// The remaining lists are those of an `ImportPlan`.
  std::vector<Prefix> excluded;
  std::vector<Prefix> included;
  std::vector<Prefix> native;

  bool operator==(const MemberDifference&) const = default;
};

/// Has an element for each participant that changes.
using Difference = std::vector<MemberDifference>;

/// Returns an empty string once `revision` is settled and no change of the `unsettled` addresses is
/// under way. Removes those from `unsettled` that `ledger` has settled.
[[nodiscard]] std::string find_wait_reason(const Ledger& ledger, Revision revision,
                                           RangeSet& unsettled);

/// Returns what gives `participant` exactly the sorted, distinct `prefixes`. A prefix that it has
/// excluded is not added.
[[nodiscard]] Difference compare_prefixes(const Participant& participant,
                                          const std::vector<Prefix>& prefixes);

/// Returns what gives the alliance exactly `members`. Unlisted child alliances stay.
[[nodiscard]] Difference compare_members(const AllianceState& state,
                                         const std::vector<MemberRecord>& members);

/// Puts withdrawals first, so that a prefix can move between participants in one request.
[[nodiscard]] std::vector<Change> make_changes(const Difference& difference,
                                               const AdditionOptions& options = {});

/// Throws the `InputError` with which the registry would refuse `changes`, if any.
void check_changes(const RegistrySession& session, const std::vector<Change>& changes,
                   const Ledger& ledger);

[[nodiscard]] Json format_difference(const Difference& difference);
void print_difference(const Difference& difference, bool use_json);

/// Returns the addresses whose withdrawal from participant `name` must still settle. For a member,
/// the confirmation is enough.
[[nodiscard]] RangeSet collect_unsettled_withdrawals(const AllianceState& state,
                                                     const std::string& name);

/// Submits `changes`, which carry out `difference`. An empty one may be the retry of a saved
/// change, so the call then waits until `ledger`, from which it was computed, is confirmed and in
/// force for `scope`, the addresses that the file concerns.
void apply_difference(const RegistrySession& session, const Difference& difference,
                      std::vector<Change> changes, const Ledger& ledger, RangeSet scope);

}  // namespace zanmere
