#pragma once

#include "simulation/command_checker.h"

namespace zanmere::simulation {

/// Makes random changes as operators would, and checks the registries' replies against P3.
class Administration {
 public:
  explicit Administration(Federation& federation)
      : federation_(federation), scheduler_(federation.scheduler) {
    for (const Alliance& alliance : federation.alliances) back_up_registry(alliance);
  }

  void start_random_operation();
  void start_life_cycle_operation();
  /// Cancels every open transfer, and enforces every address.
  void finish_life_cycles();
  void check_finality() const { commands_.check_finality(); }
  /// Checks that a linearizable read has every saved request exactly once, and no refused one.
  void check_read(Alliance& alliance);
  /// Stops replaced replicas, and declares them switched off, in case a
  /// confirmation waits for them.
  void switch_off_removed_witnesses();
  /// Runs `router forget` for each removed child that had an unstarted trial, in case an
  /// enforcement waits for it. It repeats that every 10 s.
  void forget_removed_children();
  /// Returns whether an operation is between two of its requests.
  [[nodiscard]] bool is_waiting() const { return waiting_count_ > 0; }

 private:
  using Continuation = std::function<void()>;

  /// The arguments of `submit_change`. `continuation` is empty once it has been called.
  struct Request {
    Change change;
    Continuation continuation;
    ChangeStatus status;
  };

  struct Backup {
    Ledger ledger;
    std::vector<ArchiveRecord> audit_records;
  };

  /// Calls `continuation` once the change has `status` or a later one.
  void submit_change(Alliance& alliance, const Change& change, Continuation continuation = {},
                     ChangeStatus status = ChangeStatus::kComplete);
  void record_outcome(const Alliance& alliance, const std::string& key, const ChangeReply& reply);

  /// Delegates `prefix` at each level from the root down to `alliance`.
  void delegate_prefix(Alliance& alliance, const Prefix& prefix, const AdditionOptions& options,
                       const Continuation& continuation);
  void add_prefix(Alliance& alliance, const std::string& participant, const Prefix& prefix,
                  const AdditionOptions& options = {}, const Continuation& continuation = {});
  /// Withdraws a prefix, and then releases it or gives it to a participant of any alliance.
  void move_prefix(Alliance& alliance, const Participant& participant);
  void toggle_exclusion(Alliance& alliance, const Participant& participant);
  void join_member(Alliance& alliance, const AdditionOptions& options = {});
  void switch_off_replaced_replicas(Alliance& alliance);
  void attach_alliance(Alliance& parent);
  void remove_participant(Alliance& alliance, const Participant& participant);
  void add_router(Alliance& alliance, const Participant& participant);
  void revoke_router(RouterHost& router);
  void rotate_key(RouterHost& router);
  void switch_off_witness(RouterHost& router);
  void back_up_registry(const Alliance& alliance);
  /// Destroys all replicas, and starts a new incarnation from the last backup and the witnesses.
  void recover_registry(Alliance& alliance);
  /// Submits each request again that has no final reply or is later than `recovered_revision`.
  void repeat_lost_requests(Alliance& alliance, Revision recovered_revision);
  void replace_replica(Alliance& alliance);
  void leave_alliance(Alliance& alliance, const Participant& member);
  /// Submits `update`, after the same one for each alliance above that lacks the prefix.
  void grant_right(Alliance& alliance, const UpdatePrefixes& update,
                   const Continuation& continuation = {});
  void withdraw_rights();
  void cancel_transfers(Alliance& alliance, const Participant& receiver);
  /// Waits until the replacement `host` is ready, and then updates `alliance`.
  void request_replacement(Alliance& alliance, const ReplaceReplica& change, ReplicaHost& old_host);
  void finish_replacement(Alliance& alliance, std::size_t slot, ReplicaHost& host);

  [[nodiscard]] Prefix draw_prefix();
  /// Returns a participant other than the edge, or null.
  [[nodiscard]] const Participant* draw_participant(const Alliance& alliance);
  [[nodiscard]] Alliance& get_child(const Participant& participant) const;

  Federation& federation_;
  Scheduler& scheduler_;
  CommandChecker commands_{federation_};
  unsigned waiting_count_ = 0;
  /// By idempotency key: the revision of each saved request, and zero for a refused one.
  std::map<const Alliance*, std::map<std::string, Revision>> outcomes_;
  /// The requests since the last recovery, by idempotency key.
  std::map<const Alliance*, std::map<std::string, Request>> requests_;
  std::map<const Alliance*, Backup> backups_;
};

}  // namespace zanmere::simulation
