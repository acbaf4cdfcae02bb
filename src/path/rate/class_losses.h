#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace zanmere {

/// Recognizes a loss that spares best-effort packets. A link can police another DSCP value, and
/// dropping best-effort packets would not end that loss. No other value counts as unaffected,
/// because a link may prefer it, and its packets then cause the loss of the others.
class ClassLosses {
 public:
  void record_transmission(std::uint8_t traffic_class) noexcept {
    ++counts_[is_marked(traffic_class)].sent;
  }
  void record_loss(std::uint8_t traffic_class) noexcept {
    ++counts_[is_marked(traffic_class)].lost;
  }
  [[nodiscard]] bool is_unaffected(std::uint8_t traffic_class) const noexcept {
    return is_best_effort_unaffected_ && !is_marked(traffic_class);
  }
  /// Returns whether most of the delivered packets have a DSCP value other than 0.
  [[nodiscard]] bool is_mostly_marked() const noexcept {
    const auto [best_effort, marked] = counts_;
    return marked.sent - marked.lost > std::max(best_effort.sent - best_effort.lost, 0.0);
  }

  /// Compares the classes, unless there have been too few losses since the previous comparison.
  void compare_classes() noexcept {
    const auto [best_effort, marked] = counts_;
    if (best_effort.lost + marked.lost < kMinLostCount) return;
    is_best_effort_unaffected_ =
        best_effort.lost * (best_effort.sent + marked.sent) <
        kMaxRelativeLoss * best_effort.sent * (best_effort.lost + marked.lost);
    for (Counts& counts : counts_) counts = {counts.sent / 2, counts.lost / 2};
  }

 private:
  static constexpr double kMinLostCount = 50;
  /// An unaffected class has less than this part of the mean loss ratio.
  static constexpr double kMaxRelativeLoss = 0.2;

  struct Counts {
    double sent = 0;
    double lost = 0;
  };

  [[nodiscard]] static bool is_marked(std::uint8_t traffic_class) noexcept {
    return traffic_class >> 2 != 0;
  }

  /// By `is_marked`.
  std::array<Counts, 2> counts_;
  bool is_best_effort_unaffected_ = false;
};

}  // namespace zanmere
