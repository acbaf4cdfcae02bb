#include "peering/offer_collector.h"

#include "base/search.h"
#include "lease/offer_deadlines.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalInterval = 1s;
constexpr Duration kRetryInterval = 250ms;
/// The peer answers at most 8 requests per second.
constexpr Duration kMinRequestInterval = 125ms;
/// After this many requests without any part, the peer probably does not list this router. It then
/// gets one request per round.
constexpr unsigned kMaxUnansweredCount = kOfferLifetime / kRetryInterval;

}  // namespace

std::optional<OfferRequest> OfferCollector::poll(BootTime now, const SecretSource& draw_secret) {
  if (offer_ && now >= offer_->deadline->load()) discard_parts();
  if (now < get_deadline()) return std::nullopt;
  attempt_ += find_missing_parts() != 0;
  if (now >= next_round_time_) {
    round_start_time_ = now;
    next_round_time_ = now + kRenewalInterval;
  }
  request_time_ = now;
  unanswered_count_ = std::min(unanswered_count_ + 1, kMaxUnansweredCount);
  while (!challenges_.empty() && now >= challenges_.front().send_time + kOfferLifetime)
    challenges_.pop_front();
  const OfferRequest request{.challenge = boost::endian::load_big_u64(draw_secret().data()),
                             .required_parts = find_missing_parts()};
  challenges_.push_back({request.challenge, now, request.required_parts});
  return request;
}

BootTime OfferCollector::get_deadline() const {
  BootTime deadline = std::max(next_round_time_, request_time_ + kMinRequestInterval);
  if (find_missing_parts() != 0 && unanswered_count_ < kMaxUnansweredCount)
    deadline = std::min(deadline, request_time_ + kRetryInterval);
  return offer_ ? std::min(deadline, offer_->deadline->load()) : deadline;
}

std::uint64_t OfferCollector::find_missing_parts() const {
  std::uint64_t received_parts = 0;
  for (std::size_t index = 0; index < parts_.size(); ++index)
    received_parts |= std::uint64_t{challenge_times_[index] >= round_start_time_} << index;
  const bool is_complete =
      !parts_.empty() && std::cmp_equal(std::popcount(received_parts), parts_.size());
  return is_complete ? 0 : ~received_parts;
}

void OfferCollector::handle_answer(const OfferAnswer& answer, ParticipantId voucher, BootTime now) {
  const OfferPart& part = answer.part;
  const std::uint64_t bit = std::uint64_t{1} << part.index;
  Challenge* challenge = find_by(challenges_, &Challenge::value, answer.challenge);
  if (challenge == nullptr || (challenge->awaited_parts & bit) == 0) return;
  challenge->awaited_parts &= ~bit;
  unanswered_count_ = 0;
  const BootTime send_time = challenge->send_time;

  if (part.count != parts_.size() || voucher != voucher_ ||
      (challenge_times_[part.index] != BootTime::min() && part != parts_[part.index])) {
    // A delayed part of the previous offer must not discard the new one.
    if (std::ranges::any_of(challenge_times_, [&](BootTime time) { return time > send_time; }))
      return;
    discard_parts();
    parts_.resize(part.count);
    challenge_times_.resize(part.count, BootTime::min());
    voucher_ = voucher;
  }
  parts_[part.index] = part;
  challenge_times_[part.index] = std::max(challenge_times_[part.index], send_time);
  const BootTime deadline = std::ranges::min(challenge_times_) + kOfferLifetime;
  if (!offer_ && now < deadline) verify_parts(now);
  if (offer_) offer_->deadline->store(deadline);
}

void OfferCollector::verify_parts(BootTime now) {
  const Digest digest = compute_offer_digest(parts_);
  if (!verify_offer(peer_key_, own_key_, parts_.front().key, digest)) return discard_parts();
  offer_ = std::make_shared<Offer>(Offer{parts_.front().key, digest, join_addresses(parts_),
                                         voucher_, now, std::make_shared<OfferDeadline>()});
}

void OfferCollector::discard_parts() {
  offer_.reset();
  parts_.clear();
  challenge_times_.clear();
}

}  // namespace zanmere
