#include "registry/consensus/raft_engine.h"

#include <algorithm>

#include "base/error.h"
#include "base/search.h"

namespace zanmere::consensus {
namespace {

using std::chrono::milliseconds;

/// An `AppendRequest` ends with the entry that reaches this many bytes.
constexpr std::size_t kAppendSizeLimit = std::size_t{1} << 20;
/// More bytes than this are sent again only after a rejection shows that they have not arrived.
constexpr std::size_t kMaxRepeatedSize = std::size_t{64} << 10;
constexpr unsigned kMaxInflightEntryCount = 1024;
/// The first version of libraft's vote messages that has the pre-vote flag.
constexpr unsigned char kVoteMessageVersion = 2;
/// libraft requires a distinct address for each server.
constexpr std::array<const char*, kReplicaCount> kAddresses{"0", "1", "2"};

raft_id to_server_id(std::size_t slot) { return slot + 1; }

std::optional<std::size_t> to_slot(raft_id id) {
  return id == 0 ? std::nullopt : std::optional<std::size_t>(id - 1);
}

raft_time to_raft_time(BootTime time) {
  return std::chrono::floor<milliseconds>(time.time_since_epoch()).count();
}

/// The configuration never changes: a lost replica is replaced in its slot.
raft_configuration make_configuration() {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const int result =
        raft_configuration_add(&configuration, to_server_id(slot), kAddresses[slot], RAFT_VOTER);
    check_invariant(result == 0, "raft_configuration_add succeeds");
  }
  return configuration;
}

/// The step that receives the result frees its configuration.
raft_snapshot_metadata make_metadata(LogPosition position) {
  return {position.index, position.term, make_configuration(), 1};
}

/// libraft reads only the term and the type of an entry.
std::vector<raft_entry> make_headers(std::span<const LogEntry> entries, void* batch) {
  return transform_elements(entries, [&](const LogEntry& entry) {
    return raft_entry{.term = entry.term, .type = RAFT_COMMAND, .batch = batch};
  });
}

/// libraft rejects a request that starts before the snapshot, although committed entries match.
void skip_compacted_entries(AppendRequest& request, LogPosition snapshot_position) {
  if (request.previous_position.index >= snapshot_position.index) return;
  const std::size_t count = std::min<std::size_t>(
      snapshot_position.index - request.previous_position.index, request.entries.size());
  request.entries.erase(request.entries.begin(), request.entries.begin() + count);
  request.previous_position = snapshot_position;
  if (!request.entries.empty() && request.entries.front().term < snapshot_position.term) {
    throw InputError("entry.term={} is less than the snapshot's term {}",
                     request.entries.front().term, snapshot_position.term);
  }
}

}  // namespace

RaftEngine::RaftEngine(std::size_t slot, BufferedLog& log, std::uint64_t commit_index,
                       unsigned random_seed, BootTime now)
    : log_(log), now_(to_raft_time(now)), commit_index_(commit_index) {
  const int result = raft_init(&raft_, nullptr, nullptr, to_server_id(slot), kAddresses[slot]);
  check_invariant(result == 0, "raft_init succeeds");
  raft_seed(&raft_, random_seed);
  raft_set_pre_vote(&raft_, true);
  raft_set_heartbeat_timeout(&raft_, kHeartbeatInterval.count());
  raft_set_install_snapshot_timeout(&raft_, kElectionTimeout.count());
  raft_set_max_inflight_entries(&raft_, kMaxInflightEntryCount);

  const Vote vote = log.get_vote();
  const LogPosition snapshot_position = log.get_snapshot_position();
  const bool is_empty = snapshot_position.index == 0;
  raft_snapshot_metadata metadata = make_metadata(snapshot_position);
  // Without a configuration, an empty replica could not vote for the one that has the snapshot.
  if (is_empty) raft_.configuration = metadata.configuration;
  auto headers = make_headers(log.get_entries_after(snapshot_position.index), nullptr);
  run_step({.type = RAFT_START,
            .start = {.term = vote.term,
                      .voted_for = vote.candidate_slot ? to_server_id(*vote.candidate_slot) : 0,
                      .metadata = is_empty ? nullptr : &metadata,
                      .start_index = snapshot_position.index + 1,
                      .entries = headers.data(),
                      .n_entries = static_cast<unsigned>(headers.size())}});
  raft_.commit_index = std::max(commit_index, snapshot_position.index);
}

RaftEngine::~RaftEngine() { raft_close(&raft_, nullptr); }

void RaftEngine::set_context(BootTime now, LogPosition required_position,
                             const ElectionTimeouts& timeouts) {
  now_ = std::max(now_, to_raft_time(now));
  required_position_ = required_position;
  timeouts_ = timeouts;
  adjust_election_timeout();
  // No peer can answer a vote or a candidacy before it is written.
  if (!is_leader() && log_.is_writing() && !log_.is_vote_durable())
    raft_.election_timer_start = now_;
}

void RaftEngine::handle_message(std::size_t sender_slot, std::uint64_t term,
                                const VoteRequest& request) {
  if (request.last_position < required_position_) return;
  // A follower forgets its leader only by campaigning, which one that is behind must not do.
  const bool has_lost_leader = !is_leader() && is_timeout_due();
  receive_message(sender_slot, {.type = RAFT_REQUEST_VOTE,
                                .request_vote = {.version = kVoteMessageVersion,
                                                 .term = term,
                                                 .candidate_id = to_server_id(sender_slot),
                                                 .last_log_index = request.last_position.index,
                                                 .last_log_term = request.last_position.term,
                                                 .disrupt_leader = has_lost_leader,
                                                 .pre_vote = request.is_pre_vote}});
}

void RaftEngine::handle_message(std::size_t sender_slot, std::uint64_t term,
                                const VoteReply& reply) {
  // libraft reads the candidate's member of a union before it checks the state.
  if (raft_.state != RAFT_CANDIDATE) return;
  if (reply.is_granted && term > get_term() + 1) {
    throw InputError("a vote in term {} was never requested", term);
  }
  receive_message(sender_slot, {.type = RAFT_REQUEST_VOTE_RESULT,
                                .request_vote_result = {.version = kVoteMessageVersion,
                                                        .term = term,
                                                        .vote_granted = reply.is_granted,
                                                        .pre_vote = reply.is_pre_vote}});
  // libraft omits the barrier if its log is committed. A follower's uncommitted suffix would then
  // remain the best log for the restart gate.
  if (is_leader() && log_.get_last_position().term != get_term()) {
    submit_entries({{.term = get_term()}});
  }
}

void RaftEngine::handle_message(std::size_t sender_slot, std::uint64_t term,
                                AppendRequest request) {
  if (!accept_leader_term(sender_slot, term)) return;
  skip_compacted_entries(request, log_.get_snapshot_position());
  // Without this bound, a request that ends before libraft's commit index would lower it.
  const std::uint64_t commit_index =
      std::min(request.commit_index, request.previous_position.index + request.entries.size());
  // libraft frees the batch unless it accepts an entry.
  void* batch = request.entries.empty() ? nullptr : raft_malloc(1);
  auto headers = make_headers(request.entries, batch);
  const raft_update update =
      receive_message(sender_slot,
                      {.type = RAFT_APPEND_ENTRIES,
                       .append_entries = {.term = term,
                                          .prev_log_index = request.previous_position.index,
                                          .prev_log_term = request.previous_position.term,
                                          .leader_commit = commit_index,
                                          .entries = headers.data(),
                                          .n_entries = static_cast<unsigned>(headers.size())}},
                      request.entries);
  if ((update.flags & RAFT_UPDATE_ENTRIES) != 0) raft_free(batch);
}

void RaftEngine::handle_message(std::size_t sender_slot, std::uint64_t term,
                                SnapshotRequest request) {
  if (request.position.index <= raft_commit_index(&raft_)) {
    return handle_message(sender_slot, term, AppendRequest{.previous_position = request.position});
  }
  const std::uint64_t record_count = request.archive_page.get_end_index();
  if (!accept_leader_term(sender_slot, term) || !log_.add_records(std::move(request.archive_page)))
    return;
  const raft_snapshot_metadata metadata = make_metadata(request.position);
  const raft_update update = receive_message(
      sender_slot, {.type = RAFT_INSTALL_SNAPSHOT,
                    .install_snapshot = {.term = term,
                                         .last_index = metadata.index,
                                         .last_term = metadata.term,
                                         .conf = metadata.configuration,
                                         .conf_index = metadata.configuration_index}});
  if ((update.flags & RAFT_UPDATE_SNAPSHOT) == 0) return;
  log_.install_snapshot(request.position, std::move(request.snapshot), record_count);
  run_step({.type = RAFT_PERSISTED_SNAPSHOT,
            .persisted_snapshot = {.metadata = metadata, .last = true}});
}

void RaftEngine::handle_message(std::size_t sender_slot, std::uint64_t term, AppendReply reply) {
  if (term == get_term() && reply.rejected_index != 0) {
    // A delayed rejection that contradicts a later acknowledgement would stall replication.
    const std::uint64_t match_index = get_match_index(sender_slot);
    if (reply.rejected_index <= match_index) return;
    reply.last_index = std::max(reply.last_index, match_index);
    sent_positions_[sender_slot] = {};
  }
  receive_message(sender_slot, {.type = RAFT_APPEND_ENTRIES_RESULT,
                                .append_entries_result = {.term = term,
                                                          .rejected = reply.rejected_index,
                                                          .last_log_index = reply.last_index}});
  continue_truncated_request(sender_slot);
}

void RaftEngine::handle_partial_message(std::size_t sender_slot) {
  if (get_leader_slot() != sender_slot ||
      now_ < raft_.election_timer_start + kHeartbeatInterval.count() / 2)
    return;
  raft_.election_timer_start = now_;
  outbox_.push_back({sender_slot, {get_term(), AppendReply{}}});
}

void RaftEngine::submit_entries(std::vector<LogEntry> entries) {
  auto headers = make_headers(entries, entries.data());
  // libraft often leaves an idle follower in its probe state, where entries wait for a heartbeat.
  raft_set_heartbeat_timeout(&raft_, 0);
  run_step({.type = RAFT_SUBMIT, .submit = {headers.data(), static_cast<unsigned>(headers.size())}},
           entries);
  raft_set_heartbeat_timeout(&raft_, kHeartbeatInterval.count());
}

void RaftEngine::compact_log(std::uint64_t index, Bytes snapshot) {
  log_.compact_entries(index, std::move(snapshot));
  run_step({.type = RAFT_SNAPSHOT, .snapshot = {make_metadata(log_.get_snapshot_position())}});
}

BootTime RaftEngine::handle_timeout() {
  if (!is_leader() && log_.get_last_position() < required_position_) return BootTime::max();
  if (is_timeout_due()) {
    // libraft repeats a failed election without a pre-vote, so an isolated candidate's term keeps
    // rising.
    if (raft_.state == RAFT_CANDIDATE) raft_.candidate_state.in_pre_vote = true;
    run_step({.type = RAFT_TIMEOUT});
  }
  return BootTime(milliseconds(raft_timeout(&raft_)));
}

std::optional<std::size_t> RaftEngine::get_leader_slot() const {
  if (is_leader()) return to_slot(raft_.id);
  if (raft_.state != RAFT_FOLLOWER || is_timeout_due()) return std::nullopt;
  return to_slot(raft_.follower_state.current_leader.id);
}

// libraft's commit index counts this replica's unwritten entries, which a crash would take back.
std::uint64_t RaftEngine::update_commit_index() {
  commit_index_ = std::max(commit_index_, log_.get_snapshot_position().index);
  const auto [first_slot, second_slot] = get_peer_slots(*to_slot(raft_.id));
  const std::uint64_t followers_index =
      std::min(get_match_index(first_slot), get_match_index(second_slot));
  const std::uint64_t assumed_index = raft_commit_index(&raft_);
  const std::uint64_t index =
      std::min(assumed_index, std::max(log_.get_durable_index(), followers_index));
  // A majority does not commit an entry of an earlier term by itself.
  if (index > commit_index_ &&
      log_.get_position(index).term == log_.get_position(assumed_index).term)
    commit_index_ = index;
  return commit_index_;
}

std::uint64_t RaftEngine::get_match_index(std::size_t slot) const {
  raft_index index = 0;
  return raft_match_index(&raft_, to_server_id(slot), &index) == 0 ? index : 0;
}

raft_update RaftEngine::run_step(raft_event event, std::span<LogEntry> entries) {
  event.time = now_;
  raft_update update{};
  const int result = raft_step(&raft_, &event, &update);
  log_.set_vote({get_term(), to_slot(raft_voted_for(&raft_))});
  if (result == RAFT_SHUTDOWN) throw InputError("the leader's log contradicts a committed entry");
  check_invariant(result == 0, "raft_step succeeds");
  adjust_election_timeout();

  const bool has_entries = (update.flags & RAFT_UPDATE_ENTRIES) != 0;
  if (has_entries) store_entries(update, entries);
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    outbox_.push_back({*to_slot(message.server_id), convert_message(message)});
  }
  if (has_entries) {
    run_step(
        {.type = RAFT_PERSISTED_ENTRIES, .persisted_entries = {log_.get_last_position().index}});
  }
  return update;
}

raft_update RaftEngine::receive_message(std::size_t sender_slot, raft_message message,
                                        std::span<LogEntry> entries) {
  message.server_id = to_server_id(sender_slot);
  message.server_address = kAddresses[sender_slot];
  return run_step({.type = RAFT_RECEIVE, .receive = {&message}}, entries);
}

void RaftEngine::store_entries(const raft_update& update, std::span<LogEntry> entries) {
  LogEntry barrier{.term = get_term()};
  if (update.entries.batch->type == RAFT_BARRIER) {
    raft_free(update.entries.batch->batch);
    entries = {&barrier, 1};
  }
  log_.replace_entries(update.entries.index, entries.last(update.entries.n));
}

AppendRequest RaftEngine::make_append_request(std::size_t slot, std::uint64_t previous_index,
                                              std::size_t entry_count) {
  AppendRequest request{log_.get_position(previous_index), update_commit_index()};
  std::size_t size = 0;
  for (const LogEntry& entry : log_.get_entries_after(previous_index).first(entry_count)) {
    if (size >= kAppendSizeLimit) break;
    request.entries.push_back(entry);
    size += entry.get_size();
  }
  truncation_indexes_[slot].reset();
  if (request.entries.size() < entry_count) {
    truncation_indexes_[slot] = previous_index + request.entries.size();
  }
  if (!request.entries.empty())
    sent_positions_[slot] = {get_term(), previous_index + request.entries.size()};
  return request;
}

// If a follower misses one heartbeat, libraft repeats all its unacknowledged entries with each of
// the next. A follower that is busy with a large entry would receive it again and again.
AppendRequest RaftEngine::convert_request(std::size_t slot, const raft_append_entries& request) {
  const std::uint64_t previous_index = request.prev_log_index;
  const std::uint64_t last_index = previous_index + request.n_entries;
  const LogPosition sent = sent_positions_[slot];
  const std::uint64_t sent_index =
      std::clamp(sent.term == get_term() ? sent.index : 0, previous_index, last_index);
  std::size_t size = 0;
  for (const LogEntry& entry :
       log_.get_entries_after(previous_index).first(sent_index - previous_index))
    size += entry.get_size();
  const std::uint64_t start_index = size > kMaxRepeatedSize ? sent_index : previous_index;
  return make_append_request(slot, start_index, last_index - start_index);
}

// libraft counts the omitted entries as sent, and would repeat them only after a rejected
// heartbeat.
void RaftEngine::continue_truncated_request(std::size_t slot) {
  const std::uint64_t index = get_match_index(slot);
  if (index != truncation_indexes_[slot] || index < log_.get_snapshot_position().index) return;
  const std::size_t entry_count = log_.get_entries_after(index).size();
  outbox_.push_back({slot, {get_term(), make_append_request(slot, index, entry_count)}});
}

PeerMessage RaftEngine::convert_message(const raft_message& message) {
  switch (message.type) {
    case RAFT_REQUEST_VOTE: {
      const auto& request = message.request_vote;
      return {request.term,
              VoteRequest{request.pre_vote, {request.last_log_term, request.last_log_index}}};
    }
    case RAFT_REQUEST_VOTE_RESULT: {
      // libraft echoes a pre-vote's term, so a candidate with a low term would never learn of ours.
      const auto& reply = message.request_vote_result;
      return {std::max<std::uint64_t>(reply.term, get_term()),
              VoteReply{reply.pre_vote, reply.vote_granted}};
    }
    case RAFT_APPEND_ENTRIES:
      return {get_term(), convert_request(*to_slot(message.server_id), message.append_entries)};
    case RAFT_APPEND_ENTRIES_RESULT: {
      const auto& reply = message.append_entries_result;
      return {get_term(), AppendReply{reply.rejected, reply.last_log_index}};
    }
    default:
      check_invariant(message.type == RAFT_INSTALL_SNAPSHOT, "leadership is never transferred");
      return {get_term(), SnapshotRequest{}};
  }
}

bool RaftEngine::accept_leader_term(std::size_t sender_slot, std::uint64_t term) {
  if (term == get_term() && is_leader()) throw InputError("term {} has a second leader", term);
  if (term >= get_term()) return true;
  // libraft's own answer has an uninitialized index. If the sender has meanwhile won the current
  // term, it would take that for an acknowledgement.
  outbox_.push_back({sender_slot, {get_term(), AppendReply{}}});
  return false;
}

milliseconds RaftEngine::select_election_timeout() const {
  if (is_leader()) return timeouts_.leader;
  if (raft_.state == RAFT_CANDIDATE) return timeouts_.candidate;
  const raft_id leader = raft_.follower_state.current_leader.id;
  const raft_id awaited = leader != 0 ? leader : raft_voted_for(&raft_);
  return awaited == 0 || awaited == raft_.id ? kLeaderlessTimeout
                                             : timeouts_.follower[*to_slot(awaited)];
}

void RaftEngine::adjust_election_timeout() {
  const milliseconds timeout = select_election_timeout();
  if (raft_.election_timeout != timeout.count()) raft_set_election_timeout(&raft_, timeout.count());
}

}  // namespace zanmere::consensus
