#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "control/messages.h"

namespace zanmere {

enum class ChangeOutcome : std::uint8_t {
  kComplete,  ///< Saved and, where required, confirmed. Exit status 0.
  kRefused,   ///< Nothing changed. Exit status 1.
  kSaved,     ///< Saved, but not complete yet. Exit status 3.
  kUnknown,   ///< No two replicas agreed in time; the change may be saved. Exit status 3.
};

struct ChangeResult {
  ChangeOutcome outcome = ChangeOutcome::kUnknown;
  /// The revision that holds the change, if it is saved.
  Revision revision = 0;
  /// The cause of a refusal, what completion waits for, or what each replica last answered.
  std::string detail;
  /// Whether the leader does not know the client's key.
  bool is_denied = false;
};

/// No leader answered a read in time. The message has what each replica last answered.
class RegistryUnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class RegistryCall;

/// A blocking administration client. It finds the leader, and retries through elections and dead,
/// paused or replaced replicas until the timeout. One thread at a time may use an object.
class RegistryClient {
 public:
  /// Called with each new `kSaved` result. Returns whether to keep waiting for completion.
  using ProgressHandler = std::function<bool(const ChangeResult&)>;

  RegistryClient(AllianceDescriptor alliance, const SigningKey& key);
  /// The copy has connections of its own.
  RegistryClient(const RegistryClient& other);
  RegistryClient& operator=(const RegistryClient&) = delete;
  ~RegistryClient();

  /// Every retry carries `request.idempotency_key`, so the change is applied at most once.
  /// `kSaved` and `kComplete` rest on the answers of two replicas (see `OutcomeCollector`).
  /// A key that the leader does not know gives `kRefused`, unless the request has been sent.
  [[nodiscard]] ChangeResult submit_change(const ChangeRequest& request, Duration timeout,
                                           const ProgressHandler& report_progress = {}) const;

  /// Reads linearizably. Throws `InputError` if the leader does not know the key, and
  /// `RegistryUnavailableError` after `timeout`.
  [[nodiscard]] LedgerReply read_ledger(const LedgerRequest& request, Duration timeout) const;

  /// Returns the newest certified descriptor, and throws like `read_ledger`. A registry can lack a
  /// leader until a new replica starts with that descriptor. So after some seconds without one,
  /// any replica's certificate of a replacement suffices.
  [[nodiscard]] AllianceDescriptor read_descriptor(Duration timeout) const;

 private:
  [[nodiscard]] std::unique_ptr<RegistryCall> take_call() const;

  AllianceDescriptor alliance_;
  SigningKey key_;
  /// The last read's connections. A handshake is a replica's largest cost per command.
  mutable std::unique_ptr<RegistryCall> idle_call_;
};

/// Returns whether `request` is of a kind that can end its sender's access to the registry.
[[nodiscard]] bool may_revoke_own_key(const ChangeRequest& request);

/// Returns a random value for `ChangeRequest::idempotency_key`.
[[nodiscard]] std::string generate_idempotency_key();

}  // namespace zanmere
