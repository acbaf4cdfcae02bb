#pragma once

#include <string_view>

#include "io/files.h"

// A router answers diagnostic HTTP requests on a Unix socket that only its own user can open.

namespace zanmere {

constexpr std::string_view kStatusTarget = "/v1/status";
constexpr std::string_view kPrefixesTarget = "/v1/prefixes";

[[nodiscard]] inline Path get_diagnosis_socket(const Path& data_directory) {
  return data_directory / "router.sock";
}

}  // namespace zanmere
