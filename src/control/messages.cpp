#include "control/messages.h"

#include "alliance/codec.h"

namespace zanmere {

constexpr std::uint8_t kMessageFormatVersion = 2;

Bytes encode_message(const Message& message) {
  return encode_value(kMessageFormatVersion, message);
}

Message decode_message(ByteView bytes, std::size_t max_element_count) {
  return decode_value<Message>(kMessageFormatVersion, bytes, {max_element_count});
}

std::optional<Message> decode_known_message(ByteView bytes, std::size_t max_element_count) try {
  return decode_message(bytes, max_element_count);
} catch (const UnknownElementError&) {
  return std::nullopt;
}

}  // namespace zanmere
