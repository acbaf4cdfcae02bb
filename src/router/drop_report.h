#pragma once

#include <map>
#include <string>

#include "diagnosis/forwarding_counters.h"

namespace zanmere {

/// Returns the JSON document of `zanmere router top`, with at most `row_limit` rows in each list.
[[nodiscard]] std::string format_top_json(std::span<const ForwardingCounters> threads,
                                          std::size_t row_limit);

/// Makes that document count from now on. Metrics are not affected.
void reset_drop_summaries(std::span<const ForwardingCounters> threads);

/// Returns, by metric label, the packets that passed only because an address is on trial.
[[nodiscard]] std::map<std::string, std::uint64_t> sum_would_drop_counts(
    std::span<const ForwardingCounters> threads);

}  // namespace zanmere
