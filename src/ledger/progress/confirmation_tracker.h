#pragma once

#include <map>
#include <vector>

#include "ledger/progress/progress.h"

namespace zanmere {

/// Counts the leader's rounds of queries to the witnesses. The first round is 1.
using QueryRound = std::uint64_t;

/// The revisions that one process has acknowledged, each with the first round that began later.
class AcknowledgementHistory {
 public:
  /// Returns false if `revision` is not new.
  bool record_revision(Revision revision, QueryRound next_round, Revision confirmed_revision);
  /// Returns a revision that was acknowledged before `round` began, or 0.
  [[nodiscard]] Revision get_revision(QueryRound round = UINT64_MAX) const;

 private:
  struct Entry {
    Revision revision;
    QueryRound round;
  };
  std::vector<Entry> entries_;
};

/// Confirms a revision once enough witness processes have had it at one moment.
///
/// Acknowledgements alone do not show that. A witness could acknowledge, restart with an old disk
/// and obtain a lease from others that acknowledge only later; it would then attest the old
/// revision. So the leader begins a round after the acknowledgements, and counts only the processes
/// that answer its query on the same connection.
class ConfirmationTracker {
 public:
  /// `history` belongs to the connection on which the holder of `key` has acknowledged `revision`.
  void record_acknowledgement(const Ledger& ledger, const PublicKey& key, Revision revision,
                              AcknowledgementHistory& history);
  /// Records that the connection of `history` has answered a query that was sent during `round`.
  void record_answer(const PublicKey& key, QueryRound round, const AcknowledgementHistory& history);

  /// Begins a round if it could confirm a revision that the current round cannot.
  void update_round(const Ledger& ledger, const RouterPositions& positions);
  [[nodiscard]] QueryRound get_round() const { return round_; }
  [[nodiscard]] Revision get_confirmed_revision(const Ledger& ledger) const;

 private:
  struct Answer {
    QueryRound round = 0;
    AcknowledgementHistory history;
  };

  std::map<PublicKey, Answer> answers_;
  QueryRound round_ = 0;
  /// The ledger's revision at the start of `round_`.
  Revision round_revision_ = 0;
  bool has_new_acknowledgement_ = false;
};

}  // namespace zanmere
