// How a border reconnects the registries of its two alliances (see subscription.h).

#include "control/subscription.h"

namespace zanmere {
namespace {

bool has_outdated_replicas(const PublicKey& border_key, const AllianceState& source,
                           const AllianceState& target) {
  if (target.parent && target.parent->id == source.id) {
    return std::ranges::find_first_of(source.replicas, target.parent->replicas) ==
           source.replicas.end();
  }
  const auto border = target.find_router(border_key);
  return border && border->participant->kind == ParticipantKind::kAlliance &&
         std::ranges::find_first_of(source.replicas, border->participant->replica_keys, {},
                                    &ServerAddress::key) == source.replicas.end();
}

}  // namespace

void Subscription::relay_successions(const Subscription& source, BootTime now) {
  if (now < next_succession_relay_time_) return;
  next_succession_relay_time_ = now + kLeaseRenewalInterval / 2;
  const SignedStatePointer& state = source.get_state();
  const auto leader = get_leader_connection();
  if (!state || state->successions.empty() || !leader || !get_state() ||
      !has_outdated_replicas(own_key_, state->state, get_state()->state))
    return;
  for (const StateCertificate& certificate : state->successions)
    transport_.send(*leader, encode_message(Succession{certificate}));
}

}  // namespace zanmere
