#pragma once

#include <string_view>

#include "platform/files.h"
#include "platform/http.h"
#include "router/drop_report.h"
#include "router/router_status.h"

// A router answers diagnostic HTTP requests on a Unix socket that only its own user can open.

namespace zanmere {

constexpr std::string_view kStatusTarget = "/v1/status";
constexpr std::string_view kPrefixesTarget = "/v1/prefixes";
constexpr std::string_view kPeersTarget = "/v1/peers";
/// The drop samples as a pcapng file.
constexpr std::string_view kDropsTarget = "/v1/drops";
/// The largest groups of drops. Followed by the number of rows in each list.
constexpr std::string_view kTopTarget = "/v1/top/";
/// The same, and it then resets the counts.
constexpr std::string_view kTopResetTarget = "/v1/top/reset/";
/// Followed by "SOURCE/DESTINATION".
constexpr std::string_view kExplainTarget = "/v1/explain/";

[[nodiscard]] inline Path get_diagnosis_socket(const Path& data_directory) {
  return data_directory / "router.sock";
}

/// Throws `InputError` for an invalid address in `target`.
[[nodiscard]] HttpResponse answer_diagnosis_request(std::string_view target,
                                                    const RouterStatus& status,
                                                    const DataPlane& data_plane,
                                                    TopReport& top_report);

}  // namespace zanmere
