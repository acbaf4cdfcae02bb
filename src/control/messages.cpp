#include "control/messages.h"

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kMessageFormatVersion = 2;

std::optional<Message> decode_if_known(ByteView bytes, const DecodingOptions& options) try {
  return decode_value<Message>(kMessageFormatVersion, bytes, options);
} catch (const UnknownElementError&) {
  return std::nullopt;
}

}  // namespace

Bytes encode_message(const Message& message) {
  return encode_value(kMessageFormatVersion, message);
}

Message decode_message(ByteView bytes, std::size_t max_element_count) {
  return decode_value<Message>(kMessageFormatVersion, bytes, {max_element_count});
}

std::optional<Message> decode_known_message(ByteView bytes, std::size_t max_element_count) {
  return decode_if_known(bytes, {max_element_count});
}

std::optional<Message> decode_known_reply(ByteView bytes) {
  return decode_if_known(bytes, {.memory_per_input_byte = kLedgerMemoryPerInputByte});
}

}  // namespace zanmere
