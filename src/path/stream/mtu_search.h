#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace zanmere {

/// A set of the paths of one channel, by bit.
using PathMask = std::uint8_t;
/// The most source ports that one channel uses. Each gives a path, which ECMP may route
/// differently.
constexpr unsigned kMaxPathCount = 8;
constexpr PathMask kAllPaths = (1U << kMaxPathCount) - 1;

/// Finds the largest UDP payload that all paths of a channel carry, without ICMP (RFC 8899).
///
/// Congestion also loses probes. The search measures that as the number of consecutive losses after
/// which a path still carried a probe, and repeats each probe in proportion to it.
class MtuSearch {
 public:
  /// `path_mtu` is the configured limit on outer IP packets of `family`, at least 1,280.
  MtuSearch(Family family, std::size_t path_mtu) noexcept;

  /// Returns the size to use for data.
  [[nodiscard]] std::uint16_t get_limit() const noexcept { return limit_; }
  /// Returns a size above which datagrams are known to be lost. Hosts keep a reported MTU for
  /// minutes, so only the verified result of a complete search lowers it.
  [[nodiscard]] std::uint16_t get_upper_bound() const noexcept { return verified_bound_; }
  /// Returns a size that passes even if the path MTU has just fallen to that of a tunnel.
  [[nodiscard]] std::uint16_t get_safe_limit() const noexcept {
    return std::min(limit_, base_size_);
  }
  /// Returns the size for a packet that was lost `loss_count` times. Sparse traffic can use all its
  /// resends before the search finds a path below the base size.
  [[nodiscard]] std::uint16_t get_resend_limit(unsigned loss_count) const noexcept {
    constexpr unsigned kMaxUnconfirmedLossCount = 3;
    return loss_count > kMaxUnconfirmedLossCount && confirmed_size_ < base_size_
               ? std::max(confirmed_size_, min_size_)
               : limit_;
  }
  /// Returns whether some paths may be too narrow for `size`.
  [[nodiscard]] bool is_large(std::size_t size) const noexcept { return size > min_size_; }

  /// Notes that the traffic has large datagrams. The search makes no probes before that.
  void request_search(BootTime now) noexcept {
    if (now >= raise_time_) [[unlikely]]
      raise_upper_bound();
    is_requested_ = true;
  }
  /// Returns the largest size of data that needs no `request_search`.
  [[nodiscard]] std::uint16_t get_requested_limit(BootTime now) const noexcept {
    return is_requested_ && now < raise_time_ ? limit_ : min_size_;
  }
  /// Marks the size as unconfirmed. The caller must report no result of an earlier probe.
  void restart_search(BootTime now) noexcept;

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
  /// Returns whether `record_delivery` would have no effect.
  [[nodiscard]] bool is_settled() const noexcept {
    return confirmed_size_ == upper_bound_ && lost_sizes_.empty() &&
           std::ranges::all_of(paths_,
                               [](const PathHistory& path) { return path.loss_count == 0; });
  }
  /// Both are for the datagrams that were sent since `restart_search`.
  void record_delivery(unsigned path_index, std::uint16_t size) noexcept {
    PathHistory& path = paths_[path_index];
    path.carried_size = std::max(path.carried_size, size);
    if (path.loss_count > 0 && size >= path.lost_size) [[unlikely]]
      path = {path.carried_size};
  }
  /// The path has carried `later_size` after the lost datagram. Returns whether it has now lost
  /// more large datagrams than random loss explains.
  [[nodiscard]] bool record_loss(unsigned path_index, std::uint16_t size, std::size_t later_size,
                                 BootTime now) noexcept;

  /// These two detect a black hole: many lost datagrams, of sizes that no path has carried since.
  /// They are for all datagrams. On a lossy path, the probes need seconds to detect it.
  void record_carried_size(std::uint16_t size) noexcept {
    std::erase_if(lost_sizes_, [=](std::uint16_t lost_size) { return lost_size <= size; });
  }
  /// Returns true if the caller must call `restart_search`, and then `reduce_limit`.
  [[nodiscard]] bool record_lost_size(std::uint16_t size, BootTime now);
  void reduce_limit() noexcept;

 private:
  struct PathHistory {
    /// A full queue can refuse every probe and still accept the smaller datagrams of data.
    std::uint16_t carried_size = 0;
    /// The path has lost `loss_count` large datagrams since it last carried the largest of them.
    std::uint16_t lost_size = 0;
    std::uint16_t loss_count = 0;
  };

  /// Returns the size for data that follows from the results so far.
  [[nodiscard]] std::uint16_t compute_limit() const noexcept;
  /// A path that carries `probed_size_` has lost `probe_count` probes of it.
  void record_random_loss(std::uint16_t probe_count, BootTime now) noexcept;
  void finish_size(bool has_passed, BootTime now) noexcept;
  void raise_upper_bound() noexcept;

  BootTime raise_time_ = BootTime::max();
  std::uint16_t min_size_;
  std::uint16_t base_size_;
  std::uint16_t max_size_;
  std::uint16_t limit_ = base_size_;
  bool is_requested_ = false;
  /// Data may use this size unconfirmed. It is `min_size_` after a black hole below `base_size_`.
  std::uint16_t default_size_ = base_size_;
  /// The confirmed size from before `restart_search`, until a complete search replaces it.
  std::uint16_t unconfirmed_size_ = 0;
  std::uint16_t verified_bound_ = max_size_;
  /// The search also probes `min_size_`. Only congestion can explain the loss of those probes.
  std::uint16_t confirmed_size_ = min_size_ - 1;
  std::uint16_t upper_bound_ = max_size_;
  /// The upper bound is probed first, because it nearly always passes.
  std::uint16_t probed_size_ = upper_bound_;
  /// The search has converged, and now probes the next larger size again.
  bool is_verifying_ = false;
  std::uint16_t attempt_count_ = 0;
  /// The most probes that a path has recently lost before it carried one of the same size.
  std::uint16_t random_loss_count_ = 0;
  /// The fewest attempts after which a size has failed since the last verified result.
  std::uint16_t min_failure_attempt_count_ = UINT16_MAX;
  PathMask usable_paths_ = kAllPaths;
  PathMask pending_paths_ = 0;
  /// The paths that have not carried `probed_size_` yet.
  PathMask unconfirmed_paths_ = 0;
  std::array<PathHistory, kMaxPathCount> paths_;
  BootTime random_loss_time_ = BootTime::min();
  /// The sizes of `record_lost_size`, and when the last was added.
  std::vector<std::uint16_t> lost_sizes_;
  BootTime lost_size_time_;
};

}  // namespace zanmere
