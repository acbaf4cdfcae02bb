#include "path/mtu_search.h"

#include "net/ip_packet.h"

namespace zanmere {
namespace {

constexpr std::size_t kMinIpv4Mtu = 576;
/// Data uses this size until the search has a result. It is the minimum of IPv6.
constexpr std::size_t kBaseMtu = 1280;
constexpr unsigned kMaxAttemptCount = 3;
/// A path that was too narrow is probed for the configured size again after this time.
constexpr std::chrono::seconds kRaiseInterval{60};

std::uint16_t compute_payload_size(Family family, std::size_t mtu) {
  return mtu - (family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) - kUdpHeaderSize;
}

}  // namespace

MtuSearch::MtuSearch(Family family, std::size_t path_mtu) noexcept
    : min_size_(compute_payload_size(family, family == Family::kIpv4 ? kMinIpv4Mtu : kBaseMtu)),
      base_size_(compute_payload_size(family, kBaseMtu)),
      max_size_(compute_payload_size(family, path_mtu)) {}

void MtuSearch::restart_search() noexcept {
  // A search in progress continues with its next size.
  if (confirmed_size_ == upper_bound_) probed_size_ = upper_bound_;
  confirmed_size_ = min_size_;
  attempt_count_ = 0;
  pending_paths_ = 0;
}

MtuSearch::Round MtuSearch::start_round(PathMask usable_paths) noexcept {
  unconfirmed_paths_ &= usable_paths;
  if (attempt_count_++ == 0 || unconfirmed_paths_ == 0) unconfirmed_paths_ = usable_paths;
  pending_paths_ = unconfirmed_paths_;
  return {probed_size_, pending_paths_};
}

void MtuSearch::record_result(unsigned path_index, bool is_acknowledged, BootTime now) noexcept {
  pending_paths_ &= ~(1U << path_index);
  if (is_acknowledged) unconfirmed_paths_ &= ~(1U << path_index);
  if (pending_paths_ != 0) return;
  if (unconfirmed_paths_ == 0) {
    confirmed_size_ = probed_size_;
  } else if (attempt_count_ == kMaxAttemptCount) {
    upper_bound_ = probed_size_ - 1;
    raise_time_ = now + kRaiseInterval;
  } else {
    return;
  }
  attempt_count_ = 0;
  const unsigned lower_bound = get_limit() < upper_bound_ ? get_limit() : upper_bound_ - 1;
  probed_size_ = (lower_bound + upper_bound_ + 1) / 2;
}

void MtuSearch::raise_upper_bound() noexcept {
  if (pending_paths_ != 0) return;
  probed_size_ = upper_bound_ = max_size_;
  attempt_count_ = 0;
  raise_time_ = BootTime::max();
}

}  // namespace zanmere
