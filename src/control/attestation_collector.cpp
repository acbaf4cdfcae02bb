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
/// Answers to older requests are ignored.
constexpr std::size_t kMaxRequestCount = kLeaseDuration / kRelayTimeout;

}  // namespace

AttestationCollector::AttestationCollector(const SigningKey& own_key, Duration renewal_interval,
                                           std::uint64_t random_seed)
    : own_key_(own_key.public_key),
      renewal_interval_(renewal_interval),
      challenge_secret_(derive_challenge(own_key.private_key, random_seed)),
      server_index_(random_seed) {}

void AttestationCollector::set_state(const AllianceState& state) {
  alliance_ = state.id;
  version_ = state.version;
  witnesses_ = list_witnesses(state);
  std::erase_if(evidence_, [&](const auto& entry) {
    return find_by(witnesses_, &Witness::key, entry.first) == nullptr;
  });
}

void AttestationCollector::handle_attestation(ConnectionId connection,
                                              const Attestation& attestation) {
  Request* request = find_by(requests_, &Request::challenge, attestation.request.challenge);
  if (request == nullptr || request->connection != connection) return;
  // The witness reports the requester to the leader, which would miss a lease under another key.
  if (attestation.request.requester != own_key_) return;
  if (find_by(witnesses_, &Witness::key, attestation.witness) == nullptr ||
      !request->answered_keys.insert(attestation.witness).second)
    return;
  Evidence& evidence = evidence_[attestation.witness];
  if (evidence.time < request->time && verify_attestation(attestation, alliance_))
    evidence = {attestation.version, request->time};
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
  for (const auto& [key, evidence] : evidence_) {
    if (evidence.version <= version_) times.emplace(key, evidence.time);
  }
  const BootTime quorum_time = find_quorum_time(times);
  Result result;
  if (quorum_time != BootTime::min()) result.quorum_time = quorum_time;
  // A witness that is a quorum by itself has no reply that would cause its next renewal.
  if (quorum_time == now) result.next_deadline = now + renewal_interval_;
  const auto is_auxiliary = [](const Witness& witness) {
    return witness.kind != WitnessKind::kPrimary;
  };
  if (connections.empty() || std::ranges::none_of(witnesses_, is_auxiliary)) return result;

  const BootTime last_time = requests_.empty() ? BootTime::min() : requests_.back().time;
  // The servers are asked at their own times, so any of their regular answers counts here.
  for (const WitnessConnection& connection : connections) {
    if (connection.attestation_time > now - renewal_interval_ - kRelayTimeout)
      times[connection.key] = now;
  }
  const bool has_failed = find_quorum_time(times) < last_time;
  BootTime request_time =
      std::max(std::max(start_time, direct_time + renewal_interval_) + kPrimaryTimeout,
               last_time + (has_failed ? kRelayTimeout : renewal_interval_));
  if (now >= request_time) {
    if (has_failed) ++server_index_;
    result.request = {own_key_, derive_challenge(challenge_secret_, ++request_count_)};
    result.connection = connections[server_index_ % connections.size()].connection;
    if (requests_.size() == kMaxRequestCount) requests_.pop_front();
    requests_.push_back({result.request->challenge, result.connection, now});
    request_time = now + kRelayTimeout;
  }
  result.next_deadline = std::min(result.next_deadline, request_time);
  return result;
}

}  // namespace zanmere
