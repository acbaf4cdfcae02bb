#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "platform/http.h"
#include "platform/stream_address.h"

namespace zanmere {

struct HttpRequest {
  StreamAddress server;
  /// Such as "/readyz".
  std::string target;
};

/// Sends all GET requests concurrently from the calling thread, and returns within `timeout`. The
/// result has one element per request, which is absent if no complete response arrived.
/// Raises the process's soft limit on open files to the hard limit.
[[nodiscard]] std::vector<std::optional<HttpResponse>> fetch_responses(
    const std::vector<HttpRequest>& requests, Duration timeout);

}  // namespace zanmere
