#include "alliance/messages.h"

#include "alliance/codec.h"

namespace zanmere {

constexpr std::uint8_t kMessageFormatVersion = 1;

Bytes encode_message(const Message& message) {
  return encode_value(kMessageFormatVersion, message);
}

Message decode_message(ByteView bytes) {
  return decode_value<Message>(kMessageFormatVersion, bytes);
}

}  // namespace zanmere
