#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "control/messages.h"

namespace zanmere {

using MessagePredicate = std::function<bool(const Message&)>;

/// Sends `request` to all `servers` concurrently, once, and returns within `timeout`. The result
/// has, per server, the first message for which `is_answer` holds, if one arrived.
[[nodiscard]] std::vector<std::optional<Message>> query_servers(
    std::span<const ServerAddress> servers, const SigningKey& key, const Message& request,
    MessagePredicate is_answer, Duration timeout);
/// The same for several `requests`, which each server gets on one connection.
[[nodiscard]] std::vector<std::optional<Message>> query_servers(
    std::span<const ServerAddress> servers, const SigningKey& key,
    std::span<const Message> requests, MessagePredicate is_answer, Duration timeout);

}  // namespace zanmere
