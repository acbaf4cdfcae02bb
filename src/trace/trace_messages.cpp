#include "trace/trace_messages.h"

#include <fmt/format.h>

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr DecodingOptions kDecodingOptions{.memory_per_input_byte = kLedgerMemoryPerInputByte};

}  // namespace

void validate_contact(std::string_view text) {
  if (text.size() > kMaxContactSize)
    throw InputError("the text has {} bytes, and the limit is {}", text.size(), kMaxContactSize);
  // The debug format adds two quotation marks, and escapes those, backslashes and whatever is not
  // printable.
  const std::size_t escape_count = std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  if (fmt::format("{:?}", text).size() != text.size() + escape_count + 2)
    throw InputError("{} has a character that is not printable", quote_text(text));
}

Bytes encode_trace_request(const TraceRequest& request) {
  return encode_value(kFormatVersion, request);
}

Bytes encode_trace_reply(const TraceReply& reply) { return encode_value(kFormatVersion, reply); }

TraceRequest decode_trace_request(ByteView bytes) {
  return decode_value<TraceRequest>(kFormatVersion, bytes, kDecodingOptions);
}

TraceReply decode_trace_reply(ByteView bytes) {
  auto reply = decode_value<TraceReply>(kFormatVersion, bytes, kDecodingOptions);
  const HopReport& report = reply.report;
  for (const std::string& text :
       {report.verdict, report.reason.value_or(""), report.contact.value_or("")})
    validate_contact(text);
  return reply;
}

}  // namespace zanmere
