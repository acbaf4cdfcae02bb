#pragma once

#include <span>

#include "cli/output.h"
#include "forwarding/workloads.h"

namespace zanmere {

[[nodiscard]] Json describe_trial(const Trial& trial);

/// Returns the contents of `bench.json`.
[[nodiscard]] Json describe_measurements(std::span<const Measurement> measurements);
[[nodiscard]] Table tabulate_rates(std::span<const Measurement> measurements);
/// Each ratio is taken within a round. The table has only a header if there was no round.
[[nodiscard]] Table tabulate_saturation(std::span<const Measurement> measurements);

/// Returns "valid", or why the rate is no measurement of the device: "generator" or "sink" (it is a
/// lower bound), "loss" (no trial passed in time) or "violation" (a wrong delivery).
[[nodiscard]] std::string get_validity(const RateResult& result);

}  // namespace zanmere
