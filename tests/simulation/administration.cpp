#include "simulation/administration.h"

#include "base/search.h"

namespace zanmere::simulation {

void Administration::start_random_operation() {
  Alliance& alliance = scheduler_.draw_element(federation_.alliances);
  RouterHost& router = scheduler_.draw_element(federation_.routers);
  const Participant* participant = draw_participant(alliance);
  if (participant == nullptr) return join_member(alliance);
  const Continuation operations[] = {
      [&] {
        back_up_registry(alliance);
        check_read(alliance);
      },
      [&] { join_member(alliance); },
      [&] { remove_participant(alliance, *participant); },
      [&] { add_prefix(alliance, participant->name, draw_prefix()); },
      [&] { move_prefix(alliance, *participant); },
      [&] { toggle_exclusion(alliance, *participant); },
      [&] { submit_change(alliance, ReleasePrefix{draw_prefix()}); },
      [&] { submit_change(alliance, RotateSeed{participant->name}); },
      [&] { submit_change(alliance, RotateSeed{}); },
      [&] { add_router(alliance, *participant); },
      [&] { revoke_router(router); },
      [&] { rotate_key(router); },
      [&] { switch_off_witness(router); },
      [&] { replace_replica(alliance); },
      [&] { scheduler_.draw_boolean(50) ? attach_alliance(alliance) : recover_registry(alliance); },
  };
  scheduler_.draw_element(operations)();
}

void Administration::check_read(Alliance& alliance) {
  const auto check_reply = [this, outcomes = outcomes_[&alliance],
                            version = alliance.get_state().version](const Message& message) {
    const auto& reply = std::get<LedgerReply>(message);
    Ledger ledger = reply.ledger;
    AuditReader reader(ledger.audit_head, 0, [&](std::uint64_t) { return reply.audit_records; });
    reader.visit_records([&](const auto& record) { ledger.audit_log.push_back(record.entry); });
    require_that(ledger.state.version >= version, "P3: a read of {} is stale", ledger.state.name);
    // A recovery since the request has lost the audit entries after its backup.
    if (ledger.state.version.incarnation != version.incarnation) return true;
    for (const auto& [key, expected_revision] : outcomes) {
      const AuditEntry* entry = find_by(ledger.audit_log, &AuditEntry::idempotency_key, key);
      const Revision revision = entry == nullptr ? 0 : entry->revision;
      require_that(revision == expected_revision, "P3: {} has revision {} instead of {}", key,
                   revision, expected_revision);
      require_that(std::ranges::count(ledger.audit_log, key, &AuditEntry::idempotency_key) <= 1,
                   "P3: {} was applied twice", key);
    }
    scheduler_.count_event("reads");
    return true;
  };
  alliance.administrator.send_request(LedgerRequest{.include_audit_log = true, .audit_index = 0},
                                      check_reply);
}

void Administration::switch_off_removed_witnesses() {
  for (Alliance& alliance : federation_.alliances) switch_off_replaced_replicas(alliance);
}

void Administration::forget_removed_children() {
  scheduler_.call_after(10s, [this] { forget_removed_children(); });
  for (Alliance& alliance : federation_.alliances) {
    for (const PassingRouter& record : alliance.get_state().passing_routers) {
      if (record.key == PublicKey{})
        submit_change(alliance, RevokeRouter{.name = record.name, .forgets_router = true});
    }
  }
}

void Administration::switch_off_replaced_replicas(Alliance& alliance) {
  // A replacement can still be on its way.
  scheduler_.call_after(10s, [this, &alliance] { switch_off_replaced_replicas(alliance); });
  for (ReplicaHost& replica : alliance.replica_hosts) {
    if (std::ranges::count(alliance.replicas, &replica) > 0 ||
        find_replica_slot(alliance.get_state().replicas, replica.key.public_key))
      continue;
    for (const WitnessSet& set : alliance.history.get_newest_ledger().witness_sets) {
      if (const Witness* witness = find_by(set.witnesses, &Witness::key, replica.key.public_key)) {
        replica.set_enabled(false);
        submit_change(alliance, DeclareWitness{witness->name});
      }
    }
  }
}

void Administration::submit_change(Alliance& alliance, const Change& change,
                                   Continuation continuation, ChangeStatus status) {
  const std::string key = federation_.generate_name("request");
  scheduler_.trace_event("{} to {}: {}", key, alliance.descriptor.name, describe_changes({change}));
  commands_.begin_request(key, alliance, change);
  Request& request = requests_[&alliance][key] = {change, std::move(continuation), status};
  alliance.administrator.send_request(
      ChangeRequest{key, {change}}, [=, this, &alliance, &request](const Message& message) {
        const auto& reply = std::get<ChangeReply>(message);
        record_outcome(alliance, key, reply);
        if (reply.status != ChangeStatus::kSaved) commands_.end_request(key, reply.status);
        if (request.continuation && reply.status >= status)
          std::exchange(request.continuation, {})();
        // Only another administrator can end that wait. `check_convergence` verifies its cause.
        return reply.status != ChangeStatus::kSaved || reply.detail.starts_with("an administrator");
      });
}

void Administration::record_outcome(const Alliance& alliance, const std::string& key,
                                    const ChangeReply& reply) {
  constexpr std::array kStatusNames{"refused", "saved", "complete"};
  scheduler_.trace_event("{} is {}, revision {} {}", key,
                         kStatusNames.at(static_cast<int>(reply.status)), reply.revision,
                         reply.detail);
  const bool is_refused = reply.status == ChangeStatus::kRefused;
  const Revision revision = is_refused ? 0 : reply.revision;
  const auto [outcome, is_new] = outcomes_[&alliance].emplace(key, revision);
  require_that(outcome->second == revision, "P3: {} has two different outcomes", key);
  if (is_new) scheduler_.count_event(is_refused ? "changes refused" : "changes saved");
}

void Administration::delegate_prefix(Alliance& alliance, const Prefix& prefix,
                                     const AdditionOptions& options,
                                     const Continuation& continuation) {
  if (alliance.parent == nullptr) return continuation();
  add_prefix(*alliance.parent, alliance.descriptor.name, prefix, options, [=, this] {
    // The grant takes a moment to reach the child's registry.
    ++waiting_count_;
    scheduler_.call_after(scheduler_.draw_duration(0s, 1s), [=, this] {
      --waiting_count_;
      continuation();
    });
  });
}

void Administration::add_prefix(Alliance& alliance, const std::string& participant,
                                const Prefix& prefix, const AdditionOptions& options,
                                const Continuation& continuation) {
  delegate_prefix(alliance, prefix, options, [=, this, &alliance] {
    submit_change(alliance, UpdatePrefixes{participant, PrefixAction::kAdd, {prefix}, options},
                  continuation);
  });
}

void Administration::move_prefix(Alliance& alliance, const Participant& participant) {
  if (participant.prefixes.empty()) return;
  const Prefix prefix = scheduler_.draw_element(participant.prefixes);
  const Continuation reassign_prefix = [=, this, &alliance] {
    if (scheduler_.draw_boolean(40)) submit_change(alliance, ReleasePrefix{prefix});
    Alliance& target = scheduler_.draw_element(federation_.alliances);
    if (const Participant* owner = draw_participant(target))
      add_prefix(target, owner->name, prefix);
  };
  // A more-specific prefix of another alliance takes addresses without their withdrawal.
  if (scheduler_.draw_boolean(30)) return reassign_prefix();
  submit_change(alliance, UpdatePrefixes{participant.name, PrefixAction::kRemove, {prefix}},
                reassign_prefix, ChangeStatus::kSaved);
}

void Administration::toggle_exclusion(Alliance& alliance, const Participant& participant) {
  if (!participant.exclusions.empty()) {
    return submit_change(alliance, UpdatePrefixes{participant.name, PrefixAction::kInclude,
                                                  participant.exclusions.to_vector()});
  }
  if (participant.prefixes.empty()) return;
  UpdatePrefixes update{
      participant.name, PrefixAction::kExclude, {scheduler_.draw_element(participant.prefixes)}};
  ++update.prefixes[0].length;
  submit_change(alliance, update, [=, this, &alliance] {
    if (scheduler_.draw_boolean(50)) {
      submit_change(alliance,
                    UpdatePrefixes{update.participant, PrefixAction::kInclude, update.prefixes});
    }
  });
}

void Administration::join_member(Alliance& alliance, const AdditionOptions& options) {
  // Joins accumulate while a flat root is empty and down, and the checks take quadratic time.
  constexpr std::size_t kMaxFlatRouterCount = 12;
  if (!alliance.has_members ||
      (alliance.parent == nullptr && federation_.routers.size() >= kMaxFlatRouterCount))
    return;
  const Prefix prefix = draw_prefix();
  delegate_prefix(alliance, prefix, options, [=, this, &alliance] {
    const std::string name = federation_.generate_name("member");
    RouterHost& router = federation_.create_member_router(alliance, name);
    router.set_enabled(true);
    submit_change(alliance, AddParticipant{name, {prefix}, {router.get_descriptor()}, {}, options});
  });
}

void Administration::attach_alliance(Alliance& parent) {
  const bool can_have_children = parent.parent == nullptr || parent.parent->parent == nullptr;
  if (parent.has_members || !can_have_children) return;
  const std::size_t host_count = federation_.network.get_hosts().size();
  Alliance& child = federation_.alliances.emplace_back(
      federation_.network, federation_.generate_name("alliance"), &parent);
  child.is_attaching = true;
  submit_change(parent, federation_.create_borders(child));
  federation_.create_registry(child, {}, nullptr);
  back_up_registry(child);
  for (Host* host : std::span(federation_.network.get_hosts()).subspan(host_count))
    host->set_enabled(true);
  submit_change(child, AttachParent{parent.descriptor}, [this, &child] {
    child.is_attaching = false;
    child.has_members = true;
    join_member(child);
  });
}

void Administration::remove_participant(Alliance& alliance, const Participant& participant) {
  if (participant.kind == ParticipantKind::kAlliance) {
    if (scheduler_.draw_boolean(85)) return;
    get_child(participant).is_removed = true;
  }
  submit_change(alliance, RemoveParticipant{participant.name}, [this, name = participant.name] {
    for (RouterHost& router : federation_.routers) {
      if (router.participant == name) router.removal_time = scheduler_.get_time();
    }
  });
}

void Administration::add_router(Alliance& alliance, const Participant& participant) {
  RouterHost& router = alliance.has_members
                           ? federation_.create_member_router(alliance, participant.name)
                           : federation_.create_border(get_child(participant));
  router.set_enabled(true);
  for (const RouterSide& side : router.get_sides()) {
    const std::string owner(side.alliance == &alliance ? participant.name : kEdgeName);
    submit_change(*side.alliance, AddRouter{owner, router.get_descriptor()});
  }
}

void Administration::revoke_router(RouterHost& router) {
  const auto is_lasting_sibling = [&](const RouterHost& other) {
    return other.participant == router.participant && other.is_registered() && !other.is_revoked;
  };
  if (!router.is_registered() || std::ranges::count_if(federation_.routers, is_lasting_sibling) < 2)
    return;
  router.is_revoked = true;
  for (const RouterSide& side : router.get_sides()) {
    submit_change(*side.alliance, RevokeRouter{router.name},
                  [this, &router] { router.removal_time = scheduler_.get_time(); });
  }
}

void Administration::rotate_key(RouterHost& router) {
  const UpdateRouter update{router.name, router.generate_exchange_key()};
  for (const RouterSide& side : router.get_sides()) submit_change(*side.alliance, update);
}

void Administration::switch_off_witness(RouterHost& router) {
  if (!router.is_running() || !router.is_border()) return;
  Alliance& alliance = *router.get_sides().back().alliance;
  router.set_enabled(false);
  submit_change(
      alliance, DeclareWitness{router.name},
      [this, &alliance, &router] {
        scheduler_.call_after(scheduler_.draw_duration(0s, 20s), [this, &alliance, &router] {
          submit_change(
              alliance, DeclareWitness{.name = router.name, .is_switched_off = false},
              [&router] { router.set_enabled(true); }, ChangeStatus::kRefused);
        });
      },
      ChangeStatus::kRefused);
}

void Administration::replace_replica(Alliance& alliance) {
  // One replica of every descriptor remains, through which a node finds the others.
  if (alliance.replica_hosts.size() == 2 * kReplicaCount - 1) return;
  ReplicaHost& host = alliance.replica_hosts.emplace_back(
      federation_.network, federation_.generate_name(alliance.descriptor.name + ".spare"),
      alliance.history);
  if (!alliance.begin_disk_fault(host)) return;
  const auto slot = static_cast<std::uint32_t>(scheduler_.draw_number(kReplicaCount));
  host.descriptor = alliance.descriptor;
  host.descriptor.replicas = alliance.get_state().replicas;
  host.descriptor.replicas[slot] = host.get_address();
  scheduler_.call_after(scheduler_.draw_duration(0s, 3s), [&host] { host.set_enabled(true); });
  request_replacement(alliance, {slot, host.get_address()}, *alliance.replicas[slot]);
  finish_replacement(alliance, slot, host);
}

void Administration::request_replacement(Alliance& alliance, const ReplaceReplica& change,
                                         ReplicaHost& old_host) {
  const auto handle_first_reply = [this, &alliance, change, &old_host] {
    // The leader refuses while one of the other replicas is down.
    if (alliance.get_state().replicas[change.slot] == old_host.get_address())
      return request_replacement(alliance, change, old_host);
    // Once a later change is complete, so is the replacement. The new replica need not have joined.
    if (scheduler_.draw_boolean(50))
      submit_change(alliance, RotateSeed{std::string(kEdgeName)},
                    [&old_host] { old_host.set_enabled(false); });
  };
  submit_change(alliance, change, handle_first_reply, ChangeStatus::kRefused);
}

void Administration::finish_replacement(Alliance& alliance, std::size_t slot, ReplicaHost& host) {
  if (!host.is_running() || !host.get_replica().get_status().unready_reason.empty()) {
    return scheduler_.call_after(
        100ms, [this, &alliance, slot, &host] { finish_replacement(alliance, slot, host); });
  }
  // Operators update the configuration of the other replicas, which one with an empty disk needs.
  // `alliance export` gives them only a descriptor that is certified.
  AllianceDescriptor descriptor = alliance.descriptor;
  for (const ReplicaHost* replica : alliance.replicas) {
    if (replica->descriptor.version > descriptor.version) descriptor = replica->descriptor;
    const AllianceDescriptor& trusted = replica->get_replica().get_certifier().get_trusted();
    if (trusted.version > descriptor.version) descriptor = trusted;
  }
  for (ReplicaHost* replica : alliance.replicas) {
    const bool is_listed =
        find_by(descriptor.replicas, &ServerAddress::key, replica->key.public_key) != nullptr;
    if (is_listed && replica != alliance.replicas[slot]) replica->descriptor = descriptor;
  }
  if (scheduler_.draw_boolean(50)) alliance.replicas[slot]->set_enabled(false);
  alliance.replicas[slot] = &host;
  alliance.descriptor = descriptor;
  scheduler_.count_event("replicas replaced");
}

Prefix Administration::draw_prefix() {
  const unsigned block = scheduler_.draw_number(kBlockCount);
  return make_block_prefix(block, 1 << scheduler_.draw_number(4));
}

const Participant* Administration::draw_participant(const Alliance& alliance) {
  const auto participants = std::span(alliance.get_state().participants).subspan(1);
  return participants.empty() ? nullptr : &scheduler_.draw_element(participants);
}

Alliance& Administration::get_child(const Participant& participant) const {
  return *std::ranges::find(federation_.alliances, participant.name,
                            [](const Alliance& alliance) { return alliance.descriptor.name; });
}

}  // namespace zanmere::simulation
