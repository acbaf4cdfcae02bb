#include "control/attestation_collector.h"

#include "base/search.h"
#include "lease/witness_quorum.h"
#include "lease/witnesses.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// How long the primary witnesses have to answer before the auxiliary ones are asked.
constexpr Duration kPrimaryTimeout = 300ms;
/// How long a request has to bring a quorum before the next server is used.
constexpr Duration kRelayTimeout = 600ms;
/// A request can also wait for the server's next round.
constexpr Duration kSharedRelayTimeout = 2 * kRelayTimeout;
/// The backoff ends at the renewal interval, or at this if that is shorter.
constexpr Duration kMinBackoffLimit = 2s;
/// Answers to older requests are ignored.
constexpr std::size_t kMaxRequestCount = kLeaseDuration / kRelayTimeout;

}  // namespace

AttestationCollector::AttestationCollector(const SigningKey& own_key, Duration renewal_interval,
                                           std::uint64_t random_seed)
    : own_key_(own_key.public_key),
      renewal_interval_(renewal_interval),
      challenge_secret_(derive_challenge(own_key.private_key, random_seed)),
      server_offset_(random_seed) {}

void AttestationCollector::set_state(const AllianceState& state) {
  alliance_ = state.id;
  version_ = state.version;
  witnesses_ = list_witnesses(state);
  are_rounds_shared_ = state.active_version >= kSharedAttestationVersion;
  std::erase_if(evidence_, [&](const auto& entry) {
    return find_by(witnesses_, &Witness::key, entry.first) == nullptr;
  });
}

AttestationCollector::Request* AttestationCollector::find_request(
    ConnectionId connection, const AttestationRequest& received) {
  // The witness reports the requester to the leader, which would miss a lease under another key.
  if (received.requester != own_key_) return nullptr;
  Request* request = find_by(requests_, &Request::challenge, received.challenge);
  return request != nullptr && request->connection == connection ? request : nullptr;
}

void AttestationCollector::record_attestation(Request& request, const Attestation& attestation,
                                              AttestationKind kind) {
  if (find_by(witnesses_, &Witness::key, attestation.witness) == nullptr ||
      !request.answered_keys.insert(attestation.witness).second)
    return;
  Evidence& evidence = evidence_[attestation.witness];
  if (evidence.time < request.time && verify_attestation(attestation, alliance_, kind))
    evidence = {attestation.version, request.time};
}

void AttestationCollector::handle_attestation(ConnectionId connection,
                                              const Attestation& attestation) {
  if (Request* request = find_request(connection, attestation.request))
    record_attestation(*request, attestation, AttestationKind::kSingle);
}

void AttestationCollector::handle_attestations(ConnectionId connection,
                                               const SharedAttestations& shared) {
  const auto* own = find_by(shared.requests, &AttestationRequest::requester, own_key_);
  Request* request = own != nullptr ? find_request(connection, *own) : nullptr;
  if (request == nullptr) return;
  const Digest challenge = compute_shared_challenge(shared.requests);
  for (const Attestation& attestation : shared.attestations) {
    if (attestation.request.challenge == challenge && !has_quorum(*request))
      record_attestation(*request, attestation, AttestationKind::kShared);
  }
}

AttestationCollector::Times AttestationCollector::add_evidence(Times times) const {
  for (const auto& [key, evidence] : evidence_) {
    if (evidence.version <= version_) times.emplace(key, evidence.time);
  }
  return times;
}

bool AttestationCollector::has_quorum(const Request& request) const {
  return find_quorum_time(add_evidence(direct_times_)) >= request.time;
}

Duration AttestationCollector::compute_timeout(const Request& request,
                                               std::size_t server_count) const {
  Duration timeout = are_rounds_shared_ ? kSharedRelayTimeout : kRelayTimeout;
  if (failure_count_ < server_count) return timeout;
  const Duration limit = std::max(renewal_interval_, kMinBackoffLimit);
  for (std::size_t count = server_count; count <= failure_count_ && timeout < limit; ++count)
    timeout *= 2;
  timeout = std::min(timeout, limit);
  // The jitter takes up to a quarter.
  return timeout - timeout * request.challenge.front() / (4 * UINT8_MAX);
}

BootTime AttestationCollector::find_quorum_time(const Times& times) const {
  const auto get_time = [&](const Witness& witness) {
    return get_or_default(times, witness.key, BootTime::min());
  };
  return find_quorum_value(witnesses_, get_time, std::greater<>()).value_or(BootTime::min());
}

AttestationCollector::Result AttestationCollector::poll(
    std::span<const WitnessConnection> connections, bool has_own_vote, BootTime start_time,
    BootTime now) {
  Times times;
  if (has_own_vote) times[own_key_] = now;
  for (const WitnessConnection& connection : connections) {
    if (connection.attestation_time) times[connection.key] = *connection.attestation_time;
  }
  const BootTime direct_time = find_quorum_time(times);
  const BootTime quorum_time = find_quorum_time(add_evidence(times));
  Result result;
  if (quorum_time != BootTime::min()) result.quorum_time = quorum_time;
  // A witness that is a quorum by itself has no reply that would cause its next renewal.
  if (quorum_time == now) result.next_deadline = now + renewal_interval_;
  const auto is_auxiliary = [](const Witness& witness) {
    return witness.kind != WitnessKind::kPrimary;
  };
  if (connections.empty() || std::ranges::none_of(witnesses_, is_auxiliary)) return result;

  // The servers are asked at their own times, so any of their regular answers counts here.
  for (const WitnessConnection& connection : connections) {
    if (connection.attestation_time > now - renewal_interval_ - kRelayTimeout)
      times[connection.key] = now;
  }
  direct_times_ = std::move(times);
  const bool has_failed = !requests_.empty() && !has_quorum(requests_.back());
  BootTime request_time = std::max(start_time, direct_time + renewal_interval_) + kPrimaryTimeout;
  if (!requests_.empty()) {
    const Request& last = requests_.back();
    const Duration delay =
        has_failed ? compute_timeout(last, connections.size()) : renewal_interval_;
    request_time = std::max(request_time, last.time + delay);
  }
  if (now >= request_time) {
    failure_count_ = has_failed ? failure_count_ + 1 : 0;
    server_index_ += has_failed;
    const std::uint64_t index = server_index_ + (are_rounds_shared_ ? 0 : server_offset_);
    result.request = {own_key_, derive_challenge(challenge_secret_, ++request_count_)};
    result.connection = connections[index % connections.size()].connection;
    append_bounded(requests_, {result.request->challenge, result.connection, now},
                   kMaxRequestCount);
    request_time =
        now + std::min(compute_timeout(requests_.back(), connections.size()), renewal_interval_);
  }
  result.next_deadline = std::min(result.next_deadline, request_time);
  return result;
}

}  // namespace zanmere
