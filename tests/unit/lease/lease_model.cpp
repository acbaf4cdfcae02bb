#include "unit/lease/lease_model.h"

#include <array>
#include <bitset>
#include <deque>
#include <string_view>
#include <unordered_set>

#include "lease/witness_quorum.h"

namespace zanmere::lease_model {
namespace {

/// A set of witnesses, one bit per index.
using Mask = std::uint8_t;
/// For each revision, the witnesses that have attested to a requester that they have nothing newer.
using Evidence = std::array<Mask, kMaxSetCount>;

struct State {
  std::array<std::uint8_t, kMaxWitnessCount> revisions{};
  /// The witnesses that have had no lease since their restart, and what they have collected.
  Mask recovering = 0;
  std::array<Evidence, kMaxWitnessCount> recovery_evidence{};
  std::uint8_t restart_count = 0;

  std::uint8_t confirmed_revision = 0;
  /// The revision that the leader tries to confirm, or 0.
  std::uint8_t target_revision = 0;
  /// The running processes that have acknowledged the target before the second round.
  Mask acknowledged = 0;
  bool is_in_second_round = false;
  Mask verified = 0;
  /// What a router has collected since the last confirmation.
  Evidence late_evidence{};

  /// What the silent router has obtained, and who knows or suspects that.
  Evidence silent_evidence{};
  bool has_registry_lease = false;
  Mask suspects_lease = 0;
  bool leader_suspects_lease = false;
  /// The witnesses that have reported no attestation to the silent router.
  Mask reported = 0;
  bool is_settled = false;

  bool operator==(const State&) const = default;
};

struct StateHash {
  std::size_t operator()(const State& state) const {
    static_assert(alignof(State) == 1, "the hash covers every byte, so there must be no padding");
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof(state)});
  }
};

class Explorer {
 public:
  explicit Explorer(const Config& config) : config_(config), last_revision_(config.sets.size()) {
    if (config.faulty_index) faulty_ = 1 << *config.faulty_index;
    for (std::size_t revision = 0; revision < last_revision_; ++revision) {
      for (const Witness& witness : config.sets[revision])
        witness_count_ = std::max<std::size_t>(witness_count_, witness.key[0] + 1);
      for (std::size_t mask = 0; mask < quorums_.at(revision).size(); ++mask) {
        quorums_[revision][mask] = is_quorum(config.sets[revision], [&](const Witness& witness) {
          return (mask >> witness.key[0] & 1) != 0;
        });
      }
    }
  }

  Result explore_states() {
    Result result;
    add_successor({}, [](State& /*next*/) {});
    for (; !queue_.empty() && !result.is_violated; queue_.pop_front()) {
      const State& state = queue_.front();
      result.is_violated = violates_property(state);
      result.can_complete |=
          config_.checks_settlement ? state.is_settled : state.confirmed_revision == last_revision_;
      for (std::size_t index = 0; index < witness_count_; ++index) {
        if (index != config_.faulty_index) add_witness_steps(state, index);
      }
      add_confirmation_steps(state);
      if (config_.checks_settlement) add_settlement_steps(state);
    }
    result.state_count = visited_.size();
    return result;
  }

 private:
  [[nodiscard]] bool has_rule(Omission rule) const { return config_.omission != rule; }

  [[nodiscard]] bool can_renew(const Evidence& evidence, std::size_t revision) const {
    return revision == last_revision_ || quorums_[revision][evidence[revision] | faulty_];
  }

  /// Returns whether the leader finds no quorum without `excluded` in revisions [`first`, `end`).
  [[nodiscard]] bool blocks_quorums(Mask excluded, std::size_t first, std::size_t end) const {
    if (!has_rule(Omission::kSuspicion)) excluded |= faulty_;
    for (std::size_t revision = first; revision < end; ++revision) {
      if (quorums_[revision][static_cast<Mask>(~excluded)]) return false;
    }
    return true;
  }

  [[nodiscard]] bool violates_property(const State& state) const {
    for (std::size_t revision = 0; revision < state.confirmed_revision; ++revision) {
      if (can_renew(state.late_evidence, revision)) return true;
      if (state.is_settled && can_renew(state.silent_evidence, revision)) return true;
    }
    return state.is_settled && state.has_registry_lease;
  }

  void add_attestation(const State& state, std::size_t index, Evidence& evidence) const {
    if ((state.recovering >> index & 1) != 0) return;
    for (std::size_t revision = state.revisions[index]; revision < last_revision_; ++revision)
      evidence[revision] |= 1 << index;
  }

  void add_successor(State state, const auto& apply_step) {
    apply_step(state);
    for (std::size_t index = 0; index < witness_count_; ++index) {
      if (state.confirmed_revision > 0) add_attestation(state, index, state.late_evidence);
      for (std::size_t requester = 0; requester < witness_count_; ++requester) {
        if ((state.recovering >> requester & 1) != 0)
          add_attestation(state, index, state.recovery_evidence[requester]);
      }
    }
    if (visited_.insert(state).second) queue_.push_back(state);
  }

  void add_witness_steps(const State& state, std::size_t index) {
    const Mask bit = 1 << index;
    const std::uint8_t own_revision = state.revisions[index];
    for (std::size_t revision = 0; revision <= last_revision_; ++revision) {
      if (revision > own_revision)
        add_successor(state, [&](State& next) { next.revisions[index] = revision; });
      if (state.restart_count == config_.max_restart_count) continue;
      add_successor(state, [&](State& next) {
        ++next.restart_count;
        next.revisions[index] = revision;
        next.recovery_evidence[index] = {};
        next.acknowledged &= ~bit;
        if (has_rule(Omission::kRecovery)) next.recovering |= bit;
        if (config_.checks_settlement) next.suspects_lease |= bit;
        if (!has_rule(Omission::kWitnessUptime)) next.suspects_lease &= ~bit;
      });
    }
    if ((state.recovering & bit) != 0 && can_renew(state.recovery_evidence[index], own_revision)) {
      add_successor(state, [&](State& next) {
        next.recovering &= ~bit;
        next.recovery_evidence[index] = {};
      });
    }
    if (state.target_revision == 0 || own_revision < state.target_revision) return;
    add_successor(state, [&](State& next) {
      if (!state.is_in_second_round) next.acknowledged |= bit;
      if (state.is_in_second_round || !has_rule(Omission::kSecondRound))
        next.verified |= next.acknowledged & bit;
    });
  }

  void add_confirmation_steps(const State& state) {
    const auto set_target = [](State& next, std::uint8_t revision) {
      next.target_revision = revision;
      next.acknowledged = next.verified = 0;
      next.is_in_second_round = false;
    };
    for (std::size_t target = state.confirmed_revision + 1; target <= last_revision_; ++target)
      add_successor(state, [&](State& next) { set_target(next, target); });
    if (state.target_revision == 0) return;
    add_successor(state, [](State& next) { next.is_in_second_round = true; });
    const std::size_t first_revision =
        has_rule(Omission::kEarlierSets) ? state.confirmed_revision : state.target_revision - 1;
    if (!blocks_quorums(state.verified, first_revision, state.target_revision)) return;
    add_successor(state, [&](State& next) {
      next.confirmed_revision = state.target_revision;
      next.late_evidence = {};
      set_target(next, 0);
    });
  }

  void add_settlement_steps(const State& state) {
    const bool is_confirmed = state.confirmed_revision == last_revision_;
    for (std::size_t index = 0; index < witness_count_; ++index) {
      const Mask bit = 1 << index;
      if (index == config_.faulty_index) continue;
      if (state.revisions[index] < last_revision_) {
        add_successor(state, [&](State& next) {
          add_attestation(state, index, next.silent_evidence);
          next.suspects_lease |= bit;
        });
      } else if ((state.suspects_lease & bit) == 0 &&
                 (is_confirmed || !has_rule(Omission::kReportAfterConfirmation))) {
        add_successor(state, [&](State& next) { next.reported |= bit; });
      }
    }
    if (state.target_revision == 0 && state.confirmed_revision == 0) {
      add_successor(
          state, [](State& next) { next.has_registry_lease = next.leader_suspects_lease = true; });
      add_successor(state, [&](State& next) {
        next.leader_suspects_lease = has_rule(Omission::kLeaderUptime);
      });
    }
    const std::size_t first_revision = has_rule(Omission::kRetiredSets) ? 0 : last_revision_ - 1;
    if (is_confirmed && !state.leader_suspects_lease &&
        blocks_quorums(state.reported, first_revision, last_revision_)) {
      add_successor(state, [](State& next) { next.is_settled = true; });
    }
  }

  const Config& config_;
  std::size_t last_revision_;
  std::size_t witness_count_ = 0;
  Mask faulty_ = 0;
  /// By revision and `Mask`.
  std::array<std::bitset<256>, kMaxSetCount> quorums_;
  std::unordered_set<State, StateHash> visited_;
  std::deque<State> queue_;
};

}  // namespace

Result explore_states(const Config& config) { return Explorer(config).explore_states(); }

}  // namespace zanmere::lease_model
