#include "registry/consensus/consensus.h"

#include <algorithm>
#include <bitset>

#include "base/error.h"
#include "registry/consensus/raft_engine.h"
#include "registry/consensus/restart_gate.h"

namespace zanmere {

using namespace consensus;

namespace {

/// The log is compacted when its applied entries reach either limit.
constexpr std::size_t kCompactionEntryCount = 128;
constexpr std::size_t kCompactionSize = std::size_t{2} << 20;
/// Multiplies both limits at a leader while a follower still needs the entries.
constexpr std::size_t kCatchUpFactor = 8;
/// libraft repeats a snapshot with every heartbeat until the follower has been silent for
/// `kElectionTimeout`, also while the first copy is still in transit.
constexpr Duration kMinSnapshotInterval = kElectionTimeout + kHeartbeatInterval;

}  // namespace

class Consensus::Implementation {
 public:
  Implementation(std::size_t slot, LogStore& store, ConsensusHost& host, std::uint64_t random_seed)
      : slot_(slot),
        host_(host),
        random_seed_(random_seed),
        log_(store),
        gate_(slot, random_seed) {}

  void handle_message(std::size_t sender_slot, ByteView bytes, BootTime now) {
    if (sender_slot >= kReplicaCount || sender_slot == slot_) {
      throw InputError("sender_slot={} is not a peer of slot {}", sender_slot, slot_);
    }
    PeerMessage message = decode_peer_message(bytes);
    update_engine(now);
    std::visit([&](auto& body) { this->handle_body(sender_slot, message.term, std::move(body)); },
               message.body);
  }

  void forget_replica(std::size_t slot) {
    gate_.expire_reports();
    is_replaced_.set(slot);
  }

  void request_snapshot() { is_snapshot_requested_ = true; }
  std::uint64_t request_read() { return ++reads_.requested_id; }

  void propose_command(Bytes command) {
    if (is_ready_leader()) proposals_.push_back({get_term(), std::move(command)});
  }

  BootTime poll(BootTime now) {
    update_engine(now);
    BootTime deadline = query_peers(now);
    auto proposals = std::exchange(proposals_, {});
    if (!proposals.empty() && is_ready_leader()) engine_->submit_entries(std::move(proposals));
    if (!storage_error_.empty() && (now < next_flush_time_ || !flush_log(now))) {
      return std::min(deadline, next_flush_time_);
    }
    if (engine_) deadline = std::min(deadline, engine_->handle_timeout());
    if (flush_log(now)) {
      apply_log();
      send_engine_messages(now);
      announce_commit();
      deadline = std::min(deadline, serve_reads(now));
      compact_log(now);
    }
    return storage_error_.empty() ? deadline : std::min(deadline, next_flush_time_);
  }

  [[nodiscard]] ConsensusStatus get_status() const {
    return {.is_leader = is_ready_leader(),
            .is_gated = !engine_,
            .leader_slot = is_active() ? engine_->get_leader_slot() : std::nullopt,
            .term = get_term(),
            .commit_index = applied_position_.index,
            .storage_error = storage_error_};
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
    BootTime next_snapshot_time;
  };

  [[nodiscard]] std::uint64_t get_term() const { return log_.get_vote().term; }

  /// A replica that cannot write is silent, as if it were paused inside that write.
  [[nodiscard]] bool is_active() const { return engine_ && storage_error_.empty(); }

  [[nodiscard]] bool accepts_messages(std::size_t sender_slot) const {
    return is_active() && !is_replaced_[sender_slot];
  }

  [[nodiscard]] bool is_ready_leader() const {
    return is_active() && engine_->is_leader() && applied_position_.term == get_term();
  }

  void send_message(std::size_t slot, const PeerMessage& message) {
    host_.send_to_replica(slot, encode_peer_message(message));
  }

  void handle_body(std::size_t sender_slot, std::uint64_t /*term*/, GateRequest request) {
    send_message(sender_slot,
                 {log_.get_durable_term(), GateReply{request.nonce, log_.get_durable_position()}});
    // The peer has evidently started, so the next query need not wait.
    if (!gate_.has_report(sender_slot)) next_query_time_ = {};
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, GateReply reply) {
    gate_.record_reply(sender_slot, term, reply);
  }

  void handle_body(std::size_t sender_slot, std::uint64_t term, ReadRequest request) {
    if (is_active() && term == get_term())
      send_message(sender_slot, {term, ReadReply{request.read_id}});
  }

  /// One follower and the leader are a majority.
  void handle_body(std::size_t sender_slot, std::uint64_t term, ReadReply reply) {
    if (!accepts_messages(sender_slot) || term != get_term() || !is_ready_leader()) return;
    if (reply.read_id > reads_.sent_id) throw InputError("read {} was never sent", reply.read_id);
    reads_.confirmed_id = std::max(reads_.confirmed_id, reply.read_id);
  }

  template <typename RaftMessage>
  void handle_body(std::size_t sender_slot, std::uint64_t term, RaftMessage message) {
    if (accepts_messages(sender_slot))
      engine_->handle_message(sender_slot, term, std::move(message));
  }

  /// Starts the engine whenever the gate opens, and passes it the time and the gate's reports.
  void update_engine(BootTime now) {
    const std::optional<Vote> vote = gate_.make_initial_vote(get_term());
    if (vote && (!engine_ || is_replaced_.any())) {
      log_.set_vote(*vote);
      engine_.emplace(slot_, log_, applied_position_.index, random_seed_, now);
      is_replaced_.reset();
    }
    if (engine_) engine_->set_context(now, gate_.get_required_position());
  }

  BootTime query_peers(BootTime now) {
    const bool is_due = now >= next_query_time_;
    BootTime deadline = BootTime::max();
    for (const std::size_t peer_slot : get_peer_slots(slot_)) {
      if (!gate_.needs_report(peer_slot, log_.get_last_position())) continue;
      if (is_due) {
        send_message(peer_slot, {.body = gate_.make_request()});
        next_query_time_ = now + kHeartbeatInterval;
      }
      deadline = next_query_time_;
    }
    return deadline;
  }

  /// Returns whether the log is durable.
  bool flush_log(BootTime now) {
    try {
      log_.flush_changes();
      storage_error_.clear();
    } catch (const StorageError& error) {
      storage_error_ = error.what();
      next_flush_time_ = now + kHeartbeatInterval;
    }
    return storage_error_.empty();
  }

  void apply_log() {
    if (applied_position_.index < log_.get_snapshot_position().index) {
      host_.restore_snapshot(log_.release_snapshot());
      applied_position_ = log_.get_snapshot_position();
    }
    while (engine_ && applied_position_.index < engine_->get_commit_index()) {
      const LogEntry& entry = log_.get_entries_after(applied_position_.index).front();
      if (entry.command) host_.apply_command(*entry.command);
      applied_position_ = {entry.term, applied_position_.index + 1};
    }
  }

  void send_engine_messages(BootTime now) {
    if (!engine_) return;
    for (auto& [slot, message] : engine_->take_messages()) {
      if (auto* request = std::get_if<SnapshotRequest>(&message.body)) {
        if (message.term != get_term() || now < followers_[slot].next_snapshot_time) continue;
        followers_[slot].next_snapshot_time = now + kMinSnapshotInterval;
        *request = {applied_position_, host_.save_snapshot()};
      }
      send_message(slot, message);
    }
  }

  /// Sends an extra heartbeat to each follower that can now apply more of its log.
  void announce_commit() {
    if (!is_ready_leader()) return;
    for (const std::size_t slot : get_peer_slots(slot_)) {
      const std::uint64_t index = std::min(engine_->get_match_index(slot), applied_position_.index);
      if (index < log_.get_snapshot_position().index) continue;
      if (std::exchange(followers_[slot].announced_commit_index, index) == index) continue;
      send_message(slot, {get_term(), AppendRequest{log_.get_position(index), index}});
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
        send_message(slot, {get_term(), ReadRequest{reads_.sent_id}});
      }
    }
    return reads_.retry_time;
  }

  [[nodiscard]] bool is_compaction_due() const {
    const std::uint64_t snapshot_index = log_.get_snapshot_position().index;
    const auto entries =
        log_.get_entries_after(snapshot_index).first(applied_position_.index - snapshot_index);
    if (entries.empty()) return false;
    const bool is_follower_behind =
        engine_->is_leader() && std::ranges::any_of(get_peer_slots(slot_), [&](std::size_t slot) {
          return engine_->get_match_index(slot) < applied_position_.index;
        });
    const std::size_t factor = is_follower_behind ? kCatchUpFactor : 1;
    std::size_t size = 0;
    for (const LogEntry& entry : entries) size += entry.get_size();
    return is_snapshot_requested_ || entries.size() >= factor * kCompactionEntryCount ||
           size >= factor * kCompactionSize;
  }

  void compact_log(BootTime now) {
    if (is_compaction_due()) engine_->compact_log(applied_position_.index, host_.save_snapshot());
    is_snapshot_requested_ = false;
    if (flush_log(now)) log_.release_snapshot();
  }

  std::size_t slot_;
  ConsensusHost& host_;
  std::uint64_t random_seed_;
  BufferedLog log_;
  RestartGate gate_;
  /// Absent inside the restart gate.
  std::optional<RaftEngine> engine_;
  /// The slots whose replica has changed since the gate last opened.
  std::bitset<kReplicaCount> is_replaced_;

  LogPosition applied_position_;
  std::vector<LogEntry> proposals_;
  Reads reads_;
  std::array<Follower, kReplicaCount> followers_;
  bool is_snapshot_requested_ = false;
  BootTime next_query_time_;
  std::string storage_error_;
  BootTime next_flush_time_;
};

Consensus::Consensus(std::size_t slot, LogStore& store, ConsensusHost& host,
                     std::uint64_t random_seed)
    : implementation_(std::make_unique<Implementation>(slot, store, host, random_seed)) {}

Consensus::~Consensus() = default;

void Consensus::handle_message(std::size_t sender_slot, ByteView message, BootTime now) {
  implementation_->handle_message(sender_slot, message, now);
}

void Consensus::forget_replica(std::size_t slot) { implementation_->forget_replica(slot); }

void Consensus::propose_command(Bytes command) {
  implementation_->propose_command(std::move(command));
}

std::uint64_t Consensus::request_read() { return implementation_->request_read(); }

void Consensus::request_snapshot() { implementation_->request_snapshot(); }

BootTime Consensus::poll(BootTime now) { return implementation_->poll(now); }

ConsensusStatus Consensus::get_status() const { return implementation_->get_status(); }

}  // namespace zanmere
