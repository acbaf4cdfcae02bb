#include "unit/registry/consensus_group.h"

#include <gtest/gtest.h>

namespace zanmere::consensus {

void TestGroup::Node::send_to_replica(std::size_t receiver, Bytes message) {
  const Envelope envelope{slot, receiver, decode_peer_message(message)};
  if (!group->is_deliverable(envelope)) return;
  do {
    group->messages_.emplace(group->now + group->choose_delay(), envelope);
  } while (std::bernoulli_distribution(group->duplication_probability)(group->random));
}

void TestGroup::Node::apply_command(ByteView command, Archive& archive) {
  const auto make_key = [](std::uint64_t index) {
    return compute_digest(as_bytes(std::to_string(index)));
  };
  const std::uint64_t index = archive.get_record_count();
  EXPECT_FALSE(archive.find_record(make_key(index))) << "a record is visible before its command";
  EXPECT_TRUE(index == 0 || archive.find_record(make_key(index / 2))) << "a record was lost";
  archive.append_record({make_key(index), {command.begin(), command.end()}});
  stall_end_time = std::max(stall_end_time, group->now) + group->choose_stall(slot, command);
  group->check_state(state += as_text(command));
}

Bytes TestGroup::Node::save_snapshot() { return {state.begin(), state.end()}; }

void TestGroup::Node::restore_snapshot(ByteView snapshot) {
  EXPECT_GE(snapshot.size(), state.size());
  group->check_state(state = as_text(snapshot));
}

void TestGroup::Node::complete_reads(std::uint64_t read_id) {
  while (!pending_reads.empty() && pending_reads.begin()->first <= read_id) {
    EXPECT_GE(state.size(), pending_reads.begin()->second) << "stale read at slot " << slot;
    pending_reads.erase(pending_reads.begin());
  }
}

TestGroup::TestGroup(std::uint64_t random_seed) : random(random_seed) {
  restore_network();
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    nodes[slot].group = this;
    nodes[slot].slot = slot;
    nodes[slot].store.defer_write = [this, slot](WriteTask write) {
      const Duration duration = choose_write_time(slot);
      if (duration == Duration()) return write();
      nodes[slot].write = std::move(write);
      nodes[slot].write_time = now + duration;
    };
  }
}

void TestGroup::start_new_group() {
  for (Node& node : nodes) {
    create_group(node.store, {});
    start_replica(node.slot);
  }
}

void TestGroup::stop_replica(std::size_t slot) {
  nodes[slot].consensus.reset();
  nodes[slot].write_time = BootTime::max();
}

void TestGroup::start_replica(std::size_t slot) {
  stop_replica(slot);
  Node& node = nodes[slot];
  node.state.clear();
  node.pending_reads.clear();
  node.consensus.emplace(slot, node.store, node, random());
  node.deadline = now;
}

void TestGroup::restart_with_log(std::size_t slot, DiskImage log) {
  nodes[slot].store.log = std::move(log);
  start_replica(slot);
}

void TestGroup::propose_command(std::size_t slot, std::string_view command) {
  nodes[slot].consensus->propose_command({command.begin(), command.end()});
  nodes[slot].deadline = now;
}

void TestGroup::request_read(std::size_t slot) {
  nodes[slot].pending_reads[nodes[slot].consensus->request_read()] = committed_state.size();
  nodes[slot].deadline = now;
}

void TestGroup::inject_message(const Envelope& envelope) {
  Node& node = nodes[envelope.receiver];
  if (!node.consensus) return;
  if (node.is_paused || now < node.stall_end_time) {
    messages_.emplace(node.is_paused ? now + kHeartbeatInterval : node.stall_end_time, envelope);
    return;
  }
  node.consensus->handle_message(envelope.sender, encode_peer_message(envelope.message), now);
  node.deadline = now;
}

void TestGroup::isolate_replica(std::size_t slot) {
  is_deliverable = [slot](const Envelope& envelope) {
    return envelope.sender != slot && envelope.receiver != slot;
  };
}

void TestGroup::restore_network() {
  is_deliverable = [](const Envelope&) { return true; };
}

void TestGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestGroup::run_until(const std::function<bool()>& condition, Duration timeout) {
  const BootTime end_time = now + timeout;
  while (true) {
    while (!messages_.empty() && messages_.begin()->first <= now) {
      inject_message(messages_.extract(messages_.begin()).mapped());
    }
    BootTime next_time = end_time;
    for (Node& node : nodes) {
      if (!node.consensus || node.is_paused) continue;
      if (node.write_time <= now) {
        node.write_time = BootTime::max();
        node.write();
        node.deadline = now;
      }
      if (std::max(node.deadline, node.stall_end_time) <= now) poll_node(node);
      next_time =
          std::min({next_time, std::max(node.deadline, node.stall_end_time), node.write_time});
    }
    if (condition()) return true;
    if (now == end_time) return false;
    now = messages_.empty() ? next_time : std::min(next_time, messages_.begin()->first);
  }
}

std::optional<std::size_t> TestGroup::find_leader() const {
  if (leader_by_term_.empty()) return std::nullopt;
  const std::size_t slot = leader_by_term_.rbegin()->second;
  return get_status(slot).is_leader ? std::optional(slot) : std::nullopt;
}

std::size_t TestGroup::wait_for_leader(std::optional<std::size_t> previous_leader) {
  if (!run_until([&] { return find_leader() && find_leader() != previous_leader; })) {
    throw std::runtime_error("no leader was elected");
  }
  return *find_leader();
}

bool TestGroup::wait_for_state(std::string_view expected_state) {
  return run_until([&] {
    return std::ranges::all_of(
        nodes, [&](const Node& node) { return !node.consensus || node.state == expected_state; });
  });
}

std::string TestGroup::read_archive(std::size_t slot) const {
  const ArchivePage page = nodes[slot].consensus->get_archive().read_page(0, SIZE_MAX);
  std::string values;
  for (const ArchiveRecord& record : page.records) values += as_text(record.value);
  return values;
}

ConsensusStatus TestGroup::get_status(std::size_t slot) const {
  return nodes[slot].consensus ? nodes[slot].consensus->get_status() : ConsensusStatus();
}

void TestGroup::send_hellos(Node& node) {
  node.next_hello_time = now + std::chrono::seconds(2);
  for (const std::size_t slot : get_peer_slots(node.slot)) {
    Node& peer = nodes[slot];
    if (peer.consensus && !peer.is_paused &&
        is_deliverable({node.slot, slot, {.body = DelayNotice{}}}))
      peer.consensus->record_contact(node.slot, now);
  }
}

void TestGroup::poll_node(Node& node) {
  if (may_pair && now >= node.next_hello_time) send_hellos(node);
  node.deadline = node.consensus->poll(now);
  if (node.deadline <= now) throw std::runtime_error("poll returned a deadline that has passed");
  const ConsensusStatus status = get_status(node.slot);
  if (!status.is_leader) return;
  EXPECT_EQ(leader_by_term_.emplace(status.term, node.slot).first->second, node.slot)
      << "two leaders in term " << status.term;
}

void TestGroup::check_state(const std::string& state) {
  if (committed_state.starts_with(state)) return;
  EXPECT_TRUE(state.starts_with(committed_state)) << "a committed command was lost";
  committed_state = state;
}

}  // namespace zanmere::consensus
