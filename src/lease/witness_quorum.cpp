#include "lease/witness_quorum.h"

namespace zanmere {
namespace {

/// The weight of one vote. Every possible number of a participant's witnesses divides it.
constexpr std::size_t kVoteWeight = 720'720;
static_assert(kMaxRoutersPerMember <= 16);

struct Voter {
  WitnessKind kind;
  std::size_t witness_count = 0;
  std::size_t included_count = 0;

  [[nodiscard]] std::size_t get_included_weight() const {
    if (kind == WitnessKind::kPrimary) return kVoteWeight * included_count / witness_count;
    return 2 * included_count >= witness_count ? kVoteWeight : 0;
  }
};

std::vector<Voter> list_voters(std::span<const Witness> witnesses,
                               const WitnessPredicate& is_included) {
  std::vector<Voter> voters;
  std::optional<ParticipantId> participant;
  for (const Witness& witness : witnesses) {
    if (!witness.participant || witness.participant != participant)
      voters.push_back({witness.kind});
    participant = witness.participant;
    ++voters.back().witness_count;
    if (is_included(witness)) ++voters.back().included_count;
  }
  return voters;
}

}  // namespace

bool is_quorum(std::span<const Witness> witnesses, const WitnessPredicate& is_included) {
  const std::vector<Voter> voters = list_voters(witnesses, is_included);
  bool has_any_primary = false;
  bool has_every_primary = true;
  std::size_t weight = 0;
  std::size_t voter_count = 0;
  std::size_t member_count = 0;
  for (const Voter& voter : voters) {
    if (voter.kind == WitnessKind::kPrimary) {
      has_any_primary |= voter.included_count > 0;
      has_every_primary &= voter.included_count == voter.witness_count;
    }
    if (voter.get_included_weight() == 0) continue;
    weight += voter.get_included_weight();
    ++voter_count;
    if (voter.kind == WitnessKind::kMember) ++member_count;
  }
  const std::size_t total_weight = kVoteWeight * voters.size();
  const bool wins_tie = 2 * weight == total_weight && member_count <= 1 &&
                        voter_count >= std::min<std::size_t>(2, voters.size());
  return has_any_primary && (has_every_primary || 2 * weight > total_weight || wins_tie);
}

}  // namespace zanmere
