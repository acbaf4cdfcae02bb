#pragma once

#include <string>

#include "filter/filter_rule.h"

// These structures are encoded by field position (see codec.h).

namespace zanmere {

constexpr ProtocolVersion kTraceVersion = 5;
constexpr std::size_t kMaxContactSize = 200;

/// Names one request on one hop. Each router draws a new one, which no other peer can guess.
using TraceLabel = std::uint64_t;

/// The body of `SignalKind::kTraceRequest`. The signal has the addresses.
struct TraceRequest {
  TraceLabel label = 0;
  std::uint8_t protocol = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
};

/// What one router would do with the traced packet. It names nothing of the router's alliances.
struct HopReport {
  /// "tag", "deliver", "upstream" or "drop", as in `zanmere explain`.
  std::string verdict;
  /// The label of the drop reason, for "drop".
  std::optional<std::string> reason;
  std::optional<std::string> contact;
  bool is_border = false;
  bool is_ready = false;
  /// The previous hop is a sibling of this router.
  bool is_relay = false;

  bool operator==(const HopReport&) const = default;
};

/// The body of `SignalKind::kTraceReply`, which returns along the request's path.
struct TraceReply {
  TraceLabel label = 0;
  /// How many routers have passed the reply on.
  std::uint8_t hop_count = 0;
  HopReport report;
};

/// Throws `InputError` unless `text` is one line of printable UTF-8, of at most `kMaxContactSize`
/// bytes. Such a text can neither control a terminal nor reorder the output around it.
void validate_contact(std::string_view text);

[[nodiscard]] Bytes encode_trace_request(const TraceRequest& request);
[[nodiscard]] Bytes encode_trace_reply(const TraceReply& reply);
/// These throw `InputError`. Each text of a reply has passed `validate_contact`.
[[nodiscard]] TraceRequest decode_trace_request(ByteView bytes);
[[nodiscard]] TraceReply decode_trace_reply(ByteView bytes);

}  // namespace zanmere
