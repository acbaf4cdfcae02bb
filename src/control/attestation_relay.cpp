#include "control/attestation_relay.h"

#include "base/search.h"
#include "lease/lease.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The routers of one renewal slot ask within about this time.
constexpr Duration kGatherTime = 30ms;
constexpr RateLimit kRoundRate{.burst_count = 4, .interval = 500ms};
/// How long an attestation waits for those of the other witnesses.
constexpr Duration kReplyDelay = 100ms;

}  // namespace

void AttestationRelay::enqueue_request(ConnectionId connection, const AttestationRequest& request,
                                       BootTime now) {
  requests_[connection] = request;
  start_time_ = std::min(start_time_, now + kGatherTime);
}

std::vector<SharedAttestationRequest> AttestationRelay::start_rounds(
    const std::set<PublicKey>& witnesses, BootTime now) {
  if (!kRoundRate.take_token(refill_time_, now)) {
    start_time_ = refill_time_ - (kRoundRate.burst_count - 1) * kRoundRate.interval;
    return {};
  }
  start_time_ = BootTime::max();
  std::vector<SharedAttestationRequest> messages;
  while (!requests_.empty()) {
    Round& round = rounds_.emplace_back(Round{.awaited_witnesses = witnesses, .start_time = now});
    while (!requests_.empty() && round.connections.size() < kMaxSharedRequestCount) {
      const auto entry = requests_.extract(requests_.begin());
      round.connections.push_back(entry.key());
      round.reply.requests.push_back(entry.mapped());
    }
    round.digest = compute_shared_challenge(round.reply.requests);
    messages.push_back({.requests = round.reply.requests});
  }
  return messages;
}

bool AttestationRelay::handle_attestation(const Attestation& attestation, BootTime now) {
  Round* round = find_by(rounds_, &Round::digest, attestation.request.challenge);
  if (round == nullptr) return false;
  if (round->awaited_witnesses.erase(attestation.witness) == 0) return true;
  round->reply.attestations.push_back(attestation);
  round->reply_time =
      std::min(round->reply_time, round->awaited_witnesses.empty() ? now : now + kReplyDelay);
  return true;
}

std::vector<AttestationRelay::Reply> AttestationRelay::take_replies(BootTime now) {
  std::vector<Reply> replies;
  for (Round& round : rounds_) {
    if (now < round.reply_time) continue;
    for (const ConnectionId connection : round.connections)
      replies.push_back({connection, round.reply});
    round.reply.attestations.clear();
    round.reply_time = BootTime::max();
  }
  std::erase_if(rounds_, [&](const Round& round) {
    return round.awaited_witnesses.empty() || round.start_time + kLeaseDuration <= now;
  });
  return replies;
}

BootTime AttestationRelay::get_deadline() const {
  BootTime deadline = start_time_;
  for (const Round& round : rounds_) deadline = std::min(deadline, round.reply_time);
  return deadline;
}

}  // namespace zanmere
