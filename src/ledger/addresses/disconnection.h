#pragma once

#include "ledger/core/ledger.h"

// A registry does not know the members of its children. So before it takes addresses from a child,
// its leader asks whether a member there owns them.

namespace zanmere {

struct AddressUsage {
  /// The addresses that members are known to own, and those behind a `PassingRouter`.
  RangeSet used;
  /// The addresses about which only a child can tell.
  std::map<ParticipantId, RangeSet> unanswered_children;

  [[nodiscard]] bool may_be_used() const { return !used.empty() || !unanswered_children.empty(); }
};

/// Returns what `ledger` alone tells about `addresses`.
[[nodiscard]] AddressUsage find_local_usage(const Ledger& ledger, const RangeSet& addresses);

/// Returns the addresses that child alliances lose through those `changes` that have the option
/// `refuses_disconnection`; none if they give one prefix to two participants.
[[nodiscard]] RangeSet find_guarded_losses(const Ledger& ledger,
                                           const std::vector<Change>& changes);

/// Returns the incoming prefixes that those `changes` remove which have `refuses_disconnection`.
/// The leader asks no child about them.
[[nodiscard]] PrefixList list_cancelled_prefixes(const AllianceState& state,
                                                 const std::vector<Change>& changes);

/// Throws `InputError` if a transfer has moved one of `examined_prefixes`, which is an earlier
/// result of `list_cancelled_prefixes`, or if the parent may have moved a prefix that `changes`
/// cancel.
void refuse_late_cancellation(const AllianceState& state, const std::vector<Change>& changes,
                              const PrefixList& examined_prefixes);

/// Throws `InputError` unless `usage` shows that no member owns the addresses.
void refuse_disconnection(const AllianceState& state, const AddressUsage& usage);

}  // namespace zanmere
