#include "base/bytes.h"

#include <boost/algorithm/hex.hpp>

#include "base/error.h"

namespace zanmere {

std::string format_hex(ByteView bytes) {
  std::string text;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

void parse_hex(std::string_view text, std::span<std::uint8_t> output) {
  if (text.size() != 2 * output.size() ||
      text.find_first_not_of("0123456789abcdefABCDEF") != std::string_view::npos) {
    // The text is not quoted, because it may be a damaged private key.
    throw InputError("expected {} hexadecimal digits", 2 * output.size());
  }
  boost::algorithm::unhex(text.begin(), text.end(), output.begin());
}

}  // namespace zanmere
