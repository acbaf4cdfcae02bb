#include "platform/http_server.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "base/error.h"
#include "platform/stream_socket.h"

namespace zanmere {
namespace {

namespace http = boost::beast::http;

/// One connection. Its pending read or write owns it.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(StreamSocket socket, const HttpServer::Handler& handle_request)
      : socket_(std::move(socket)),
        timer_(socket_.get_executor(), kHttpTimeout),
        handle_request_(handle_request) {}

  void start() {
    timer_.async_wait([weak_self = weak_from_this()](SocketError) {
      if (const auto self = weak_self.lock()) self->close();
    });
    // Beast limits the header to 8 KiB, and `empty_body` refuses a body.
    http::async_read(socket_, buffer_, request_,
                     [self = shared_from_this()](SocketError error, std::size_t) {
                       if (!error) self->send_response(self->build_response());
                     });
  }

  void close() {
    SocketError ignored;
    socket_.close(ignored);
  }

 private:
  [[nodiscard]] HttpResponse build_response() const {
    if (request_.method() != http::verb::get) return {HttpStatus::kMethodNotAllowed};
    const std::string_view target = request_.target();
    try {
      return handle_request_(target.substr(0, target.find('?')));
    } catch (const InputError& error) {
      return {HttpStatus::kBadRequest, error.what()};
    }
  }

  void send_response(HttpResponse response) {
    response_.result(static_cast<unsigned>(response.status));
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::allow, "GET");
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    http::async_write(socket_, response_, [self = shared_from_this()](SocketError, std::size_t) {});
  }

  StreamSocket socket_;
  boost::asio::steady_timer timer_;
  const HttpServer::Handler& handle_request_;
  boost::beast::flat_buffer buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(EventLoop& loop, const StreamAddress& address, Handler handle_request)
      : listener_(loop, address), handle_request_(std::move(handle_request)) {
    accept_connections();
  }

 private:
  void accept_connections() {
    listener_.accept_connection([this](StreamSocket socket, const Address&) {
      start_session(std::move(socket));
      accept_connections();
    });
  }

  void start_session(StreamSocket socket) {
    sessions_.remove_if([](const auto& session) { return session.expired(); });
    if (sessions_.size() == kMaxHttpConnectionCount) {
      sessions_.front().lock()->close();
      sessions_.pop_front();
    }
    const auto session = std::make_shared<Session>(std::move(socket), handle_request_);
    sessions_.push_back(session);
    session->start();
  }

  StreamListener listener_;
  Handler handle_request_;
  /// Oldest first.
  std::list<std::weak_ptr<Session>> sessions_;
};

HttpServer::HttpServer(EventLoop& loop, const StreamAddress& address, Handler handle_request)
    : implementation_(std::make_unique<Implementation>(loop, address, std::move(handle_request))) {}

HttpServer::~HttpServer() = default;

}  // namespace zanmere
