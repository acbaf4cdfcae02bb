#pragma once

#include <fmt/chrono.h>

#include <chrono>
#include <string>

namespace zanmere {

/// Returns `time` in the UTC form of ISO 8601.
[[nodiscard]] inline std::string format_time(std::chrono::sys_seconds time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch().count()));
}

}  // namespace zanmere
