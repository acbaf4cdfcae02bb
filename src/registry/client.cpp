#include "registry/client.h"

#include <fmt/format.h>

#include "alliance/access.h"
#include "base/search.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "platform/tls_transport.h"

namespace zanmere {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(400);

struct Candidate {
  ServerAddress address;
  std::optional<ConnectionId> connection;
  /// When to send the request again; `BootTime::max()` while the replica has it.
  BootTime retry_time = BootTime::min();
  Duration retry_delay = kMinRetryDelay;
  bool has_accepted_key = false;
  std::string last_answer = "no answer";
};

enum class CallOutcome : std::uint8_t {
  kAnswered,
  kDenied,
  /// The leader knew the key and no longer does, possibly because of the request itself.
  kRevoked,
  kTimedOut,
};

/// Sends one request to every replica at once, and again to each that cannot serve it. Only a
/// leader acts on a request, so a dead or paused replica costs no time and needs no failure
/// detector.
class Call final : private ControlNode {
 public:
  /// Takes a leader's reply and returns whether the call is finished.
  using ReplyHandler = std::function<bool(Message&)>;

  Call(const ReplicaSet& replicas, const SigningKey& key, const Message& request,
       ReplyHandler handle_reply)
      : transport_(make_tls_transport(loop_, key)),
        request_(encode_message(request)),
        handle_reply_(std::move(handle_reply)) {
    if (request_.size() > kMaxMessageSize) {
      throw InputError("the request has {} bytes, and the limit is {}", request_.size(),
                       kMaxMessageSize);
    }
    for (const ServerAddress& replica : replicas) add_candidate(replica);
  }

  CallOutcome run(Duration timeout) {
    transport_->start(*this);
    loop_.call_after(timeout, [this] { finish(CallOutcome::kTimedOut); });
    loop_.run();
    return *outcome_;
  }

  [[nodiscard]] std::string describe_timeout() const {
    const auto answers = transform_elements(candidates_, [](const Candidate& candidate) {
      return to_string(candidate.address.endpoint) + ": " + candidate.last_answer;
    });
    return fmt::format("no leader of the registry answered ({})", fmt::join(answers, "; "));
  }

 private:
  void handle_accept(ConnectionId, const PublicKey&, Instant) override {}

  void handle_message(ConnectionId connection, ByteView bytes, Instant now) override {
    std::optional<Message> message = decode_known_reply(bytes);
    if (outcome_ || !message) return;
    Candidate& candidate = *find_by(candidates_, &Candidate::connection, std::optional(connection));
    if (const auto* denial = std::get_if<AccessDenied>(&*message)) {
      return handle_denial(candidate, *denial, now);
    }
    candidate.has_accepted_key = true;
    if (const auto* redirect = std::get_if<Redirect>(&*message)) {
      schedule_retry(candidate, redirect->reason.empty() ? "not the leader" : redirect->reason,
                     now);
      if (redirect->leader) add_candidate(*redirect->leader);
    } else if (handle_reply_(*message)) {
      finish(CallOutcome::kAnswered);
    }
  }

  void handle_denial(Candidate& candidate, const AccessDenied& denial, Instant now) {
    if (denial.is_leader) {
      return finish(candidate.has_accepted_key ? CallOutcome::kRevoked : CallOutcome::kDenied);
    }
    transport_->close(*std::exchange(candidate.connection, std::nullopt));
    schedule_retry(candidate, "access denied", now);
  }

  void handle_close(ConnectionId connection, Instant now) override {
    Candidate& candidate = *find_by(candidates_, &Candidate::connection, std::optional(connection));
    candidate.connection.reset();
    schedule_retry(candidate, transport_->describe_failure(), now);
  }

  BootTime poll(Instant now) override {
    for (Candidate& candidate : candidates_) {
      if (now.boot < candidate.retry_time) continue;
      if (!candidate.connection) candidate.connection = transport_->connect(candidate.address);
      transport_->send(*candidate.connection, request_);
      candidate.retry_time = BootTime::max();
    }
    return std::ranges::min_element(candidates_, {}, &Candidate::retry_time)->retry_time;
  }

  void add_candidate(const ServerAddress& address) {
    if (find_by(candidates_, &Candidate::address, address) == nullptr) {
      candidates_.push_back({address});
    }
  }

  static void schedule_retry(Candidate& candidate, std::string answer, Instant now) {
    candidate.last_answer = std::move(answer);
    candidate.retry_time = now.boot + candidate.retry_delay;
    candidate.retry_delay = std::min(2 * candidate.retry_delay, kMaxRetryDelay);
  }

  void finish(CallOutcome outcome) {
    outcome_ = outcome;
    loop_.stop();
  }

  EventLoop loop_;
  std::unique_ptr<TlsTransport> transport_;
  Bytes request_;
  ReplyHandler handle_reply_;
  std::vector<Candidate> candidates_;
  std::optional<CallOutcome> outcome_;
};

std::string describe_denial(const AllianceDescriptor& alliance, const SigningKey& key) {
  return fmt::format("access denied: alliance {} does not know the key {}", alliance.name,
                     format_hex(key.public_key));
}

/// Updates `result` and returns whether it is final.
bool apply_reply(const ChangeReply& reply, const RegistryClient::ProgressHandler& report_progress,
                 ChangeResult& result) {
  const bool was_saved = result.outcome == ChangeOutcome::kSaved;
  switch (reply.status) {
    case ChangeStatus::kComplete:
      result = {ChangeOutcome::kComplete, reply.revision, reply.detail};
      return true;
    case ChangeStatus::kRefused:
      // The refusal of a retry does not undo the request that was saved.
      if (!was_saved) result = {ChangeOutcome::kRefused, 0, reply.detail};
      return true;
    case ChangeStatus::kThrottled:
      if (!was_saved) result.detail = reply.detail;
      return true;
    case ChangeStatus::kSaved:
      if (was_saved && result.detail == reply.detail) return false;
      result = {ChangeOutcome::kSaved, reply.revision, reply.detail};
      return report_progress && !report_progress(result);
  }
  return false;
}

}  // namespace

RegistryClient::RegistryClient(AllianceDescriptor alliance, const SigningKey& key)
    : alliance_(std::move(alliance)), key_(key) {}

ChangeResult RegistryClient::submit_change(const ChangeRequest& request, Duration timeout,
                                           const ProgressHandler& report_progress) const {
  validate_request(request);
  ChangeResult result;
  const Message signed_request = sign_request(request, alliance_.id, read_clocks().wall, key_);
  Call call(alliance_.replicas, key_, signed_request, [&](const Message& message) {
    const auto* reply = std::get_if<ChangeReply>(&message);
    return reply != nullptr && apply_reply(*reply, report_progress, result);
  });
  const CallOutcome outcome = call.run(timeout);
  if (outcome == CallOutcome::kAnswered || result.outcome != ChangeOutcome::kUnknown) return result;
  if (outcome == CallOutcome::kTimedOut) return {.detail = call.describe_timeout()};
  return {outcome == CallOutcome::kDenied ? ChangeOutcome::kRefused : ChangeOutcome::kUnknown, 0,
          describe_denial(alliance_, key_)};
}

LedgerReply RegistryClient::read_ledger(const LedgerRequest& request, Duration timeout) const {
  LedgerReply result;
  Call call(alliance_.replicas, key_, request, [&](Message& message) {
    auto* reply = std::get_if<LedgerReply>(&message);
    if (reply != nullptr) result = std::move(*reply);
    return reply != nullptr;
  });
  const CallOutcome outcome = call.run(timeout);
  if (outcome == CallOutcome::kAnswered) return result;
  if (outcome == CallOutcome::kTimedOut) throw RegistryUnavailableError(call.describe_timeout());
  throw InputError("{}", describe_denial(alliance_, key_));
}

std::string generate_idempotency_key() {
  return format_hex(generate_random<std::array<std::uint8_t, 12>>());
}

}  // namespace zanmere
