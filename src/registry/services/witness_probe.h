#pragma once

#include <functional>
#include <map>

#include "alliance/change.h"
#include "ledger/core/ledger.h"

namespace zanmere {

/// Finds the witnesses that have just failed, before the leader saves a change that takes something
/// from a member. That member then counts as lacking every revision. If it and the failed witnesses
/// were a quorum, the leader could neither confirm the change nor drop them.
class WitnessProbe {
 public:
  using KeyPredicate = std::function<bool(const PublicKey&)>;

  /// Returns whether `changes` take addresses or a router from a member that is a witness.
  [[nodiscard]] static bool is_required(const Ledger& ledger, const std::vector<Change>& changes);

  /// Makes an answer due from each witness of `ledger`.
  void start_probe(const Ledger& ledger, BootTime now);
  void record_answer(const PublicKey& key) { start_times_.erase(key); }
  /// Forgets the witnesses whose failure their missing lease requests show by `now`.
  void expire_probes(BootTime now);

  [[nodiscard]] bool is_awaited(const PublicKey& key) const { return start_times_.contains(key); }
  [[nodiscard]] bool has_timed_out(const PublicKey& key, BootTime now) const;
  /// Returns whether one member and the witnesses that have not answered the probe of `start_time`
  /// are a quorum. Returns false if dropping the silent and timed-out ones cannot end that.
  [[nodiscard]] bool delays_change(const Ledger& ledger, BootTime start_time,
                                   const KeyPredicate& is_silent, BootTime now) const;

 private:
  [[nodiscard]] bool is_awaited_since(const PublicKey& key, BootTime time) const;

  /// The start of each witness's oldest unanswered probe, by signing key.
  std::map<PublicKey, BootTime> start_times_;
};

}  // namespace zanmere
