#include "alliance/state.h"

#include <algorithm>
#include <cctype>

#include "alliance/release.h"
#include "base/error.h"
#include "base/search.h"

namespace zanmere {

std::optional<std::size_t> find_replica_slot(const ReplicaSet& replicas, const PublicKey& key) {
  const ServerAddress* replica = find_by(replicas, &ServerAddress::key, key);
  if (replica == nullptr) return std::nullopt;
  return replica - replicas.data();
}

std::vector<PublicKey> list_replica_keys(const ReplicaSet& replicas) {
  return transform_elements(replicas, &ServerAddress::key);
}

std::optional<ReplicaConflict> find_replica_conflict(const ReplicaSet& replicas) {
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    for (std::size_t earlier_slot = 0; earlier_slot < slot; ++earlier_slot) {
      const ServerAddress& earlier = replicas[earlier_slot];
      if (earlier.key == replicas[slot].key || earlier.endpoint == replicas[slot].endpoint)
        return ReplicaConflict{earlier_slot, slot};
    }
  }
  return std::nullopt;
}

const Seed& Router::get_sending_seed() const noexcept {
  const Seed* active_seed = find_by(seeds, &Seed::phase, SeedPhase::kActive);
  return active_seed != nullptr ? *active_seed : seeds.front();
}

bool Router::is_settled() const noexcept { return get_sending_seed().phase == SeedPhase::kActive; }

AllianceDescriptor AllianceState::get_descriptor() const {
  return {id, name, version, replicas, recovery_key};
}

const Participant* AllianceState::find_participant(std::string_view participant_name) const {
  return find_by(participants, &Participant::name, participant_name);
}

const Participant* AllianceState::find_participant(ParticipantId participant_id) const {
  const auto match = std::ranges::lower_bound(participants, participant_id, {}, &Participant::id);
  return match != participants.end() && match->id == participant_id ? &*match : nullptr;
}

const Participant* AllianceState::find_child(const PublicKey& replica_key) const {
  for (const Participant& participant : participants) {
    if (std::ranges::count(participant.replica_keys, replica_key) > 0) return &participant;
  }
  return nullptr;
}

const Administrator* AllianceState::find_administrator(const PublicKey& key) const {
  return find_by(administrators, &Administrator::key, key);
}

std::optional<RouterLocation> AllianceState::find_router(const PublicKey& signing_key) const {
  for (const Participant& participant : participants) {
    for (const Router& router : participant.routers) {
      if (router.descriptor.signing_key == signing_key)
        return RouterLocation{&participant, &router};
    }
  }
  return std::nullopt;
}

bool AllianceState::is_unstarted(const Router& router) const {
  return witness_selection &&
         std::ranges::count(witness_selection->unstarted_routers, router.id) > 0;
}

ParticipantKind AllianceState::get_witness_server_kind() const {
  const bool has_borders =
      !participants.empty() &&
      std::ranges::any_of(participants.front().routers,
                          [&](const Router& router) { return !is_unstarted(router); });
  return has_borders ? ParticipantKind::kEdge : ParticipantKind::kAlliance;
}

std::vector<const Router*> AllianceState::list_server_candidates() const {
  const ParticipantKind kind = get_witness_server_kind();
  std::vector<const Router*> servers;
  for (const Participant& participant : participants) {
    if (participant.kind != kind) continue;
    for (const Router& router : participant.routers) {
      if (!router.is_switched_off && !is_unstarted(router)) servers.push_back(&router);
    }
  }
  return servers;
}

void validate_name(std::string_view name, std::string_view subject) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    throw InputError("{} {} must match [A-Za-z0-9][A-Za-z0-9._-]* and have at most {} characters",
                     subject, quote_text(name), kMaxLength);
  }
}

void validate_structure(const AllianceState& state) {
  if (state.active_version > get_own_release().supported_version)
    throw InputError("{}", describe_unsupported_version(state.active_version));
  if (state.participants.empty() || state.participants.front().kind != ParticipantKind::kEdge) {
    throw InputError("the state's first participant is not the edge");
  }
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const bool has_valid_seeds =
          !router.seeds.empty() && router.seeds.size() <= kMaxSeedCount &&
          std::ranges::max(router.seeds, {}, &Seed::selector).selector < kSeedSelectorCount;
      const bool is_border = participant.kind != ParticipantKind::kMember;
      if (!has_valid_seeds || is_border != router.descriptor.control.has_value()) {
        throw InputError("router {} has invalid seeds or endpoints",
                         quote_text(router.descriptor.name));
      }
    }
  }
}

}  // namespace zanmere
