#include "registry/client/query.h"

#include <map>

#include "platform/tls_transport.h"

namespace zanmere {
namespace {

class Query final : private ControlNode {
 public:
  Query(const SigningKey& key, MessagePredicate is_answer)
      : transport_(make_tls_transport(loop_, key)), is_answer_(std::move(is_answer)) {}

  std::vector<std::optional<Message>> collect_answers(std::span<const ServerAddress> servers,
                                                      std::span<const Message> requests,
                                                      Duration timeout) {
    for (const ServerAddress& server : servers) {
      const ConnectionId connection = transport_->connect(server);
      for (const Message& request : requests) transport_->send(connection, encode_message(request));
      pending_indexes_[connection] = answers_.size();
      answers_.emplace_back();
    }
    transport_->start(*this);
    loop_.call_after(timeout, [this] { loop_.stop(); });
    loop_.run();
    return std::move(answers_);
  }

 private:
  void handle_accept(ConnectionId, const PublicKey&, Instant) override {}

  void handle_message(ConnectionId connection, ByteView bytes, Instant) override {
    std::optional<Message> message = decode_known_reply(bytes);
    if (!message || !is_answer_(*message)) return;
    answers_[pending_indexes_.extract(connection).mapped()] = std::move(message);
    transport_->close(connection);
  }

  void handle_close(ConnectionId connection, Instant) override {
    pending_indexes_.erase(connection);
  }

  BootTime poll(Instant) override {
    if (pending_indexes_.empty()) loop_.stop();
    return BootTime::max();
  }

  EventLoop loop_;
  std::unique_ptr<TlsTransport> transport_;
  MessagePredicate is_answer_;
  /// The index in `answers_` of each open connection.
  std::map<ConnectionId, std::size_t> pending_indexes_;
  std::vector<std::optional<Message>> answers_;
};

}  // namespace

std::vector<std::optional<Message>> query_servers(std::span<const ServerAddress> servers,
                                                  const SigningKey& key, const Message& request,
                                                  MessagePredicate is_answer, Duration timeout) {
  return query_servers(servers, key, std::span(&request, 1), std::move(is_answer), timeout);
}

std::vector<std::optional<Message>> query_servers(std::span<const ServerAddress> servers,
                                                  const SigningKey& key,
                                                  std::span<const Message> requests,
                                                  MessagePredicate is_answer, Duration timeout) {
  return Query(key, std::move(is_answer)).collect_answers(servers, requests, timeout);
}

}  // namespace zanmere
