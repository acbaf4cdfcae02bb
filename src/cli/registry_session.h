#pragma once

#include <functional>
#include <string>
#include <vector>

#include "platform/files.h"
#include "registry/client/client.h"

namespace zanmere {

/// Bounds the wait for one paused or unreachable server.
constexpr std::chrono::seconds kQueryTimeout{2};

/// The options that administration commands have in common.
struct RegistryOptions {
  Path descriptor_file;
  Path identity_directory;
  double timeout_seconds = 30;
  bool use_json = false;
  /// Random if empty.
  std::string idempotency_key;

  [[nodiscard]] Duration get_timeout() const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
  }
};

/// Fails with `ExitStatus::kIncomplete`, for a command that is safe to repeat.
[[noreturn]] void throw_timeout(std::string_view wait_reason);

[[nodiscard]] std::string describe_result(const ChangeResult& result);

/// One command's requests to one registry, under one deadline. Failures are exceptions that carry
/// the command's exit status (see command_line.h).
class RegistrySession {
 public:
  /// Returns what must still happen in `ledger`, or an empty string.
  using LedgerCondition = std::function<std::string(const Ledger& ledger)>;

  /// Reads the descriptor and the identity, and starts the timeout.
  explicit RegistrySession(const RegistryOptions& options);

  [[nodiscard]] const AllianceDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const SigningKey& get_signing_key() const { return signing_key_; }
  [[nodiscard]] bool uses_json() const { return options_.use_json; }
  [[nodiscard]] Duration get_remaining_time() const;
  [[nodiscard]] Duration get_timeout() const { return options_.get_timeout(); }
  /// Returns a copy whose timeout starts now.
  [[nodiscard]] RegistrySession renew_timeout() const;

  [[nodiscard]] LedgerReply read_ledger(const LedgerRequest& request = {}) const;
  /// Reads for a command that changes nothing, so that a missing leader is a refusal.
  [[nodiscard]] LedgerReply read_ledger_for_dry_run(const LedgerRequest& request = {}) const;
  /// Reads the ledger from which a command derives its changes, and learns whether an earlier run
  /// has saved them.
  [[nodiscard]] Ledger read_ledger_for_update(bool is_dry_run) const;
  /// The same for a part of the ledger, and never for a dry run.
  [[nodiscard]] LedgerReply read_before_update(LedgerRequest request) const;
  [[nodiscard]] bool is_request_saved() const { return saved_revision_ != 0; }
  [[nodiscard]] AllianceDescriptor read_descriptor() const {
    return client_.read_descriptor(get_remaining_time());
  }
  /// Each page has the whole timeout. The session must outlive the result.
  [[nodiscard]] AuditReader open_audit_chain(const AuditHead& head,
                                             std::uint64_t first_index) const;

  /// Returns each replica's answer to a read, by slot.
  [[nodiscard]] std::vector<std::optional<Message>> query_replicas(
      const ReplicaSet& replicas) const;

  /// Calls `run`, which may submit changes. A failure before the submission is no refusal if an
  /// earlier run may have saved them.
  void run_update(const std::function<void()>& run) const;

  /// Reports progress while the change is saved but not complete.
  [[nodiscard]] ChangeResult submit_request(const ChangeRequest& request) const;

  /// Returns as soon as the change is saved.
  [[nodiscard]] ChangeResult save_request(const ChangeRequest& request) const {
    return client_.submit_change(request, get_remaining_time(),
                                 [](const ChangeResult&) { return false; });
  }

  /// Submits `changes` as one revision and prints the result. Returns only if they are complete.
  /// Changes that are already in force are not submitted (see repeated_command.h).
  void submit_changes(std::vector<Change> changes) const;

  /// Polls until `condition` is met. At the deadline, fails with `ExitStatus::kIncomplete`.
  void wait_for_ledger(const LedgerCondition& condition) const;
  /// The same for a condition that makes its own requests.
  void wait_until_met(const std::function<std::string()>& find_wait_reason) const;

 private:
  /// Prints `result`, and returns only if the change is complete.
  void report_result(const ChangeRequest& request, const ChangeResult& result) const;

  RegistryOptions options_;
  AllianceDescriptor descriptor_;
  SigningKey signing_key_;
  RegistryClient client_;
  BootTime deadline_;
  /// Whether the user has given the idempotency key.
  bool may_be_repetition_;
  /// That of the request with the idempotency key, if `read_ledger_for_update` has found one.
  mutable Revision saved_revision_ = 0;
};

}  // namespace zanmere
