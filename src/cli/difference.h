#pragma once

#include <string>
#include <vector>

#include "alliance/change.h"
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
  /// New exclusions, which take effect together with `added`.
  std::vector<Prefix> excluded;

  bool operator==(const MemberDifference&) const = default;
};

/// Has an element for each participant that changes.
using Difference = std::vector<MemberDifference>;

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

/// Prints `difference`, or throws the `InputError` with which the registry would refuse it.
void preview_difference(const RegistrySession& session, const Difference& difference,
                        const AdditionOptions& options, const Ledger& ledger);

/// Returns the addresses whose withdrawal from participant `name` must still settle. For a member,
/// the confirmation is enough.
[[nodiscard]] RangeSet collect_unsettled_withdrawals(const AllianceState& state,
                                                     const std::string& name);

/// Submits `difference`. An empty one may be the retry of a saved change, so the call then waits
/// until `ledger`, from which it was computed, is confirmed and in force for `scope`, the addresses
/// that the file concerns.
void apply_difference(const RegistrySession& session, const Difference& difference,
                      const AdditionOptions& options, const Ledger& ledger, RangeSet scope);

}  // namespace zanmere
