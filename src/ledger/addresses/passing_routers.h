#pragma once

#include "alliance/state.h"

// A router with `pass_until_enrolled` passes all traffic while it has no lease. An address must not
// become enforced while such a router may carry it, also after the address has changed its holder.

namespace zanmere {

/// Every loss of an address is recorded, and a child reports its records as unenforceable.
constexpr ProtocolVersion kPassingRangesVersion = 5;

/// Returns whether a router of `member` sets `pass_until_enrolled`, including a `PassingRouter`.
[[nodiscard]] bool has_passing_router(const AllianceState& state, const Participant& member);

/// Returns the part of `scope` that a router in or below this alliance may still pass, although its
/// member has lost it.
[[nodiscard]] RangeSet select_passing_ranges(const AllianceState& state, const RangeSet& scope);
/// Returns all of those addresses.
[[nodiscard]] RangeSet collect_passing_ranges(const AllianceState& state);
/// Returns the part of `ranges` whose enforcement must wait for such a router, or for one of the
/// present holder.
[[nodiscard]] RangeSet select_delayed_enforcement(const AllianceState& state,
                                                  const RangeSet& ranges);
/// Returns the name for `router forget` that blocks a part of `ranges`, or an empty string.
[[nodiscard]] std::string find_passing_name(const AllianceState& state, const RangeSet& ranges);

/// Throws `InputError` if `ranges` overlaps `select_passing_ranges`. A member may get those only on
/// trial.
void refuse_passing_ranges(const AllianceState& state, const Participant& participant,
                           const RangeSet& ranges);
/// Like `refuse_passing_ranges`, for a delegation on trial. Only the child that has the router may
/// get the addresses, because no other knows of it.
void refuse_foreign_passing_ranges(const AllianceState& state, const Participant& child,
                                   const RangeSet& ranges);
/// Throws `InputError` if `ranges` has an address and a router of `member` has
/// `pass_until_enrolled`, and like `refuse_passing_ranges`.
void validate_enforceable(const AllianceState& state, const Participant& member,
                          const RangeSet& ranges);

/// Must precede the revocation of `router`.
void record_revoked_router(AllianceState& next, const Participant& member, const Router& router);
/// Must follow the addition of `router`, whose key may have been revoked before.
void restore_passing_router(AllianceState& next, Router& router);
/// Must precede the removal of `participant`, unless it has left.
void record_removed_participant(AllianceState& next, const Participant& participant);
/// Records the addresses that members have lost since `previous`. Requires derived holders.
void record_lost_ranges(const AllianceState& previous, AllianceState& next);
/// Ends the records of the router or the child alliance `name`, and returns whether there are any.
bool forget_passing_router(AllianceState& next, std::string_view name);

/// Returns the part of the `reported` unenforceable addresses that `child` has or had. It could
/// otherwise keep any address of the federation from being enforced.
[[nodiscard]] RangeSet restrict_unenforceable_ranges(const Participant& child,
                                                     const RangeSet& reported);

}  // namespace zanmere
