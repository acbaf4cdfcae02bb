#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>

namespace zanmere {

/// Finds the DSCP values that a loss does not affect. A link can police one of them, and dropping
/// the packets of the others would not end that loss.
class ClassLosses {
 public:
  void record_transmission(std::uint8_t traffic_class) { ++counts_[traffic_class >> 2].sent; }
  void record_loss(std::uint8_t traffic_class) { ++counts_[traffic_class >> 2].lost; }
  [[nodiscard]] bool is_unaffected(std::uint8_t traffic_class) const noexcept {
    return (unaffected_mask_ >> (traffic_class >> 2) & 1) != 0;
  }

  /// Compares the classes, unless there have been too few losses since the previous comparison.
  void compare_classes() noexcept {
    Counts total;
    for (const auto& [dscp, counts] : counts_) {
      total.sent += counts.sent;
      total.lost += counts.lost;
    }
    if (total.lost < kMinLostCount) return;
    unaffected_mask_ = 0;
    for (auto& [dscp, counts] : counts_) {
      if (counts.lost * total.sent < kMaxRelativeLoss * counts.sent * total.lost)
        unaffected_mask_ |= std::uint64_t{1} << dscp;
      counts = {counts.sent / 2, counts.lost / 2};
    }
  }

 private:
  static constexpr double kMinLostCount = 50;
  /// An unaffected class has less than this part of the mean loss ratio.
  static constexpr double kMaxRelativeLoss = 0.2;

  struct Counts {
    double sent = 0;
    double lost = 0;
  };

  /// Both are by DSCP.
  boost::container::flat_map<std::uint8_t, Counts> counts_;
  std::uint64_t unaffected_mask_ = 0;
};

}  // namespace zanmere
