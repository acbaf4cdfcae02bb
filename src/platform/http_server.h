#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "platform/event_loop.h"
#include "platform/http.h"
#include "platform/stream_address.h"

namespace zanmere {

/// A connection beyond this count closes the oldest one.
constexpr std::size_t kMaxHttpConnectionCount = 128;
/// Time for a client to send its request and read the response.
constexpr std::chrono::seconds kHttpTimeout{10};

/// Answers one GET request per connection, and never blocks `loop` on a client.
class HttpServer {
 public:
  /// Takes the request's path, without the query. An `InputError` becomes a 400 response.
  using Handler = std::function<HttpResponse(std::string_view path)>;

  /// Throws `std::system_error` if it cannot listen. A Unix socket gets mode 0600.
  HttpServer(EventLoop& loop, const StreamAddress& address, Handler handle_request);
  ~HttpServer();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zanmere
