#include "registry/services/witness_probe.h"

#include "base/search.h"
#include "lease/lease.h"
#include "lease/witness_quorum.h"
#include "lease/witnesses.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerTimeout = 1500ms;
constexpr Duration kProbeLifetime = 2 * kLeaseRenewalInterval;

bool is_withdrawal(const Change& change, const Participant& member) {
  if (const auto* removal = std::get_if<RemoveParticipant>(&change))
    return removal->name == member.name;
  if (const auto* revocation = std::get_if<RevokeRouter>(&change)) {
    return std::ranges::any_of(member.routers, [&](const Router& router) {
      return router.descriptor.name == revocation->name;
    });
  }
  const auto* update = std::get_if<UpdatePrefixes>(&change);
  using enum PrefixAction;
  return update != nullptr && update->participant == member.name &&
         (update->action == kRemove || update->action == kExclude || update->action == kUnshare);
}

bool is_quorum_with_one_member(std::span<const Witness> witnesses,
                               const WitnessPredicate& is_included) {
  return std::ranges::any_of(witnesses, [&](const Witness& member) {
    return member.kind == WitnessKind::kMember && is_quorum(witnesses, [&](const Witness& witness) {
             return witness.participant == member.participant || is_included(witness);
           });
  });
}

/// Returns `witnesses` without the failed ones that a selection may drop.
std::vector<Witness> list_retained_witnesses(std::span<const Witness> witnesses,
                                             const WitnessPredicate& has_failed) {
  std::size_t primary_count = std::ranges::count(witnesses, WitnessKind::kPrimary, &Witness::kind);
  std::vector<Witness> retained;
  for (const Witness& witness : witnesses) {
    const bool is_primary = witness.kind == WitnessKind::kPrimary;
    if (!has_failed(witness) || (is_primary && primary_count <= kMinPrimaryWitnessCount)) {
      retained.push_back(witness);
    } else if (is_primary) {
      --primary_count;
    }
  }
  return retained;
}

}  // namespace

bool WitnessProbe::is_required(const Ledger& ledger, const std::vector<Change>& changes) {
  const auto is_affected = [&](const Witness& witness) {
    if (witness.kind != WitnessKind::kMember || !witness.participant) return false;
    const Participant* member = ledger.state.find_participant(*witness.participant);
    return member != nullptr && std::ranges::any_of(changes, [&](const Change& change) {
             return is_withdrawal(change, *member);
           });
  };
  return std::ranges::any_of(ledger.witness_sets, [&](const WitnessSet& set) {
    return std::ranges::any_of(set.witnesses, is_affected);
  });
}

void WitnessProbe::start_probe(const Ledger& ledger, BootTime now) {
  for (const WitnessSet& set : ledger.witness_sets) {
    for (const Witness& witness : set.witnesses) {
      if (!witness.is_switched_off) start_times_.emplace(witness.key, now);
    }
  }
}

void WitnessProbe::expire_probes(BootTime now) {
  std::erase_if(start_times_,
                [&](const auto& entry) { return entry.second + kProbeLifetime <= now; });
}

bool WitnessProbe::is_awaited_since(const PublicKey& key, BootTime time) const {
  return get_or_default(start_times_, key, BootTime::max()) <= time;
}

bool WitnessProbe::has_timed_out(const PublicKey& key, BootTime now) const {
  return is_awaited_since(key, now - kAnswerTimeout);
}

bool WitnessProbe::delays_change(const Ledger& ledger, BootTime start_time,
                                 const KeyPredicate& is_silent, BootTime now) const {
  const auto is_unanswered = [&](const Witness& witness) {
    return is_awaited_since(witness.key, start_time);
  };
  const auto has_failed = [&](const Witness& witness) {
    return has_timed_out(witness.key, now) || (is_awaited(witness.key) && is_silent(witness.key));
  };
  bool has_quorum = false;
  for (const WitnessSet& set : ledger.witness_sets) {
    if (is_quorum(set.witnesses, has_failed) ||
        is_quorum_with_one_member(list_retained_witnesses(set.witnesses, has_failed), has_failed))
      return false;
    has_quorum |= is_quorum_with_one_member(set.witnesses, is_unanswered);
  }
  return has_quorum;
}

}  // namespace zanmere
