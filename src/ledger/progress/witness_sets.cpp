#include "ledger/progress/witness_sets.h"

#include "base/search.h"
#include "lease/witnesses.h"

namespace zanmere {
namespace {

bool has_lost_addresses(const RangeSet& before, const RangeSet& after) {
  return before != after && !(before - after).empty();
}

bool has_withdrawal(const Participant& before, const Participant& after) {
  return has_lost_addresses(before.owned, after.owned) ||
         has_lost_addresses(before.sendable, after.sendable) ||
         std::ranges::any_of(before.routers, [&](const Router& router) {
           return find_by(after.routers, &Router::id, router.id) == nullptr;
         });
}

void record_withdrawals(const AllianceState& previous, AllianceState& next) {
  for (Participant& member : next.participants) {
    if (member.kind != ParticipantKind::kMember) continue;
    const Participant* before = previous.find_participant(member.id);
    if (before != nullptr && has_withdrawal(*before, member))
      member.withdrawal_revision = next.version.revision;
  }
}

}  // namespace

void record_witnesses(Ledger& ledger, AllianceState& next) {
  if (next.witness_selection) record_withdrawals(ledger.state, next);
  record_unstarted_borders(ledger.state, next);
  WitnessSet set = make_witness_set(next);
  if (ledger.witness_sets.back().witnesses != set.witnesses)
    ledger.witness_sets.push_back(std::move(set));
  next.earlier_witness_sets.assign(ledger.witness_sets.begin(), ledger.witness_sets.end() - 1);
}

bool is_listed_witness(const Ledger& ledger, const PublicKey& key) {
  return std::ranges::any_of(ledger.witness_sets, [&](const WitnessSet& set) {
    return find_by(set.witnesses, &Witness::key, key) != nullptr;
  });
}

std::vector<ParticipantId> list_suspected_members(const Ledger& ledger,
                                                  std::span<const Witness> witnesses) {
  std::vector<ParticipantId> members;
  for (const Witness& witness : witnesses) {
    if (witness.kind != WitnessKind::kMember || !witness.participant) continue;
    const Participant* member = ledger.state.find_participant(*witness.participant);
    const bool has_unsettled_withdrawal =
        member == nullptr || member->withdrawal_revision > ledger.settled_revision;
    if (has_unsettled_withdrawal && !witness.is_switched_off)
      members.push_back(*witness.participant);
  }
  return members;
}

Revision compute_confirmed_revision(const Ledger& ledger, const RevisionLookup& get_revision) {
  // A witness that is switched off attests nothing, like one that has applied every revision.
  const auto get_witness_revision = [&](const Witness& witness) {
    return witness.is_switched_off ? UINT64_MAX : get_revision(witness.key);
  };
  Revision confirmed = ledger.confirmed_revision;
  Revision limit = ledger.state.version.revision;
  for (const WitnessSet& set : ledger.witness_sets) {
    // Revisions up to the first of this set depend on the earlier sets only.
    if (&set != &ledger.witness_sets.front())
      confirmed = std::max(confirmed, std::min(limit, set.first_revision));
    if (limit <= confirmed) break;
    const std::optional<Revision> attestable_revision =
        find_first_possible_quorum_value(ledger, set.witnesses, get_witness_revision, Revision{0});
    limit = std::min(limit, attestable_revision.value_or(limit));
  }
  return std::max(confirmed, limit);
}

}  // namespace zanmere
