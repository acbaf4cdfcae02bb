#pragma once

#include <functional>

#include "lease/witness_quorum.h"
#include "ledger/core/ledger.h"

// A ledger's witness sets, and the rule by which they confirm a revision.

namespace zanmere {

/// Records the witnesses of `next`, which is about to replace `ledger.state`, and the members from
/// which it takes something.
void record_witnesses(Ledger& ledger, AllianceState& next);

/// Returns whether one of the witness sets of `ledger` has `key`.
[[nodiscard]] bool is_listed_witness(const Ledger& ledger, const PublicKey& key);

/// Returns the members among `witnesses` from which an unsettled revision takes something. Such a
/// member would gain by acknowledging that revision and still attesting an earlier one.
[[nodiscard]] std::vector<ParticipantId> list_suspected_members(const Ledger& ledger,
                                                                std::span<const Witness> witnesses);

/// Returns the first `find_quorum_value` that is possible if any one suspected member is faulty,
/// which gives its witnesses `first_value`.
template <typename Value, typename Compare = std::less<>>
[[nodiscard]] std::optional<Value> find_first_possible_quorum_value(
    const Ledger& ledger, std::span<const Witness> witnesses, const auto& get_value,
    Value first_value, Compare precedes = {}) {
  std::optional<Value> result = find_quorum_value(witnesses, get_value, precedes);
  for (const ParticipantId member : list_suspected_members(ledger, witnesses)) {
    const auto get_false_value = [&](const Witness& witness) {
      return witness.participant == member ? first_value : get_value(witness);
    };
    result = std::min(result, find_quorum_value(witnesses, get_false_value, precedes), precedes);
  }
  return result;
}

/// Returns the revision that the holder of a signing key has applied.
using RevisionLookup = std::function<Revision(const PublicKey&)>;

/// Returns the newest revision such that, for each earlier one back to the last confirmed one, the
/// witnesses that have not applied it are no quorum.
[[nodiscard]] Revision compute_confirmed_revision(const Ledger& ledger,
                                                  const RevisionLookup& get_revision);

}  // namespace zanmere
