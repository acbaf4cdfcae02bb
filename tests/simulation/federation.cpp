#include "simulation/federation.h"

#include <bit>

#include "ledger/core/ledger_encoder.h"
#include "simulation/invariants.h"

namespace zanmere::simulation {

Prefix make_block_prefix(unsigned block, unsigned block_count) {
  const Address address{Family::kIpv4, 0x0A000000 + (block - block % block_count) * 256};
  return make_prefix(address, 24 - std::countr_zero(block_count));
}

Federation::Federation(Scheduler& federation_scheduler, unsigned min_border_count, bool is_flat)
    : scheduler(federation_scheduler), network(scheduler), min_border_count_(min_border_count) {
  Alliance& root = alliances.emplace_back(network, "root", nullptr);
  root.has_members = is_flat;
  populate_alliance(root, 0, kBlockCount);
}

RouterHost& Federation::create_member_router(Alliance& alliance, const std::string& member) {
  return create_router(member, alliance, nullptr);
}

RouterHost& Federation::create_border(Alliance& alliance) {
  return create_router(alliance.descriptor.name, *alliance.parent, &alliance);
}

RouterHost& Federation::create_router(const std::string& participant, Alliance& upper,
                                      Alliance* lower) {
  return routers.emplace_back(network, generate_name(participant + ".router"), participant, upper,
                              lower,
                              [this](const RouterHost& router) { check_router(*this, router); });
}

std::string Federation::generate_name(std::string_view kind) {
  return fmt::format("{}{}", kind, ++name_count_);
}

RouterHost& Federation::get_router(const Endpoint& endpoint) const {
  return dynamic_cast<RouterHost&>(network.get_host(endpoint));
}

void Federation::populate_alliance(Alliance& alliance, unsigned first_block, unsigned block_count) {
  const unsigned share = block_count / 4;
  alliance.has_members |= alliance.parent != nullptr && (share == 1 || scheduler.draw_boolean(50));
  const unsigned participant_count = alliance.parent == nullptr ? 2 : 1 + scheduler.draw_number(2);
  std::vector<Change> changes;
  std::vector<std::pair<Alliance*, unsigned>> children;
  for (unsigned index = 0; index < participant_count; ++index) {
    const unsigned block = first_block + 2 * index * share;
    AddParticipant participant;
    if (alliance.has_members) {
      participant.name = generate_name("member");
      participant.routers = {create_member_router(alliance, participant.name).get_descriptor()};
    } else {
      Alliance& child = alliances.emplace_back(network, generate_name("alliance"), &alliance);
      participant = create_borders(child);
      children.emplace_back(&child, block);
    }
    participant.prefixes = {make_block_prefix(block, share)};
    changes.emplace_back(participant);
  }
  create_registry(alliance, std::move(changes), alliance.parent);
  for (const auto& [child, block] : children) populate_alliance(*child, block, share);
}

AddParticipant Federation::create_borders(Alliance& child) {
  AddParticipant participant{child.descriptor.name};
  for (const auto& replica : child.descriptor.replicas)
    participant.replica_keys.push_back(replica.key);
  const unsigned max_count = get_max_border_count();
  for (auto count = min_border_count_ + scheduler.draw_number(max_count + 1 - min_border_count_);
       count > 0; --count) {
    participant.routers.push_back(create_border(child).get_descriptor());
  }
  return participant;
}

void Federation::create_registry(Alliance& alliance, std::vector<Change> changes,
                                 const Alliance* parent) {
  for (const RouterHost& router : routers) {
    if (router.participant != alliance.descriptor.name) continue;
    changes.emplace_back(AddRouter{std::string(kEdgeName), router.get_descriptor()});
  }
  changes.emplace_back(AddAdministrator{{"admin", alliance.administrator.key.public_key}});
  const Ledger ledger =
      create_ledger({.descriptor = alliance.descriptor,
                     .changes = std::move(changes),
                     .entropy = scheduler.draw_secret(),
                     .parent = parent == nullptr ? nullptr : &parent->get_state()});
  alliance.history.record_state(ledger.state);
  MemoryLogStore empty_store;
  alliance.history.record_ledger(ledger, Archive(empty_store, 0), scheduler.get_time());
  alliance.descriptor = describe_first_ledger(ledger);
  for (ReplicaHost* replica : alliance.replicas) {
    replica->descriptor = alliance.descriptor;
    create_group(replica->store, encode_ledger(ledger));
    replica->backup = replica->store.log;
  }
}

}  // namespace zanmere::simulation
