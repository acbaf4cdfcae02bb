#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace zanmere {

enum class ResendPriority : std::uint8_t {
  kLow,  ///< A rewound packet, which has probably arrived.
  kNormal,
  kHigh,  ///< A light origin's packet. Its reserve lasts until an overload is limited at its
          ///< source.
};

/// Limits the resends to one participant to a quarter of the first transmissions, so that they
/// cannot sustain an overload. Its reserve lets everything that is unacknowledged be resent once.
class ResendBudget {
 public:
  void record_first_transmission() noexcept { --deficit_; }

  /// Counts as `count` first transmissions.
  void add_credit(std::int64_t count) noexcept { deficit_ -= count; }
  void add_unacknowledged_packets(std::int64_t count) noexcept { unacknowledged_count_ += count; }
  void remove_unacknowledged_packets(std::int64_t count) noexcept {
    apply_bounds();
    unacknowledged_count_ -= count;
  }
  [[nodiscard]] std::int64_t get_unacknowledged_count() const noexcept {
    return unacknowledged_count_;
  }

  /// Adds one resend, for a packet that is sent to a silent peer instead of waiting at no charge.
  void grant_resend() noexcept { ++granted_count_; }
  /// A higher `priority` has a larger reserve.
  [[nodiscard]] bool take_resend(ResendPriority priority) noexcept {
    apply_bounds();
    is_idle_ = false;
    if (granted_count_ > 0) {
      --granted_count_;
      return true;
    }
    const std::int64_t reserve = kMinReserves[static_cast<std::size_t>(priority)] +
                                 (priority == ResendPriority::kLow ? 0 : peak_count_);
    if (deficit_ >= kTransmissionsPerResend * reserve) return false;
    deficit_ += kTransmissionsPerResend;
    return true;
  }

  void refill_reserve() noexcept { deficit_ = 0; }
  /// Lets the reserve follow falling traffic. Call it every few seconds.
  void decay_reserve() noexcept {
    apply_bounds();
    peak_count_ -= (peak_count_ - unacknowledged_count_) / 2;
    // Sparse traffic would otherwise take hours to refill the reserve.
    if (is_idle_) deficit_ /= 2;
    is_idle_ = true;
    granted_count_ = std::min(granted_count_, unacknowledged_count_);
  }

 private:
  static constexpr std::int64_t kTransmissionsPerResend = 4;
  /// By `ResendPriority`.
  static constexpr std::array<std::int64_t, 3> kMinReserves{1024, 1024, 4096};

  /// The two methods that run for each packet leave this to the others.
  void apply_bounds() noexcept {
    deficit_ = std::max<std::int64_t>(deficit_, 0);
    peak_count_ = std::max(peak_count_, unacknowledged_count_);
  }

  /// The first transmissions after which the reserve is full again.
  std::int64_t deficit_ = 0;
  std::int64_t unacknowledged_count_ = 0;
  std::int64_t peak_count_ = 0;
  std::int64_t granted_count_ = 0;
  /// Nothing has needed a resend since the last decay.
  bool is_idle_ = true;
};

}  // namespace zanmere
