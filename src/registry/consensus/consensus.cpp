#include "registry/consensus/consensus.h"

#include <algorithm>
#include <bitset>

#include "base/error.h"
#include "registry/consensus/log_applier.h"
#include "registry/consensus/log_writer.h"
#include "registry/consensus/outbox.h"
#include "registry/consensus/pair_promises.h"
#include "registry/consensus/raft_engine.h"
#include "registry/consensus/restart_gate.h"

namespace zanmere {

using namespace consensus;

class Consensus::Implementation {
 public:
  Implementation(std::size_t slot, LogStore& store, ConsensusHost& host, std::uint64_t random_seed)
      : slot_(slot),
        host_(host),
        random_seed_(random_seed),
        log_(store),
        gate_(slot, random_seed),
        timing_(slot),
        promises_(slot, random_seed, outbox_) {}

  void handle_message(std::size_t sender_slot, ByteView bytes, BootTime now) {
    if (sender_slot >= kReplicaCount || sender_slot == slot_) {
      throw InputError("sender_slot={} is not a peer of slot {}", sender_slot, slot_);
    }
    PeerMessage message = decode_peer_message(bytes);
    record_contact(sender_slot, now);
    timing_.set_time(now);
    timing_.record_report(sender_slot, message.delays);
    followers_[sender_slot].record_count = message.record_count;
    update_engine();
    std::visit([&](auto& body) { this->handle_body(sender_slot, message.term, std::move(body)); },
               message.body);
  }

  void handle_partial_message(std::size_t sender_slot, BootTime now) {
    timing_.set_time(now);
    timing_.renew_report(sender_slot);
    update_engine();
    if (accepts_messages(sender_slot)) engine_->handle_partial_message(sender_slot);
  }

  void record_contact(std::size_t sender_slot, BootTime now) {
    promises_.set_time(now);
    promises_.record_contact(sender_slot);
  }

  void forget_replica(std::size_t slot) {
    promises_.discard_promise();
    gate_.expire_reports();
    is_replaced_.set(slot);
  }

  void request_snapshot() { applier_.request_snapshot(); }
  std::uint64_t request_read() { return ++reads_.requested_id; }

  void announce_work(std::size_t size) {
    if (!timing_.expect_work(size)) return;
    for (const std::size_t slot : get_peer_slots(slot_))
      outbox_.send_immediately(slot, {.body = DelayNotice{}});
  }

  void propose_command(Bytes command) {
    if (!is_ready_leader()) return;
    announce_work(command.size());
    proposals_.push_back({get_term(), std::move(command)});
  }

  BootTime poll(BootTime now) {
    timing_.set_time(now);
    promises_.set_time(now);
    update_engine();
    BootTime deadline = std::min(query_peers(now), now + ElectionTiming::kTickInterval);
    if (engine_) deadline = std::min(deadline, promises_.poll(may_pair()));
    deadline = std::min(deadline, submit_proposals(now));
    if (is_active() && host_.may_lead()) {
      const Duration offset = timing_.get_stalled_time();
      deadline = std::min(deadline - offset, engine_->handle_timeout()) + offset;
    }
    deadline = std::min(deadline, writer_.poll());
    if (!writer_.get_error().empty()) return deadline;

    outbox_.release_messages();
    const std::vector<std::size_t> lagging_slots = send_engine_messages();
    const std::uint64_t commit_index = engine_ ? engine_->update_commit_index() : 0;
    // Followers apply in parallel with the leader.
    announce_commit(commit_index);
    applier_.apply_log(commit_index);
    for (const std::size_t slot : lagging_slots) {
      if (host_.is_sending_to_replica(slot)) postpone_transfer(slot);
      if (now >= followers_[slot].next_transfer_time) transfer_state(slot);
    }
    const bool is_applied = applier_.get_position().index >= commit_index;
    deadline = std::min(deadline, is_applied ? serve_reads(now) : now + Duration(1));
    compact_log();
    deadline = std::min(deadline, writer_.poll());
    outbox_.release_messages();
    return deadline;
  }

  [[nodiscard]] const Archive& get_archive() { return log_.get_archive(); }

  [[nodiscard]] std::uint64_t get_match_index(std::size_t slot) const {
    return is_ready_leader() ? engine_->get_match_index(slot) : 0;
  }

  [[nodiscard]] ConsensusStatus get_status() const {
    return {.is_leader = is_ready_leader(),
            .is_gated = !engine_,
            .leader_slot = is_active() ? engine_->get_leader_slot() : std::nullopt,
            .promising_slot = promises_.find_promising_slot(),
            .release_slot = promises_.find_release_slot(),
            .term = get_term(),
            .commit_index = applier_.get_position().index,
            .applied_term = applier_.get_position().term,
            .proposed_index = log_.get_last_position().index + proposals_.size(),
            .storage_error = writer_.get_error(),
            .write_time = std::chrono::milliseconds(timing_.make_report().write_ms),
            .election_timeout = timing_.compute_timeouts().leader};
  }

 private:
  /// The newest read that has reached each stage.
  struct Reads {
    std::uint64_t requested_id = 0;
    std::uint64_t sent_id = 0;
    std::uint64_t confirmed_id = 0;
    std::uint64_t completed_id = 0;
    BootTime retry_time;
  };

  struct Follower {
    std::uint64_t announced_commit_index = 0;
    /// The archive records that it has reported, and that it will have after the page in transit.
    std::uint64_t record_count = 0;
    std::optional<std::uint64_t> expected_record_count;
    BootTime next_transfer_time;
  };

  [[nodiscard]] std::uint64_t get_term() const { return log_.get_vote().term; }

  /// A replica that cannot write is silent, as if it were paused inside that write.
  [[nodiscard]] bool is_active() const { return engine_ && writer_.get_error().empty(); }

  [[nodiscard]] bool accepts_messages(std::size_t sender_slot) const {
    return is_active() && !is_replaced_[sender_slot] && !promises_.is_ignored(sender_slot);
  }

  /// An entry that is not yet applied could be the replacement of a replica.
  [[nodiscard]] bool may_pair() const {
    return is_active() && applier_.get_position() == log_.get_last_position() && host_.may_pair();
  }

  [[nodiscard]] bool is_ready_leader() const {
    return is_active() && engine_->is_leader() && applier_.get_position().term == get_term();
  }

  void handle_body(std::size_t sender_slot, std::uint64_t /*term*/, GateRequest request) {
    const GateReply reply{.nonce = request.nonce,
                          .last_position = outbox_.get_disclosed_position(),
                          .holds_promise = promises_.handle_gate_request(sender_slot)};
    outbox_.send_immediately(sender_slot, {log_.get_durable_term(), reply});
    // The peer has started, so the next query need not wait.
    if (!gate_.has_report(sender_slot)) next_query_time_ = {};
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, GateReply reply) {
    const bool is_current = gate_.record_reply(sender_slot, term, reply, timing_.get_time());
    // Once the gate is open, a delayed reply can name a promise that this process has ended.
    if (is_current && reply.holds_promise && !engine_) promises_.inherit_promise(sender_slot);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t /*term*/, PromiseRequest request) {
    if (!may_pair()) return;
    promises_.handle_promise_request(
        sender_slot, request, get_term(),
        std::max(log_.get_last_position(), gate_.get_required_position()));
  }

  /// This replica's `GateReply` must cover what the sender did before its promise too.
  void handle_body(std::size_t sender_slot, std::uint64_t term, PairPromise promise) {
    if (term <= log_.get_durable_term() && promise.position <= log_.get_durable_position())
      promises_.handle_promise(sender_slot, promise);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t /*term*/, ReleaseRequest request) {
    promises_.handle_release_request(sender_slot, request);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t /*term*/, ReleaseReply reply) {
    promises_.handle_release_reply(sender_slot, reply);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, ReadRequest request) {
    if (is_active() && term == get_term())
      outbox_.send_immediately(sender_slot, {term, ReadReply{request.read_id}});
  }

  /// One follower and the leader are a majority.
  void handle_body(std::size_t sender_slot, std::uint64_t term, ReadReply reply) {
    if (!accepts_messages(sender_slot) || term != get_term() || !is_ready_leader()) return;
    if (reply.read_id > reads_.sent_id) throw InputError("read {} was never sent", reply.read_id);
    reads_.confirmed_id = std::max(reads_.confirmed_id, reply.read_id);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, ArchiveRequest request) {
    if (!accepts_messages(sender_slot) || term != get_term() ||
        engine_->get_leader_slot() != sender_slot || leaves_gap(request.page))
      return;
    try {
      verify_page(request.page);
    } catch (const InputError&) {
      return log_.discard_unconfirmed_records();
    }
    log_.add_records(std::move(request.page));
    outbox_.send_when_durable(sender_slot, {term, ArchiveReply{}});
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, ArchiveReply /*reply*/) {
    const Follower& follower = followers_[sender_slot];
    if (accepts_messages(sender_slot) && term == get_term() && engine_->is_leader() &&
        follower.expected_record_count == follower.record_count)
      transfer_state(sender_slot);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, SnapshotRequest request) {
    if (!accepts_messages(sender_slot)) return;
    announce_work(request.snapshot.size());
    try {
      // The engine installs no snapshot whose records leave a gap.
      if (!leaves_gap(request.archive_page))
        request.snapshot =
            host_.import_snapshot(request.snapshot, verify_page(request.archive_page));
    } catch (const InputError&) {
      return log_.discard_unconfirmed_records();
    }
    engine_->handle_message(sender_slot, term, std::move(request));
  }

  void handle_body(std::size_t /*sender_slot*/, std::uint64_t /*term*/, DelayNotice /*notice*/) {}

  template <typename RaftMessage>
  void handle_body(std::size_t sender_slot, std::uint64_t term, RaftMessage message) {
    if (accepts_messages(sender_slot))
      engine_->handle_message(sender_slot, term, std::move(message));
  }

  [[nodiscard]] bool leaves_gap(const ArchivePage& page) {
    return page.first_index > log_.get_archive().get_available_count();
  }

  /// Returns the end of `page` as the archive will have it, which keeps the records that it has.
  /// Throws `InputError` if the host refuses a new record.
  ArchiveEnd verify_page(const ArchivePage& page) {
    const Archive& archive = log_.get_archive();
    ArchiveEnd end =
        archive.read_end(std::min(archive.get_available_count(), page.get_end_index()));
    for (const ArchiveRecord& record :
         std::span(page.records).subspan(end.record_count - page.first_index)) {
      host_.verify_record(record, end);
      end = {end.record_count + 1, compute_digest(record.value)};
    }
    return end;
  }

  /// Under constant load, the newest state may never be usable for a snapshot. So while that blocks
  /// a compaction, the leader pauses after each batch. Returns the end of the pause.
  BootTime submit_proposals(BootTime now) {
    std::erase_if(proposals_, [&](const LogEntry& entry) {
      return entry.term != get_term() || !is_ready_leader();
    });
    if (proposals_.empty()) return BootTime::max();
    const BootTime pause_end_time = last_submission_time_ + kElectionTimeout;
    if (now < pause_end_time && applier_.is_compaction_blocked()) return pause_end_time;
    last_submission_time_ = now;
    engine_->submit_entries(std::exchange(proposals_, {}));
    return BootTime::max();
  }

  /// Starts the engine as a follower whenever the gate opens or the leader must resign, and passes
  /// it the time and the gate's reports.
  void update_engine() {
    const BootTime now = timing_.get_time() - timing_.get_stalled_time();
    const bool has_gate_opened = gate_.has_both_reports()
                                     ? !engine_ || is_replaced_.any()
                                     : !engine_ && gate_.has_holder_report(timing_.get_time());
    if (has_gate_opened) {
      log_.set_vote(gate_.make_initial_vote(get_term()));
      is_replaced_.reset();
    }
    if (has_gate_opened || (engine_ && engine_->is_leader() && !host_.may_lead()))
      engine_.emplace(slot_, log_, applier_.get_position().index, random_seed_, now);
    if (engine_)
      engine_->set_context(now, gate_.get_required_position(), timing_.compute_timeouts());
  }

  BootTime query_peers(BootTime now) {
    const bool is_due = now >= next_query_time_;
    BootTime deadline = BootTime::max();
    for (const std::size_t peer_slot : get_peer_slots(slot_)) {
      if (!gate_.needs_report(peer_slot, log_.get_last_position())) continue;
      if (is_due) {
        outbox_.send_immediately(peer_slot, {.body = gate_.make_request()});
        next_query_time_ = now + kHeartbeatInterval;
      }
      deadline = next_query_time_;
    }
    return deadline;
  }

  /// Returns the slots of the followers that need a snapshot.
  std::vector<std::size_t> send_engine_messages() {
    std::vector<std::size_t> lagging_slots;
    if (!engine_) return lagging_slots;
    for (auto& [slot, message] : engine_->take_messages()) {
      if (!std::holds_alternative<SnapshotRequest>(message.body)) {
        outbox_.send_when_durable(slot, std::move(message));
      } else if (message.term == get_term()) {
        lagging_slots.push_back(slot);
      }
    }
    return lagging_slots;
  }

  /// Sends the next page of the archive or, after the last, the snapshot.
  void transfer_state(std::size_t slot) {
    Follower& follower = followers_[slot];
    PeerMessage message = applier_.make_transfer_message(follower.record_count);
    const auto* request = std::get_if<ArchiveRequest>(&message.body);
    follower.expected_record_count =
        request != nullptr ? std::optional(request->page.get_end_index()) : std::nullopt;
    postpone_transfer(slot);
    outbox_.send_immediately(slot, std::move(message));
  }

  /// libraft asks again after each timeout, also while the first copy is in transit or being
  /// written.
  void postpone_transfer(std::size_t slot) {
    followers_[slot].next_transfer_time =
        timing_.get_time() + timing_.compute_timeouts().candidate + kHeartbeatInterval;
  }

  /// Sends an extra heartbeat to each follower that can now apply more of its log.
  void announce_commit(std::uint64_t commit_index) {
    if (!engine_ || !engine_->is_leader()) return;
    for (const std::size_t slot : get_peer_slots(slot_)) {
      const std::uint64_t index = std::min(engine_->get_match_index(slot), commit_index);
      if (index < log_.get_snapshot_position().index) continue;
      if (std::exchange(followers_[slot].announced_commit_index, index) == index) continue;
      outbox_.send_immediately(slot, {get_term(), AppendRequest{log_.get_position(index), index}});
    }
  }

  /// Requires that every committed entry is applied.
  BootTime serve_reads(BootTime now) {
    if (!is_ready_leader()) return BootTime::max();
    if (reads_.completed_id < reads_.confirmed_id) {
      reads_.completed_id = reads_.confirmed_id;
      host_.complete_reads(reads_.completed_id);
    }
    if (reads_.completed_id == reads_.requested_id) return BootTime::max();
    if (reads_.sent_id < reads_.requested_id || now >= reads_.retry_time) {
      reads_.sent_id = reads_.requested_id;
      reads_.retry_time = now + kHeartbeatInterval;
      for (const std::size_t slot : get_peer_slots(slot_)) {
        outbox_.send_immediately(slot, {get_term(), ReadRequest{reads_.sent_id}});
      }
    }
    return reads_.retry_time;
  }

  void compact_log() {
    if (!engine_) return;
    const std::uint64_t index = applier_.get_position().index;
    const bool is_follower_behind =
        engine_->is_leader() && std::ranges::any_of(get_peer_slots(slot_), [&](std::size_t slot) {
          return engine_->get_match_index(slot) < index;
        });
    if (applier_.is_compaction_due(is_follower_behind))
      engine_->compact_log(index, applier_.start_compaction());
  }

  std::size_t slot_;
  ConsensusHost& host_;
  std::uint64_t random_seed_;
  BufferedLog log_;
  RestartGate gate_;
  ElectionTiming timing_;
  LogWriter writer_{log_, timing_};
  LogApplier applier_{log_, host_};
  Outbox outbox_{log_, timing_, host_};
  PairPromises promises_;
  /// Absent inside the restart gate.
  std::optional<RaftEngine> engine_;
  /// The slots whose replica has changed since the gate last opened.
  std::bitset<kReplicaCount> is_replaced_;

  std::vector<LogEntry> proposals_;
  BootTime last_submission_time_;
  Reads reads_;
  std::array<Follower, kReplicaCount> followers_;
  BootTime next_query_time_;
};

Consensus::Consensus(std::size_t slot, LogStore& store, ConsensusHost& host,
                     std::uint64_t random_seed)
    : implementation_(std::make_unique<Implementation>(slot, store, host, random_seed)) {}

Consensus::~Consensus() = default;

void Consensus::handle_message(std::size_t sender_slot, ByteView message, BootTime now) {
  implementation_->handle_message(sender_slot, message, now);
}

void Consensus::handle_partial_message(std::size_t sender_slot, BootTime now) {
  implementation_->handle_partial_message(sender_slot, now);
}

void Consensus::record_contact(std::size_t sender_slot, BootTime now) {
  implementation_->record_contact(sender_slot, now);
}

void Consensus::forget_replica(std::size_t slot) { implementation_->forget_replica(slot); }

void Consensus::propose_command(Bytes command) {
  implementation_->propose_command(std::move(command));
}

void Consensus::announce_work(std::size_t size) { implementation_->announce_work(size); }

std::uint64_t Consensus::request_read() { return implementation_->request_read(); }

void Consensus::request_snapshot() { implementation_->request_snapshot(); }

BootTime Consensus::poll(BootTime now) { return implementation_->poll(now); }

std::uint64_t Consensus::get_match_index(std::size_t slot) const {
  return implementation_->get_match_index(slot);
}

ConsensusStatus Consensus::get_status() const { return implementation_->get_status(); }

const Archive& Consensus::get_archive() const { return implementation_->get_archive(); }

}  // namespace zanmere
