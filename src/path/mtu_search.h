#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "net/address.h"

namespace zanmere {

/// A set of the paths of one channel, by bit.
using PathMask = std::uint8_t;

/// Finds the largest UDP payload that all paths of a channel carry, without ICMP (RFC 8899).
class MtuSearch {
 public:
  /// `path_mtu` is the configured limit on outer IP packets of `family`, at least 1,280.
  MtuSearch(Family family, std::size_t path_mtu) noexcept;

  /// Returns the size to use for data.
  [[nodiscard]] std::uint16_t get_limit() const noexcept {
    return upper_bound_ >= base_size_ ? std::max(confirmed_size_, base_size_) : confirmed_size_;
  }
  /// Returns a size above which datagrams are known to be lost.
  [[nodiscard]] std::uint16_t get_upper_bound() const noexcept { return upper_bound_; }
  /// Returns whether some paths may be too narrow for `size`.
  [[nodiscard]] bool is_large(std::size_t size) const noexcept { return size > min_size_; }
  /// Returns whether only a probe has shown that the paths carry `size`.
  [[nodiscard]] bool is_confirmed(std::size_t size) const noexcept {
    return is_large(size) && size <= confirmed_size_;
  }

  /// Notes that the traffic has large datagrams. The search makes no probes before that.
  void request_search(BootTime now) noexcept {
    if (now >= raise_time_) [[unlikely]]
      raise_upper_bound();
    is_requested_ = true;
  }
  /// Calls `request_search` for a large datagram. It tests `size` last, because the processor
  /// cannot predict that branch.
  void record_datagram_size(std::size_t size, BootTime now) noexcept {
    if (is_requested_ && now < raise_time_) [[likely]]
      return;
    if (is_large(size)) request_search(now);
  }
  /// Withdraws the confirmed size. The caller must report no result of an earlier probe.
  void restart_search() noexcept;

  struct Round {
    std::uint16_t size = 0;
    PathMask paths = 0;
  };

  [[nodiscard]] bool is_round_due() const noexcept {
    return confirmed_size_ < upper_bound_ && is_requested_ && pending_paths_ == 0;
  }
  /// Returns the probes to send. Requires `is_round_due()` and that `usable_paths` is not empty.
  [[nodiscard]] Round start_round(PathMask usable_paths) noexcept;
  void record_result(unsigned path_index, bool is_acknowledged, BootTime now) noexcept;

 private:
  void raise_upper_bound() noexcept;

  std::uint16_t min_size_;
  std::uint16_t base_size_;
  std::uint16_t max_size_;
  std::uint16_t confirmed_size_ = min_size_;
  std::uint16_t upper_bound_ = max_size_;
  /// The upper bound is probed first, because it nearly always passes.
  std::uint16_t probed_size_ = upper_bound_;
  bool is_requested_ = false;
  std::uint8_t attempt_count_ = 0;
  PathMask pending_paths_ = 0;
  /// The paths that have not carried `probed_size_` yet.
  PathMask unconfirmed_paths_ = 0;
  BootTime raise_time_ = BootTime::max();
};

}  // namespace zanmere
