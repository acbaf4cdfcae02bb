// The operations of `Administration` that change stages and senders.

#include "simulation/administration.h"

namespace zanmere::simulation {

void Administration::start_life_cycle_operation() {
  Alliance& alliance = scheduler_.draw_element(federation_.alliances);
  Alliance& other_alliance = scheduler_.draw_element(federation_.alliances);
  const Participant* owner = draw_participant(alliance);
  const Participant* other = draw_participant(other_alliance);
  if (owner == nullptr || owner->prefixes.empty() || other == nullptr)
    return join_member(alliance, {.is_trial = true});
  const Prefix prefix = scheduler_.draw_element(owner->prefixes);
  const auto set_stage = [&](Stage stage) {
    submit_change(alliance, SetStage{owner->name, {prefix}, stage});
  };
  const Continuation operations[] = {
      [&] { join_member(alliance, {.is_trial = true}); },
      [&] { add_prefix(alliance, owner->name, draw_prefix(), {.is_trial = true}); },
      [&] { set_stage(Stage::kEnforced); },
      [&] { set_stage(Stage::kTrial); },
      [&] { leave_alliance(alliance, *owner); },
      [&] {
        grant_right(other_alliance, {other->name, PrefixAction::kShare, {prefix}});
      },
      [&] {
        grant_right(other_alliance, {other->name, PrefixAction::kTransfer, {prefix}});
      },
      [&] {
        grant_right(other_alliance, {other->name, PrefixAction::kPrepareTransfer, {prefix}});
      },
      [&] { withdraw_rights(); },
  };
  scheduler_.draw_element(operations)();
}

void Administration::finish_life_cycles() {
  for (Alliance& alliance : federation_.alliances) {
    for (const Participant& participant : alliance.get_state().participants) {
      if (!participant.incoming_prefixes.empty()) cancel_transfers(alliance, participant);
    }
  }
  submit_change(federation_.alliances[0],
                SetStage{.prefixes = {make_block_prefix(0, kBlockCount)}});
}

void Administration::cancel_transfers(Alliance& alliance, const Participant& receiver) {
  submit_change(alliance, UpdatePrefixes{receiver.name, PrefixAction::kRemove,
                                         receiver.incoming_prefixes.to_vector()});
}

void Administration::leave_alliance(Alliance& alliance, const Participant& member) {
  submit_change(alliance, SetStage{member.name, member.prefixes.to_vector(), Stage::kAnnounced},
                [this, &alliance, name = member.name] {
                  submit_change(alliance, RemoveParticipant{.name = name, .has_left = true});
                });
}

void Administration::grant_right(Alliance& alliance, const UpdatePrefixes& update,
                                 const Continuation& continuation) {
  const Continuation submit_update = [=, this, &alliance] {
    submit_change(alliance, update, continuation);
  };
  const auto& delegation = alliance.get_state().delegation;
  if (!delegation || delegation->ranges.contains(update.prefixes[0])) return submit_update();
  grant_right(*alliance.parent, {alliance.descriptor.name, update.action, update.prefixes},
              submit_update);
}

void Administration::withdraw_rights() {
  for (Alliance& alliance : federation_.alliances) {
    for (const Participant& participant : alliance.get_state().participants) {
      if (!participant.shared.empty() && scheduler_.draw_boolean(50)) {
        return submit_change(alliance, UpdatePrefixes{participant.name, PrefixAction::kUnshare,
                                                      participant.shared.to_prefixes()});
      }
      if (!participant.incoming_prefixes.empty() && scheduler_.draw_boolean(30))
        return cancel_transfers(alliance, participant);
    }
  }
}

}  // namespace zanmere::simulation
