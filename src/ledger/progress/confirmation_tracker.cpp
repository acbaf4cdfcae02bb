#include "ledger/progress/confirmation_tracker.h"

#include <algorithm>
#include <set>

#include "base/search.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {

constexpr std::size_t kMaxHistoryLength = 16;

bool AcknowledgementHistory::record_revision(Revision revision, QueryRound next_round,
                                             Revision confirmed_revision) {
  if (revision <= get_revision()) return false;
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.revision <= confirmed_revision || entry.round == next_round;
  });
  if (entries_.size() == kMaxHistoryLength) entries_.pop_back();
  entries_.push_back({revision, next_round});
  return true;
}

Revision AcknowledgementHistory::get_revision(QueryRound round) const {
  const auto entry = std::ranges::upper_bound(entries_, round, {}, &Entry::round);
  return entry == entries_.begin() ? 0 : std::prev(entry)->revision;
}

void ConfirmationTracker::record_acknowledgement(const Ledger& ledger, const PublicKey& key,
                                                 Revision revision,
                                                 AcknowledgementHistory& history) {
  if (!history.record_revision(revision, round_ + 1, ledger.confirmed_revision)) return;
  has_new_acknowledgement_ |= is_listed_witness(ledger, key);
}

void ConfirmationTracker::record_answer(const PublicKey& key, QueryRound round,
                                        const AcknowledgementHistory& history) {
  if (round >= answers_[key].round) answers_[key] = {round, history};
}

void ConfirmationTracker::update_round(const Ledger& ledger, const RouterPositions& positions) {
  std::erase_if(answers_, [&](const auto& entry) {
    return entry.second.history.get_revision() <= ledger.confirmed_revision;
  });
  if (!has_new_acknowledgement_ && round_revision_ == ledger.state.version.revision) return;
  const auto get_applied_revision = [&](const PublicKey& key) {
    return get_or_default(positions, key).applied_revision;
  };
  if (compute_confirmed_revision(ledger, get_applied_revision) == ledger.confirmed_revision) return;
  ++round_;
  round_revision_ = ledger.state.version.revision;
  has_new_acknowledgement_ = false;
}

Revision ConfirmationTracker::get_confirmed_revision(const Ledger& ledger) const {
  if (ledger.confirmed_revision == ledger.state.version.revision) return ledger.confirmed_revision;
  // Sets without a running witness need no answer.
  std::set<QueryRound> rounds{round_};
  for (const auto& [key, answer] : answers_) rounds.insert(answer.round);
  Revision confirmed = ledger.confirmed_revision;
  for (const QueryRound round : rounds) {
    const auto get_revision = [&](const PublicKey& key) -> Revision {
      const auto answer = answers_.find(key);
      if (answer == answers_.end() || answer->second.round < round) return 0;
      return answer->second.history.get_revision(round);
    };
    confirmed = std::max(confirmed, compute_confirmed_revision(ledger, get_revision));
  }
  return confirmed;
}

}  // namespace zanmere
