#include "simulation/client_host.h"

#include <algorithm>

namespace zanmere::simulation {

void ClientHost::send_request(const Message& request, ReplyHandler handle_reply) {
  calls_.push_back({encode_message(request), std::move(handle_reply)});
  wake_node();
}

void ClientHost::send_request(const ChangeRequest& request, ReplyHandler handle_reply) {
  send_request(sign_request(request, alliance_.id, read_clock().wall, key, known_position),
               std::move(handle_reply));
  calls_.back().idempotency_key = request.idempotency_key;
}

bool ClientHost::cancel_request(const std::string& idempotency_key) {
  const auto call = std::ranges::find(calls_, idempotency_key, &Call::idempotency_key);
  if (call == calls_.end()) return false;
  close(call->connection);
  calls_.erase(call);
  return true;
}

void ClientHost::handle_message(ConnectionId connection, ByteView bytes, Instant now) {
  const std::optional<Message> message = decode_known_message(bytes);
  if (!message) return;
  const Message& reply = *message;
  if (!std::holds_alternative<ChangeReply>(reply) && !std::holds_alternative<LedgerReply>(reply)) {
    return handle_close(connection, now);
  }
  const auto call = std::ranges::find(calls_, connection, &Call::connection);
  if (!call->handle_reply(reply)) return;
  close(connection);
  calls_.erase(call);
}

void ClientHost::handle_close(ConnectionId connection, Instant now) {
  std::ranges::find(calls_, connection, &Call::connection)->retry_time =
      now.boot + scheduler.draw_duration(0s, 400ms);
}

BootTime ClientHost::poll(Instant now) {
  BootTime deadline = BootTime::max();
  for (Call& call : calls_) {
    if (now.boot >= call.retry_time) {
      close(call.connection);
      call.connection = connect(scheduler.draw_element(alliance_.replicas));
      send(call.connection, call.request);
      call.retry_time = now.boot + retry_timeout.value_or(scheduler.draw_duration(1ms, 8s));
    }
    deadline = std::min(deadline, call.retry_time);
  }
  return deadline;
}

}  // namespace zanmere::simulation
