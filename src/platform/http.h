#pragma once

#include <string>

namespace zanmere {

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
