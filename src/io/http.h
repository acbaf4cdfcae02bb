#pragma once

#include <string>
#include <variant>

#include "io/files.h"
#include "net/address.h"

namespace zanmere {

/// A TCP endpoint, or the path of a Unix socket. The path may be longer than `sun_path`.
using HttpAddress = std::variant<Endpoint, Path>;

enum class HttpStatus : unsigned {
  kOk = 200,
  kBadRequest = 400,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kServiceUnavailable = 503,
};

struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

}  // namespace zanmere
