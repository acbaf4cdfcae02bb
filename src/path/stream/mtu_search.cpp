#include "path/stream/mtu_search.h"

#include "net/ip_packet.h"
#include "path/stream/resend_timeout.h"

namespace zanmere {
namespace {

constexpr std::size_t kMinIpv4Mtu = 576;
/// Data uses this size until the search has a result. It is the minimum of IPv6.
constexpr std::size_t kBaseMtu = 1280;
/// A size fails after `kMinAttemptCount` lost probes, plus `kAttemptsPerRandomLoss` times the
/// random loss count. Data stops using an unconfirmed size after half of the latter.
constexpr unsigned kMinAttemptCount = 3;
constexpr unsigned kAttemptsPerRandomLoss = 6;
/// A few probes underestimate the random loss, so a lossy path verifies its result with this many.
constexpr unsigned kMinStrictAttemptCount = 64;
constexpr std::uint16_t kMaxRandomLossCount = 32;
constexpr std::chrono::seconds kRandomLossLifetime{2};
/// A path that was too narrow is probed for the configured size again after this time.
constexpr std::chrono::seconds kRaiseInterval{60};
/// A black hole has lost this many datagrams, and another after a time in which acknowledgements
/// would have shown a delivery.
constexpr std::size_t kBlackHoleLossCount = 32;
constexpr Duration kBlackHoleDelay = 2 * kMaxAcknowledgementDelay;

std::uint16_t compute_payload_size(Family family, std::size_t mtu) {
  return mtu - (family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) - kUdpHeaderSize;
}

}  // namespace

MtuSearch::MtuSearch(Family family, std::size_t path_mtu) noexcept
    : min_size_(compute_payload_size(family, family == Family::kIpv4 ? kMinIpv4Mtu : kBaseMtu)),
      base_size_(compute_payload_size(family, kBaseMtu)),
      max_size_(compute_payload_size(family, path_mtu)) {}

void MtuSearch::restart_search(BootTime now) noexcept {
  // A search in progress continues with its next size.
  if (confirmed_size_ == upper_bound_) probed_size_ = upper_bound_;
  // It keeps its completed attempts, because data that is too large restarts it after each one.
  if (pending_paths_ != 0) --attempt_count_;
  unconfirmed_size_ = std::max(unconfirmed_size_, confirmed_size_);
  confirmed_size_ = min_size_ - 1;
  paths_ = {};
  pending_paths_ = 0;
  if (now > random_loss_time_ + kRandomLossLifetime) random_loss_count_ = 0;
  limit_ = compute_limit();
}

bool MtuSearch::record_loss(unsigned path_index, std::uint16_t size, std::size_t later_size,
                            BootTime now) noexcept {
  if (later_size >= size) {
    // A full queue can refuse every probe. Splitting the data would then lose nearly all of it.
    record_random_loss(later_size >= probed_size_ ? attempt_count_ : 0, now);
    return false;
  }
  if (!is_large(size) || size > confirmed_size_) return false;
  PathHistory& path = paths_[path_index];
  path.lost_size = std::max(path.lost_size, size);
  ++path.loss_count;
  return path.loss_count > kAttemptsPerRandomLoss * random_loss_count_ ||
         now > random_loss_time_ + kRandomLossLifetime;
}

bool MtuSearch::record_lost_size(std::uint16_t size, BootTime now) {
  // An outage loses all sizes, so data falls below `base_size_` only after a failed round.
  const bool has_failed_round = attempt_count_ > 1 || upper_bound_ < max_size_;
  if (size > limit_ || size <= (has_failed_round ? min_size_ : base_size_)) return false;
  if (lost_sizes_.size() == kBlackHoleLossCount) return now > lost_size_time_ + kBlackHoleDelay;
  lost_sizes_.push_back(size);
  lost_size_time_ = now;
  return false;
}

void MtuSearch::reduce_limit() noexcept {
  if (std::ranges::max(lost_sizes_) <= base_size_) default_size_ = min_size_;
  lost_sizes_.clear();
  unconfirmed_size_ = 0;
  limit_ = compute_limit();
}

MtuSearch::Round MtuSearch::start_round(PathMask usable_paths) noexcept {
  usable_paths_ = usable_paths;
  unconfirmed_paths_ &= usable_paths;
  if (attempt_count_++ == 0 || unconfirmed_paths_ == 0) unconfirmed_paths_ = usable_paths;
  pending_paths_ = unconfirmed_paths_;
  return {probed_size_, pending_paths_};
}

void MtuSearch::record_result(unsigned path_index, bool is_acknowledged, BootTime now) noexcept {
  pending_paths_ &= ~(1U << path_index);
  if (is_acknowledged) unconfirmed_paths_ &= ~(1U << path_index);
  if (is_acknowledged && attempt_count_ > 1) record_random_loss(attempt_count_ - 1, now);
  if (pending_paths_ != 0) return;
  const bool is_strict = is_verifying_ && now <= random_loss_time_ + kRaiseInterval;
  const unsigned max_attempt_count = (is_strict ? kMinStrictAttemptCount : kMinAttemptCount) +
                                     kAttemptsPerRandomLoss * random_loss_count_;
  if (random_loss_count_ >= min_failure_attempt_count_) {
    // Random loss explains an earlier failure.
    raise_upper_bound();
  } else if (unconfirmed_paths_ == 0 || attempt_count_ >= max_attempt_count) {
    finish_size(unconfirmed_paths_ == 0, now);
  }
  limit_ = compute_limit();
}

void MtuSearch::record_random_loss(std::uint16_t probe_count, BootTime now) noexcept {
  random_loss_count_ =
      std::clamp(std::max(probe_count, random_loss_count_), std::uint16_t{1}, kMaxRandomLossCount);
  random_loss_time_ = now;
}

std::uint16_t MtuSearch::compute_limit() const noexcept {
  if (attempt_count_ < kAttemptsPerRandomLoss / 2 * random_loss_count_ &&
      unconfirmed_size_ > base_size_ && unconfirmed_size_ <= upper_bound_)
    return unconfirmed_size_;
  std::uint16_t carried_size = upper_bound_;
  for (unsigned index = 0; index < kMaxPathCount; ++index) {
    if ((usable_paths_ >> index & 1) != 0)
      carried_size = std::min(carried_size, paths_[index].carried_size);
  }
  return std::max(
      {confirmed_size_, carried_size, upper_bound_ >= base_size_ ? default_size_ : min_size_});
}

void MtuSearch::finish_size(bool has_passed, BootTime now) noexcept {
  if (has_passed) {
    confirmed_size_ = probed_size_;
    if (confirmed_size_ >= base_size_) default_size_ = base_size_;
    if (confirmed_size_ > verified_bound_) verified_bound_ = max_size_;
  } else {
    upper_bound_ = probed_size_ - 1;
    std::erase_if(lost_sizes_, [&](std::uint16_t size) { return size > upper_bound_; });
    min_failure_attempt_count_ = std::min(min_failure_attempt_count_, attempt_count_);
    raise_time_ = now + kRaiseInterval;
  }
  attempt_count_ = 0;

  if (is_verifying_) {
    is_verifying_ = false;
    if (has_passed) return raise_upper_bound();
    if (confirmed_size_ == upper_bound_ && random_loss_count_ < kMaxRandomLossCount)
      verified_bound_ = upper_bound_;
  }
  if (confirmed_size_ < upper_bound_) {
    // Data must not keep using the base size unconfirmed.
    const std::uint16_t limit = compute_limit();
    probed_size_ = confirmed_size_ < limit ? limit : (confirmed_size_ + upper_bound_ + 1) / 2;
  } else if (upper_bound_ >= min_size_ && upper_bound_ < verified_bound_) {
    is_verifying_ = true;
    probed_size_ = ++upper_bound_;
  } else {
    unconfirmed_size_ = 0;
    min_failure_attempt_count_ = UINT16_MAX;
  }
}

void MtuSearch::raise_upper_bound() noexcept {
  if (pending_paths_ != 0) return;
  probed_size_ = upper_bound_ = max_size_;
  attempt_count_ = 0;
  is_verifying_ = false;
  min_failure_attempt_count_ = UINT16_MAX;
  raise_time_ = BootTime::max();
}

}  // namespace zanmere
