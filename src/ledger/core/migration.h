#pragma once

#include "ledger/core/editor.h"

// Corrects what the rules before `kProtocolVersion4` have left in a state.

namespace zanmere {

/// If `next` activates that version or learns that its parent has, starts a `kAlignStage`
/// transition for each member's excluded addresses. Must precede `update_ownership`.
void start_stage_alignment(const AllianceState& previous, AllianceState& next);

/// Returns whether no alliance above is changing a stage that the transition depends on.
[[nodiscard]] bool can_align_stages(const AllianceState& state, const Transition& transition);

/// Gives each range of the transition the target stage of its member's nearest other addresses.
void align_stages(AllianceState& next, const Transition& transition);

/// If `next` activates that version, discards the exclusions of withdrawn addresses that
/// `make_report` has not reported. Must follow `update_ownership`.
void discard_unreported_exclusions(const AllianceState& previous, AllianceState& next);

/// Sets `Participant::self_relaxed` in the revision that activates that version.
void restore_self_relaxations(AllianceState& next, const std::vector<SelfRelaxation>& relaxations);

/// Finds in the audit log which members have made their own addresses announced.
class SelfRelaxationScanner {
 public:
  /// Returns whether `changes` need the result.
  [[nodiscard]] static bool is_required(const AllianceState& state,
                                        const std::vector<Change>& changes);

  [[nodiscard]] std::uint64_t get_entry_count() const { return entry_count_; }
  /// `entry` is the next one of the audit log of `state`.
  void scan_entry(const AllianceState& state, const AuditEntry& entry);
  [[nodiscard]] std::vector<SelfRelaxation> list_relaxations(const AllianceState& state) const;

 private:
  void scan_stage_change(const AllianceState& state, const PublicKey& actor_key,
                         const SetStage& change);

  std::uint64_t entry_count_ = 0;
  /// `Administrator::participant` of the last addition of each key.
  std::map<PublicKey, std::optional<std::string>> administrator_scopes_;
  /// By member name. The sets also have addresses that the member does not hold.
  std::map<std::string, RangeSet> relaxed_ranges_;
};

}  // namespace zanmere
