#pragma once

#include "alliance/state.h"

// A participant claims the addresses whose longest registered prefix is one of its own. It holds
// those of them that are not withdrawn, and that its alliance holds in the parent. It owns those of
// them that are neither excluded nor in quarantine. Rights to send, transfers and stages belong to
// the holder, so an exclusion neither ends them nor lets them pass to the next holder.

namespace zanmere {

struct Claim {
  RangeSet ranges;
  /// The part of `ranges` whose prefix the participant does not have in the compared state.
  RangeSet changed_ranges;
};

/// Returns the claim of each participant of `state` within `scope`, by index. Throws `InputError`
/// if two participants have an equal prefix.
[[nodiscard]] std::vector<Claim> resolve_claims(const AllianceState& state,
                                                const AllianceState& compared_state,
                                                const RangeSet& scope);

/// Returns the addresses in `scope` that `participant` claims; none if it does not exist.
[[nodiscard]] RangeSet find_claim(const AllianceState& state, ParticipantId participant,
                                  const RangeSet& scope);

/// Returns the addresses that a participant would claim if it had just `prefixes`, without
/// those of `find_nested_arrivals`.
[[nodiscard]] RangeSet predict_claim(const AllianceState& state, const PrefixList& prefixes);

/// Returns the addresses that another alliance offers inside those `prefixes` that are held here. A
/// transfer of such a prefix does not include them.
[[nodiscard]] RangeSet find_nested_arrivals(const AllianceState& state, const PrefixList& prefixes);

/// Returns the addresses in `scope` that any participant owns.
[[nodiscard]] RangeSet find_owned_ranges(const AllianceState& state, const RangeSet& scope);

/// Before `kProtocolVersion4`, the result lacks the excluded addresses.
[[nodiscard]] RangeSet get_held_ranges(const Participant& participant);

/// From this version, grants have `Delegation::pending`.
constexpr ProtocolVersion kPendingGrantVersion = 5;

/// Returns the part of `child.pending` that is new to the federation and enforced. Other addresses
/// may still be in use, or need the child's choice of a stage.
[[nodiscard]] RangeSet select_new_addresses(const AllianceState& state, const Participant& child);

/// Returns whether a participant may register `prefix`.
[[nodiscard]] bool is_assignable(const Delegation& delegation, const Prefix& prefix);

/// Returns the addresses in `scope` that any participant holds.
[[nodiscard]] RangeSet find_held_ranges(const AllianceState& state, const RangeSet& scope);

/// Returns the excluded addresses that keep their owner until their traffic is native.
[[nodiscard]] RangeSet collect_draining_ranges(const AllianceState& state);

/// Returns the addresses in `scope` that the alliance with `delegation` holds in its parent.
[[nodiscard]] RangeSet select_held_ranges(const Delegation& delegation, const RangeSet& scope);

/// Returns the addresses of other alliances in `scope` for which this one may give rights to send.
[[nodiscard]] RangeSet find_external_rights(const AllianceState& state, const RangeSet& scope);

/// Returns whether the address rules distinguish the holder of an address from its owner.
[[nodiscard]] inline bool tracks_holders(const AllianceState& state) {
  return state.active_version >= kProtocolVersion4;
}

/// Returns whether the alliance has a parent, and both have `kProtocolVersion4`.
[[nodiscard]] inline bool has_holder_tracking_parent(const AllianceState& state) {
  return tracks_holders(state) && state.delegation &&
         state.delegation->parent_active_version >= kProtocolVersion4;
}

/// Returns the addresses that `participant`, or an alliance below it, leaves to non-members.
[[nodiscard]] RangeSet get_excluded_ranges(const Participant& participant);

/// Returns those `candidates` that the registered and incoming prefixes of `member` do not cover.
[[nodiscard]] PrefixList select_uncovered(const Participant& member, const PrefixList& candidates);

/// Returns `prefixes` with those that overlap `ranges` replaced by their parts outside `ranges`.
[[nodiscard]] PrefixList subtract_ranges(const PrefixList& prefixes, const RangeSet& ranges);

/// Replaces each uncovered exclusion of `member` by its parts inside registered prefixes.
void trim_exclusions(Participant& member);

/// Removes those registered and incoming `prefixes` that `member` has, with their exclusions.
void withdraw_prefixes(const AllianceState& state, Participant& member, const PrefixList& prefixes);

/// Removes those `prefixes` that are being transferred to `receiver`. Requires
/// `kProtocolVersion4`.
void cancel_incoming_prefixes(Participant& receiver, const PrefixList& prefixes);

/// Returns the union of `field` over `elements`.
template <typename Element>
[[nodiscard]] RangeSet merge_field(const std::vector<Element>& elements, RangeSet Element::*field) {
  std::vector<RangeSet> sets;
  for (const Element& element : elements) {
    if (!(element.*field).empty()) sets.push_back(element.*field);
  }
  return sets.size() == 1 ? sets.front() : merge_sets(sets);
}

}  // namespace zanmere
