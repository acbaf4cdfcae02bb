#include "ledger/addresses/departures.h"

#include "base/error.h"
#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/command.h"

namespace zanmere {
namespace {

void require_member(const Participant& participant) {
  if (participant.kind != ParticipantKind::kMember)
    throw InputError("{} is an alliance; its members leave one by one", participant.name);
}

RangeSet find_tagged_ranges(const AllianceState& state, const Participant& member) {
  const RangeSet held = member.owned | member.pending | member.receivable;
  return held - (state.stages.untagged - collect_unsettled_ranges(state));
}

/// Returns the revision with the next step of the departure of `member`, if that is due.
std::optional<AllianceState> make_departure_step(const Ledger& ledger, const Participant& member) {
  const AllianceState& state = ledger.state;
  if (member.has_left()) {
    if (ledger.settled_revision < member.departure_revision) return std::nullopt;
    return edit_state(ledger, {RemoveParticipant{member.name}}, {});
  }
  const RangeSet tagged = find_tagged_ranges(state, member);
  // These are settled at a higher stage, because a command without the member's name raised them.
  const RangeSet raised =
      (tagged & member.owned) - state.stages.untagged - collect_unsettled_ranges(state);
  if (!tagged.empty() && raised.empty()) return std::nullopt;
  AllianceState next = begin_revision(state);
  perform_action(next, AddressAction::kStopTagging, raised);
  if (tagged.empty())
    find_by(next.participants, &Participant::id, member.id)->departure_revision =
        next.version.revision;
  return next;
}

}  // namespace

void validate_departure_start(const Participant& member) {
  require_member(member);
  // `receivable` also has the member's own addresses in a transfer, which a cancelled one can
  // cover.
  const PrefixList incoming =
      (member.receivable - member.owned).select_overlapping(member.incoming_prefixes);
  if (incoming.empty()) return;
  throw InputError(
      "{} cannot leave while {} is being transferred to it; `prefix remove` cancels that",
      member.name, to_string(*incoming.begin()));
}

void start_departure(AllianceState& next, Participant& member) {
  validate_departure_start(member);
  for (const Participant& receiver : next.participants) {
    const RangeSet moving =
        member.owned & predict_claim(next, select_committed_transfers(next, receiver));
    if (moving.empty()) continue;
    throw InputError("{} cannot leave until {} has moved to {}; `prefix remove {}` cancels that",
                     member.name, describe_ranges(moving), receiver.name, receiver.name);
  }
  member.departure_requests.push_back(next.version.revision);
  withdraw_prefixes(next, member, PrefixList(member.incoming_prefixes));
  const RangeSet held = get_held_ranges(member);
  // The receiver of a transfer would otherwise get the addresses as announced.
  perform_action(next, AddressAction::kCancelTransfer, held);
  perform_action(next, AddressAction::kStopTagging, held);
}

void refuse_leaving_member(const Participant& member) {
  if (!member.departure_requests.empty()) throw InputError("member {} is leaving", member.name);
}

void validate_departure(const AllianceState& state, const Participant& member) {
  require_member(member);
  const RangeSet tagged = find_tagged_ranges(state, member);
  if (!tagged.empty() && !member.has_left()) {
    throw InputError("{} cannot leave while the traffic of {} may still be tagged", member.name,
                     describe_ranges(tagged));
  }
}

void record_departure(Ledger& ledger, const Participant* member) {
  for (RevokedKey& entry : ledger.revoked_keys)
    entry.has_left |= member != nullptr && entry.participant == member->id;
}

void track_self_relaxation(const AllianceState& previous, AllianceState& next,
                           const PublicKey& actor_key, const std::vector<Change>& changes) {
  const Administrator* actor = previous.find_administrator(actor_key);
  if (actor == nullptr || !tracks_holders(next)) return;
  for (const Change& change : changes) {
    if (const auto* removal = std::get_if<RemoveParticipant>(&change)) {
      const Participant* member = previous.find_participant(removal->name);
      if (member != nullptr && !removal->has_left && !member->has_left())
        perform_action(next, AddressAction::kEnforce,
                       member->self_relaxed & get_held_ranges(*member));
    }
    if (const auto* update = std::get_if<UpdatePrefixes>(&change);
        update != nullptr && update->action == PrefixAction::kRemove) {
      const Participant* member = previous.find_participant(update->participant);
      if (member == nullptr || !member->departure_requests.empty()) continue;
      const RangeSet relaxed =
          member->self_relaxed & get_held_ranges(*member) & RangeSet(update->prefixes);
      perform_action(next, AddressAction::kEnforce,
                     relaxed - find_claim(next, member->id, relaxed));
    }
    const auto* stage = std::get_if<SetStage>(&change);
    if (stage == nullptr) continue;
    const RangeSet ranges(stage->prefixes);
    for (Participant& member : next.participants) {
      if (stage->participant.value_or(member.name) != member.name) continue;
      RangeSet& relaxed = member.self_relaxed;
      if (actor->participant) {
        relaxed =
            relaxed | (get_held_ranges(member) - compute_detached_target(previous).unenforced);
      } else {
        relaxed = ranges.empty() ? RangeSet() : relaxed - ranges;
      }
    }
  }
}

bool advance_departures(Ledger& ledger) {
  for (const Participant& member : ledger.state.participants) {
    if (member.departure_requests.empty()) continue;
    if (std::optional<AllianceState> next = make_departure_step(ledger, member)) {
      commit_revision(ledger, std::move(*next));
      return true;
    }
  }
  return false;
}

}  // namespace zanmere
