#include "registry/client/client.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <deque>

#include "alliance/access.h"
#include "alliance/ancestry.h"
#include "base/search.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "platform/tls_transport.h"
#include "registry/client/outcome_collector.h"
#include "registry/services/request_service.h"

namespace zanmere {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(400);
/// Exceeds the duration of an election.
constexpr Duration kLeaderTimeout = std::chrono::seconds(5);
/// Only the consecutive calls of one command share connections. An older one may be dead.
constexpr Duration kMaxIdleTime = std::chrono::seconds(1);

struct Candidate {
  ServerAddress address;
  std::optional<ConnectionId> connection;
  /// When to send the request again; `BootTime::max()` while the replica has it.
  BootTime retry_time = BootTime::min();
  Duration retry_delay = kMinRetryDelay;
  /// Whether the last message to the replica was the request, and not the probe.
  bool has_request = false;
  /// Whether the `ReceiptRequest` has been sent on `connection`.
  bool has_receipt_request = false;
  /// Whether the next reply on `connection` answers an earlier call's read, and must be discarded.
  bool has_stale_read = false;
  std::string last_answer = "no answer";
};

enum class CallOutcome : std::uint8_t {
  kAnswered,
  kDenied,
  kTimedOut,
};

bool has_changes(const Message& request) {
  const auto* read = std::get_if<LedgerRequest>(&request);
  return read == nullptr || !read->previewed_changes.empty();
}

}  // namespace

/// Asks every replica at once, and again each that cannot serve the request. Only a leader answers,
/// so a dead or paused replica costs no time and needs no failure detector.
///
/// A request with changes goes only to a replica that has answered a probe as the leader. It can be
/// large, and a denial proves that nothing has changed only if no copy of it has been sent.
///
/// Once a leader has answered a read, the object can make another call on the same connections.
class RegistryCall final : private ControlNode {
 public:
  /// Takes a leader's reply and returns whether the call is finished.
  using ReplyHandler = std::function<bool(Message&)>;
  /// Takes any message from a replica with that key, and returns whether the call is finished.
  using MessageObserver = std::function<bool(const PublicKey&, const Message&)>;
  /// Takes the certificates in the reply to a probe, and may return a substitute for the request.
  using RequestFactory = std::function<std::optional<Message>(const CertificateChain&)>;

  RegistryCall(const ReplicaSet& replicas, const SigningKey& key)
      : transport_(make_tls_transport(loop_, key)) {
    for (const ServerAddress& replica : replicas) add_candidate(replica);
    transport_->start(*this);
  }

  void set_request(const Message& request, ReplyHandler handle_reply) {
    request_ = encode_message(request);
    if (request_.size() > kMaxMessageSize) {
      throw InputError("the request has {} bytes, and the limit is {}", request_.size(),
                       kMaxMessageSize);
    }
    handle_reply_ = std::move(handle_reply);
    probe_.reset();
    if (has_changes(request))
      probe_ = encode_message(LedgerRequest{.address_scope = RangeSet(), .is_probe = true});
    copy_count_ = 0;
  }

  void set_request_factory(RequestFactory factory) { make_request_ = std::move(factory); }

  /// Sends `request` to each follower that supports it.
  void request_receipts(const ReceiptRequest& request, MessageObserver observer) {
    receipt_request_ = encode_message(request);
    observe_message_ = std::move(observer);
  }

  void add_candidate(const ServerAddress& address) {
    if (find_by(candidates_, &Candidate::address, address) == nullptr) {
      candidates_.push_back({address});
    }
  }

  CallOutcome run(Duration timeout) {
    for (Candidate& candidate : candidates_) {
      const bool has_stale_read = candidate.has_stale_read;
      candidate = {candidate.address, candidate.connection,
                   has_stale_read ? BootTime::max() : BootTime::min()};
      candidate.has_stale_read = has_stale_read;
    }
    outcome_.reset();
    deadline_ = read_boot_clock() + timeout;
    transport_->request_poll();
    loop_.get_context().restart();
    loop_.run();
    return *outcome_;
  }

  [[nodiscard]] Duration get_idle_time() const { return read_boot_clock() - finish_time_; }

  [[nodiscard]] std::size_t get_copy_count() const { return copy_count_; }

  [[nodiscard]] std::string describe_answers() const {
    const auto answers = transform_elements(candidates_, [](const Candidate& candidate) {
      return to_string(candidate.address.endpoint) + ": " + candidate.last_answer;
    });
    return fmt::to_string(fmt::join(answers, "; "));
  }

  [[nodiscard]] std::string describe_timeout() const {
    return fmt::format("no leader of the registry answered ({})", describe_answers());
  }

 private:
  void handle_accept(ConnectionId, const PublicKey&, Instant) override {}

  void handle_message(ConnectionId connection, ByteView bytes, Instant now) override {
    std::optional<Message> message = decode_known_reply(bytes);
    if (!message) return;
    Candidate& candidate = *find_by(candidates_, &Candidate::connection, std::optional(connection));
    if (candidate.has_stale_read) return discard_stale_reply(candidate, *message);
    if (outcome_) return;
    if (observe_message_ && observe_message_(candidate.address.key, *message))
      return finish(CallOutcome::kAnswered);
    if (const auto* denial = std::get_if<AccessDenied>(&*message)) {
      return handle_denial(candidate, *denial, now);
    }
    if (const auto* redirect = std::get_if<Redirect>(&*message)) {
      schedule_retry(candidate, redirect->reason.empty() ? "not the leader" : redirect->reason,
                     now);
      if (receipt_request_ && !candidate.has_receipt_request) {
        candidate.has_receipt_request = true;
        transport_->send(connection, *receipt_request_);
      }
      if (redirect->leader) add_candidate(*redirect->leader);
    } else if (!candidate.has_request) {
      if (const auto* reply = std::get_if<LedgerReply>(&*message))
        handle_probe_reply(candidate, *reply);
    } else if (handle_reply_(*message)) {
      finish(CallOutcome::kAnswered);
      candidate.has_stale_read = false;
    } else {
      candidate.last_answer = "answered as the leader";
    }
  }

  static void discard_stale_reply(Candidate& candidate, const Message& message) {
    // A replica closes the connection after its only other final reply, `AccessDenied`.
    if (!std::holds_alternative<Redirect>(message) && !std::holds_alternative<LedgerReply>(message))
      return;
    candidate.has_stale_read = false;
    candidate.retry_time = BootTime::min();
  }

  void handle_probe_reply(Candidate& candidate, const LedgerReply& reply) {
    // A leader that takes the probe for a read returns its state, and refuses the substitute.
    // A recovery may have lost the record of an earlier copy, which a new date would repeat.
    if (copy_count_ == 0 && make_request_ && reply.ledger.state.participants.empty()) {
      if (const auto request = make_request_(reply.ledger.proof.chain))
        request_ = encode_message(*request);
    }
    send_request(candidate);
  }

  void handle_denial(Candidate& candidate, const AccessDenied& denial, Instant now) {
    if (denial.is_leader) return finish(CallOutcome::kDenied);
    transport_->close(*std::exchange(candidate.connection, std::nullopt));
    schedule_retry(candidate, "access denied", now);
  }

  void handle_close(ConnectionId connection, Instant now) override {
    Candidate& candidate = *find_by(candidates_, &Candidate::connection, std::optional(connection));
    candidate.connection.reset();
    candidate.has_stale_read = false;
    schedule_retry(candidate, transport_->describe_failure(), now);
  }

  BootTime poll(Instant now) override {
    if (!outcome_ && now.boot >= deadline_) finish(CallOutcome::kTimedOut);
    if (outcome_) return BootTime::max();
    for (Candidate& candidate : candidates_) {
      if (now.boot < candidate.retry_time) continue;
      if (!candidate.connection) {
        candidate.connection = transport_->connect(candidate.address);
        candidate.has_receipt_request = false;
      }
      candidate.has_request = false;
      probe_ ? transport_->send(*candidate.connection, *probe_) : send_request(candidate);
      candidate.retry_time = BootTime::max();
    }
    return std::min(deadline_,
                    std::ranges::min_element(candidates_, {}, &Candidate::retry_time)->retry_time);
  }

  void send_request(Candidate& candidate) {
    transport_->send(*candidate.connection, request_);
    candidate.has_request = true;
    ++copy_count_;
  }

  static void schedule_retry(Candidate& candidate, std::string answer, Instant now) {
    candidate.last_answer = std::move(answer);
    candidate.retry_time = now.boot + candidate.retry_delay;
    candidate.retry_delay = std::min(2 * candidate.retry_delay, kMaxRetryDelay);
  }

  void finish(CallOutcome outcome) {
    outcome_ = outcome;
    finish_time_ = read_boot_clock();
    for (Candidate& candidate : candidates_)
      candidate.has_stale_read = candidate.retry_time == BootTime::max();
    loop_.stop();
  }

  EventLoop loop_;
  std::unique_ptr<TlsTransport> transport_;
  Bytes request_;
  std::optional<Bytes> probe_;
  std::optional<Bytes> receipt_request_;
  std::size_t copy_count_ = 0;
  ReplyHandler handle_reply_;
  RequestFactory make_request_;
  MessageObserver observe_message_;
  /// A handler can add a candidate while it has a reference to another.
  std::deque<Candidate> candidates_;
  BootTime deadline_;
  BootTime finish_time_;
  std::optional<CallOutcome> outcome_;
};

namespace {

std::string describe_denial(const AllianceDescriptor& alliance, const SigningKey& key) {
  return fmt::format("access denied: alliance {} does not know the key {}", alliance.name,
                     format_hex(key.public_key));
}

/// Throws unless a read has been answered.
void require_answer(const RegistryCall& call, CallOutcome outcome,
                    const AllianceDescriptor& alliance, const SigningKey& key) {
  if (outcome == CallOutcome::kTimedOut) throw RegistryUnavailableError(call.describe_timeout());
  if (outcome == CallOutcome::kDenied) throw InputError("{}", describe_denial(alliance, key));
}

/// Updates `result` with a reply that two replicas support, and returns whether it is final.
bool apply_supported_reply(const ChangeReply& reply,
                           const RegistryClient::ProgressHandler& report_progress,
                           ChangeResult& result) {
  const bool was_saved = result.outcome == ChangeOutcome::kSaved;
  if (reply.status == ChangeStatus::kComplete) {
    result = {ChangeOutcome::kComplete, reply.revision, reply.detail};
    return true;
  }
  if (reply.status == ChangeStatus::kRefused) {
    // The refusal of a retry does not undo the request that was saved.
    if (!was_saved) result = {ChangeOutcome::kRefused, 0, reply.detail};
    return true;
  }
  if (reply.detail.empty()) {
    // This normally lasts for one round trip, so it is not reported.
    result = {ChangeOutcome::kSaved, reply.revision, "a second replica to record the completion"};
    return false;
  }
  if (was_saved && result.detail == reply.detail) return false;
  result = {ChangeOutcome::kSaved, reply.revision, reply.detail};
  return report_progress && !report_progress(result);
}

/// Updates `result` with a reply that needs no support, and returns whether `reply` is such a one.
/// The request has been sent `copy_count` times.
bool apply_rejection(const ChangeReply& reply, std::size_t copy_count, ChangeResult& result) {
  // With one copy, no other replica can save the request.
  const bool is_refused = reply.status == ChangeStatus::kRefused && copy_count == 1;
  if (!is_refused && !reply.is_unrecorded && reply.status != ChangeStatus::kThrottled) return false;
  if (result.outcome != ChangeOutcome::kSaved)
    result = {is_refused ? ChangeOutcome::kRefused : ChangeOutcome::kUnknown, 0, reply.detail};
  return true;
}

}  // namespace

RegistryClient::RegistryClient(AllianceDescriptor alliance, const SigningKey& key)
    : alliance_(std::move(alliance)), key_(key) {}

RegistryClient::RegistryClient(const RegistryClient& other)
    : RegistryClient(other.alliance_, other.key_) {}

RegistryClient::~RegistryClient() = default;

std::unique_ptr<RegistryCall> RegistryClient::take_call() const {
  std::unique_ptr<RegistryCall> call = std::move(idle_call_);
  if (call && call->get_idle_time() <= kMaxIdleTime) return call;
  return std::make_unique<RegistryCall>(alliance_.replicas, key_);
}

ChangeResult RegistryClient::submit_change(const ChangeRequest& request, Duration timeout,
                                           const ProgressHandler& report_progress) const {
  validate_request(request, kNewestVersion);
  ChangeResult result;
  const WallTime signing_time = read_clocks().wall;
  const Message signed_request = sign_request(request, alliance_.id, signing_time, key_);
  bool has_reply = false;
  const std::unique_ptr<RegistryCall> call = take_call();
  call->set_request(signed_request, [&](const Message& message) {
    const auto* reply = std::get_if<ChangeReply>(&message);
    has_reply |= reply != nullptr;
    return reply != nullptr && apply_rejection(*reply, call->get_copy_count(), result);
  });
  OutcomeCollector collector(alliance_, may_revoke_own_key(request));
  call->request_receipts({.idempotency_key = request.idempotency_key,
                          .request_digest = compute_request_digest(key_.public_key, request),
                          .min_completion = get_min_completion(request)},
                         [&](const PublicKey& replica, const Message& message) {
                           collector.record_message(replica, message);
                           for (const ServerAddress& address : collector.get_replicas())
                             call->add_candidate(address);
                           const std::optional<ChangeReply> reply =
                               collector.find_supported_reply();
                           return reply && apply_supported_reply(*reply, report_progress, result);
                         });
  call->set_request_factory([&](const CertificateChain& chain) -> std::optional<Message> {
    try {
      // A faulty leader could otherwise name a future revision, and replay the request after it.
      verify_chain(chain, alliance_);
    } catch (const InputError&) {
      return std::nullopt;
    }
    return sign_request(request, alliance_.id, signing_time, key_, get_position(chain.newest));
  });
  const CallOutcome outcome = call->run(timeout);
  if (outcome == CallOutcome::kAnswered || result.outcome != ChangeOutcome::kUnknown) return result;
  if (outcome == CallOutcome::kTimedOut && has_reply) {
    return {.detail = fmt::format("no second replica supports the leader's reply ({})",
                                  call->describe_answers())};
  }
  if (outcome == CallOutcome::kTimedOut) return {.detail = call->describe_timeout()};
  return {call->get_copy_count() == 0 ? ChangeOutcome::kRefused : ChangeOutcome::kUnknown, 0,
          describe_denial(alliance_, key_), /*is_denied=*/true};
}

LedgerReply RegistryClient::read_ledger(const LedgerRequest& request, Duration timeout) const {
  LedgerReply result;
  std::unique_ptr<RegistryCall> call = take_call();
  call->set_request(request, [&](Message& message) {
    auto* reply = std::get_if<LedgerReply>(&message);
    if (reply != nullptr) result = std::move(*reply);
    return reply != nullptr;
  });
  require_answer(*call, call->run(timeout), alliance_, key_);
  idle_call_ = std::move(call);
  return result;
}

AllianceDescriptor RegistryClient::read_descriptor(Duration timeout) const {
  const BootTime leader_deadline = read_boot_clock() + std::min(kLeaderTimeout, timeout / 2);
  AllianceDescriptor descriptor = alliance_;
  std::optional<CertificateChain> leader_chain;
  const LedgerRequest request{.address_scope = RangeSet(), .needs_certificate = true};
  const std::unique_ptr<RegistryCall> call = take_call();
  call->set_request(request, [&](const Message& message) {
    if (const auto* hello = std::get_if<ReplicaHello>(&message)) {
      validate_chain(hello->chain.successions, hello->chain.newest);
      follow_successions(descriptor, hello->chain.successions);
      return descriptor.replicas != alliance_.replicas && read_boot_clock() >= leader_deadline;
    }
    if (const auto* reply = std::get_if<LedgerReply>(&message))
      leader_chain = reply->ledger.proof.chain;
    return leader_chain.has_value();
  });
  require_answer(*call, call->run(timeout), alliance_, key_);
  return leader_chain ? verify_chain(*leader_chain, alliance_) : descriptor;
}

bool may_revoke_own_key(const ChangeRequest& request) {
  return std::ranges::any_of(request.changes, [](const Change& change) {
    const auto* removal = std::get_if<RemoveParticipant>(&change);
    return std::holds_alternative<RevokeAdministrator>(change) ||
           std::holds_alternative<StartDeparture>(change) ||
           (removal != nullptr && removal->has_left);
  });
}

std::string generate_idempotency_key() {
  return format_hex(generate_random<std::array<std::uint8_t, 12>>());
}

}  // namespace zanmere
