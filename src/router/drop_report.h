#pragma once

#include <map>
#include <string>

#include "router/data_plane.h"

namespace zanmere {

/// The document of `zanmere router top`. Its reasons come from the counters of the metrics, because
/// the summaries lack the packets that were dropped unread.
class TopReport {
 public:
  /// Each list of prefixes has at most `row_limit` rows.
  [[nodiscard]] std::string format_json(const DataPlaneStatus& status, std::size_t row_limit) const;

  /// Makes the document count from `status` on. Metrics are not affected.
  void reset_counts(const DataPlaneStatus& status);

 private:
  /// By metric label: the counts at the last reset.
  std::map<std::string, std::uint64_t> drop_baseline_;
  std::map<std::string, std::uint64_t> would_drop_baseline_;
};

/// Returns, by metric label, the packets that passed only because an address is on trial.
[[nodiscard]] std::map<std::string, std::uint64_t> sum_would_drop_counts(
    std::span<const ForwardingCounters> threads);

}  // namespace zanmere
