#include "platform/http_client.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>

#include "base/search.h"
#include "platform/stream_socket.h"

namespace zanmere {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kMaxResponseSize = std::size_t{64} << 20;

/// One request and its response.
class Exchange {
 public:
  Exchange(boost::asio::io_context& context, const HttpRequest& request) : socket_(context) {
    request_.method(http::verb::get);
    request_.target(request.target);
    request_.set(http::field::host, "zanmere");
    parser_.body_limit(kMaxResponseSize);
    connect_socket(socket_, request.server, [this](SocketError error) {
      if (!error) send_request();
    });
  }

  std::optional<HttpResponse> take_response() {
    if (!parser_.is_done()) return std::nullopt;
    auto& response = parser_.get();
    return HttpResponse{static_cast<HttpStatus>(response.result_int()), std::move(response.body()),
                        response[http::field::content_type]};
  }

 private:
  void send_request() {
    // Closing with a reset leaves no TIME_WAIT socket, of which polling would create thousands.
    SocketError ignored;
    socket_.set_option(StreamSocket::linger(true, 0), ignored);
    http::async_write(socket_, request_, [this](SocketError error, std::size_t) {
      if (error) return;
      http::async_read(socket_, buffer_, parser_,
                       [this](SocketError result, std::size_t) { socket_.close(result); });
    });
  }

  StreamSocket socket_;
  http::request<http::empty_body> request_;
  boost::beast::flat_buffer buffer_;
  http::response_parser<http::string_body> parser_;
};

}  // namespace

std::vector<std::optional<HttpResponse>> fetch_responses(const std::vector<HttpRequest>& requests,
                                                         Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  raise_open_file_limit();
  boost::asio::io_context context;
  std::deque<Exchange> exchanges;
  for (const HttpRequest& request : requests) exchanges.emplace_back(context, request);
  context.run_until(deadline);

  return transform_elements(exchanges, &Exchange::take_response);
}

}  // namespace zanmere
