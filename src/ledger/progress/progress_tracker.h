#pragma once

#include <deque>
#include <optional>

#include "ledger/core/command.h"
#include "ledger/progress/progress.h"

namespace zanmere {

/// When this process first saw a revision counter reach each of its recent values. That is never
/// earlier than the true time, so a timeout measured from it is safe on any replica.
class RevisionHistory {
 public:
  void record_revision(Revision revision, BootTime now);
  /// Returns `delay` after the counter reached `revision`, or `BootTime::max()` if it has not.
  [[nodiscard]] BootTime get_deadline(Revision revision, Duration delay) const;
  /// Returns the counter's value at `time`, or 0 if that is unknown.
  [[nodiscard]] Revision get_revision(BootTime time) const;

 private:
  struct Entry {
    Revision revision;
    BootTime time;
  };
  std::deque<Entry> entries_;
};

/// Completes `RecordProgress` commands with what follows from timeouts.
class ProgressTracker {
 public:
  struct Result {
    /// Absent if there is nothing new to record.
    std::optional<RecordProgress> command;
    BootTime next_deadline = BootTime::max();
  };

  /// Every replica calls this, so that timeouts continue under a new leader.
  void observe_ledger(const Ledger& ledger, BootTime now);
  /// Requires `observe_ledger` to have seen `ledger`. `progress` is what routers have reported.
  [[nodiscard]] Result compute_progress(const Ledger& ledger, RecordProgress progress,
                                        BootTime now) const;

 private:
  RevisionHistory confirmations_;
  RevisionHistory settlements_;
};

}  // namespace zanmere
