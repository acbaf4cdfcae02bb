#include "lease/witnesses.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/search.h"
#include "lease/witness_quorum.h"

namespace zanmere {
namespace {

using Routers = std::vector<const Router*>;

/// No router's name can begin with it.
constexpr std::string_view kReplicaNamePrefix = "@replica";
static_assert(kReplicaCount - kMinPrimaryWitnessCount == 1, "a selection drops one replica");

bool is_listed(const std::vector<RouterId>& identifiers, const Router& router) {
  return std::ranges::count(identifiers, router.id) > 0;
}

Routers list_candidates(const AllianceState& state, const Participant& participant,
                        const RouterPredicate& is_candidate) {
  Routers routers;
  for (const Router& router : participant.routers) {
    if (!router.is_switched_off && !state.is_unstarted(router) && is_candidate(router))
      routers.push_back(&router);
  }
  return routers;
}

/// Keeps at most `max_count` elements, and first those for which `is_preferred` holds.
template <typename Element>
void keep_preferred(std::vector<Element>& elements, std::size_t max_count,
                    const auto& is_preferred) {
  std::stable_partition(elements.begin(), elements.end(), is_preferred);
  elements.resize(std::min(elements.size(), max_count));
}

/// Returns at most the limit of each participant's server candidates for which `is_candidate`
/// holds. If there are more, `order_routers` moves the preferred ones to the front.
Routers select_servers(
    const AllianceState& state, const RouterPredicate& is_candidate,
    const std::function<void(Routers&)>& order_routers = [](Routers&) {}) {
  const ParticipantKind kind = state.get_witness_server_kind();
  Routers servers;
  for (const Participant& participant : state.participants) {
    if (participant.kind != kind) continue;
    Routers routers = list_candidates(state, participant, is_candidate);
    if (state.active_version >= kManyBordersVersion &&
        routers.size() > kMaxServerCountPerParticipant) {
      order_routers(routers);
      routers.resize(kMaxServerCountPerParticipant);
    }
    servers.insert(servers.end(), routers.begin(), routers.end());
  }
  return servers;
}

/// Returns the /24 or /48 of a border's control endpoint. No longer prefix is routed between
/// carriers, so borders in one such network probably fail together.
Address get_network(const Router& border) {
  Address address = border.descriptor.control.value().address;
  address.value >>= address.family == Family::kIpv4 ? 8 : 80;
  return address;
}

/// Orders running borders by their preference as servers: those that are not drained, then one of
/// each network, then those that are not `dropped`. A router with an old state knows only the
/// earlier servers, so a selection must not change without a cause.
void order_running_borders(Routers& borders, const std::vector<RouterId>& dropped) {
  std::ranges::stable_sort(borders, {}, [&](const Router* border) {
    return std::pair(border->is_drained, is_listed(dropped, *border));
  });
  std::map<Address, std::size_t> counts_by_network;
  std::map<const Router*, std::pair<bool, bool>> ranks;
  for (const Router* border : borders)
    ranks[border] = {border->is_drained, counts_by_network[get_network(*border)]++ > 0};
  std::ranges::stable_sort(borders, {}, [&](const Router* border) { return ranks.at(border); });
}

/// Returns the server candidates that are not among `witnesses`, as far as they may be dropped.
std::vector<RouterId> select_dropped_routers(const AllianceState& state,
                                             const std::vector<RouterId>& current,
                                             const Routers& witnesses) {
  Routers routers = state.list_server_candidates();
  const std::size_t max_count = routers.size() - std::min(routers.size(), kMinPrimaryWitnessCount);
  std::erase_if(routers,
                [&](const Router* router) { return std::ranges::count(witnesses, router) > 0; });
  keep_preferred(routers, max_count,
                 [&](const Router* router) { return is_listed(current, *router); });
  std::vector<RouterId> identifiers = transform_elements(routers, &Router::id);
  std::ranges::sort(identifiers);
  return identifiers;
}

std::vector<RouterId> select_auxiliary_routers(const AllianceState& state,
                                               const std::vector<RouterId>& current,
                                               const RouterPredicate& is_running) {
  const auto is_current = [&](const Router* router) { return is_listed(current, *router); };
  std::vector<Routers> voters;
  for (const Participant& participant : state.participants) {
    if (participant.kind == state.get_witness_server_kind()) continue;
    Routers routers = list_candidates(state, participant, is_running);
    keep_preferred(routers, kMaxAuxiliaryWitnessesPerVote, is_current);
    if (!routers.empty()) voters.push_back(std::move(routers));
  }
  keep_preferred(voters, kMaxAuxiliaryVoteCount,
                 [&](const Routers& routers) { return is_current(routers.front()); });
  std::vector<RouterId> identifiers;
  for (const Routers& routers : voters)
    std::ranges::transform(routers, std::back_inserter(identifiers), &Router::id);
  std::ranges::sort(identifiers);
  return identifiers;
}

WitnessKind get_witness_kind(const AllianceState& state, const Participant& participant) {
  if (participant.kind == state.get_witness_server_kind()) return WitnessKind::kPrimary;
  return participant.kind == ParticipantKind::kMember ? WitnessKind::kMember : WitnessKind::kChild;
}

bool are_replicas_selected(const AllianceState& state, const WitnessSelection& selection) {
  return (selection.keeps_replicas || !selection.auxiliary_routers.empty()) &&
         state.list_server_candidates().empty();
}

std::string format_replica_name(const AllianceState& state, std::size_t slot) {
  // The digits distinguish a replaced replica from its successor in `witness off`.
  return fmt::format("{}{}-{:.8}", kReplicaNamePrefix, slot, format_hex(state.replicas[slot].key));
}

std::vector<Witness> list_replica_witnesses(const AllianceState& state,
                                            const WitnessSelection& selection) {
  std::vector<Witness> witnesses;
  if (!are_replicas_selected(state, selection)) return witnesses;
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const PublicKey& key = state.replicas[slot].key;
    if (key != selection.dropped_replica)
      witnesses.push_back({format_replica_name(state, slot), key});
  }
  return witnesses;
}

/// Returns the unstarted routers of the participants that still run too few routers. Promoting the
/// first of several borders would let its failure alone block every change.
std::vector<RouterId> select_unstarted_routers(const AllianceState& state,
                                               const RouterPredicate& is_running) {
  std::vector<RouterId> identifiers;
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      if (state.is_unstarted(router) &&
          std::cmp_less(std::ranges::count_if(participant.routers, is_running),
                        std::min(participant.routers.size(), kMinPrimaryWitnessCount)))
        identifiers.push_back(router.id);
    }
  }
  std::ranges::sort(identifiers);
  return identifiers;
}

}  // namespace

bool is_replica_witness(const Witness& witness) {
  return witness.name.starts_with(kReplicaNamePrefix);
}

bool has_replica_witness_name(const AllianceState& state, std::string_view name) {
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (name == format_replica_name(state, slot)) return true;
  }
  return false;
}

std::vector<const Router*> list_witness_servers(const AllianceState& state) {
  const std::vector<RouterId> dropped =
      limit_selection(state, state.witness_selection.value_or(WitnessSelection{})).dropped_routers;
  const auto keep_witnesses_first = [&](Routers& borders) {
    std::stable_partition(borders.begin(), borders.end(),
                          [&](const Router* border) { return !is_listed(dropped, *border); });
  };
  return select_servers(
      state, [](const Router& /*router*/) { return true; }, keep_witnesses_first);
}

std::vector<ServerAddress> list_witness_addresses(const AllianceState& state,
                                                  const ReplicaSet& replicas) {
  std::vector<ServerAddress> addresses;
  for (const Router* border : list_witness_servers(state))
    addresses.push_back({border->descriptor.signing_key, border->descriptor.control.value()});
  if (addresses.empty()) addresses.assign(replicas.begin(), replicas.end());
  return addresses;
}

WitnessSelection limit_selection(const AllianceState& state, const WitnessSelection& selection) {
  const std::vector<RouterId>& dropped = selection.dropped_routers;
  const std::vector<RouterId>& auxiliary = selection.auxiliary_routers;
  const auto is_retained = [&](const Router& router) { return !is_listed(dropped, router); };
  WitnessSelection limited{
      select_dropped_routers(state, dropped, select_servers(state, is_retained)),
      select_auxiliary_routers(state, auxiliary,
                               [&](const Router& router) { return is_listed(auxiliary, router); })};
  limited.keeps_replicas = selection.keeps_replicas && state.list_server_candidates().empty();
  if (state.witness_selection)
    limited.unstarted_routers = state.witness_selection->unstarted_routers;
  if (are_replicas_selected(state, limited)) limited.dropped_replica = selection.dropped_replica;
  return limited;
}

void apply_selection(AllianceState& state, const WitnessSelection& selection) {
  if (state.witness_selection) {
    std::erase_if(state.witness_selection->unstarted_routers, [&](RouterId id) {
      return std::ranges::count(selection.unstarted_routers, id) == 0;
    });
  }
  state.witness_selection = limit_selection(state, selection);
}

void record_unstarted_borders(const AllianceState& previous, AllianceState& next) {
  if (next.active_version < kProtocolVersion4 || !next.witness_selection ||
      next.last_identifier == previous.last_identifier)
    return;
  const auto is_new = [&](const PublicKey& key) { return !previous.find_router(key); };
  std::vector<RouterId>& identifiers = next.witness_selection->unstarted_routers;
  // Without the edge's new borders, those of a new child can be the primary witnesses.
  while (is_quorum(list_witnesses(next), [&](const Witness& witness) {
    return !is_replica_witness(witness) && is_new(witness.key);
  })) {
    for (const Router* border : next.list_server_candidates()) {
      if (is_new(border->descriptor.signing_key)) identifiers.push_back(border->id);
    }
  }
  std::ranges::sort(identifiers);
}

std::vector<Witness> list_witnesses(const AllianceState& state,
                                    const std::optional<WitnessSelection>& selection) {
  const WitnessSelection limited = limit_selection(state, selection.value_or(WitnessSelection{}));
  std::vector<Witness> witnesses = list_replica_witnesses(state, limited);
  for (const Participant& participant : state.participants) {
    const WitnessKind kind = get_witness_kind(state, participant);
    const auto is_selected = [&](const Router& router) {
      return kind == WitnessKind::kPrimary ? !is_listed(limited.dropped_routers, router)
                                           : is_listed(limited.auxiliary_routers, router);
    };
    for (const Router* router : list_candidates(state, participant, is_selected)) {
      witnesses.push_back(
          {.name = router->descriptor.name, .key = router->descriptor.signing_key, .kind = kind});
      if (selection && participant.kind != ParticipantKind::kEdge)
        witnesses.back().participant = participant.id;
    }
  }
  return witnesses;
}

WitnessSelection select_witnesses(const AllianceState& state, const RouterPredicate& is_running) {
  const WitnessSelection current =
      limit_selection(state, state.witness_selection.value_or(WitnessSelection{}));
  const Routers servers = select_servers(state, is_running, [&](Routers& borders) {
    order_running_borders(borders, current.dropped_routers);
  });
  WitnessSelection selection{
      .dropped_routers = select_dropped_routers(state, current.dropped_routers, servers),
      .auxiliary_routers = select_auxiliary_routers(state, current.auxiliary_routers, is_running),
      .unstarted_routers = select_unstarted_routers(state, is_running)};
  if (selection.unstarted_routers != current.unstarted_routers) {
    AllianceState promoted = state;
    promoted.witness_selection->unstarted_routers = selection.unstarted_routers;
    return select_witnesses(promoted, is_running);
  }
  if (!are_replicas_selected(state, current) || are_replicas_selected(state, selection))
    return selection;
  // The replicas stay witnesses, because routers that are cut off from the leader depend on them.
  if (state.active_version >= kProtocolVersion4) {
    selection.keeps_replicas = true;
  } else {
    selection.auxiliary_routers = {current.auxiliary_routers.front()};
  }
  return selection;
}

std::optional<PublicKey> select_dropped_replica(const AllianceState& state,
                                                const ReplicaPredicate& is_running) {
  std::optional<PublicKey> key;
  // The replicas start their witnesses only once they are appointed.
  if (!state.witness_selection || !are_replicas_selected(state, *state.witness_selection))
    return key;
  for (const ServerAddress& replica : state.replicas) {
    if (!is_running(replica) && (!key || replica.key == state.witness_selection->dropped_replica))
      key = replica.key;
  }
  return key;
}

}  // namespace zanmere
