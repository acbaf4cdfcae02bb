#include "packet_io/ethernet/frame.h"

#include <fmt/format.h>

#include <charconv>

#include "base/error.h"

namespace zanmere {

MacAddress parse_mac_address(std::string_view text) {
  MacAddress address{};
  bool is_valid = text.size() == 3 * address.size() - 1;
  for (std::size_t index = 0; is_valid && index < address.size(); ++index) {
    const char* digits = &text[3 * index];
    is_valid = std::from_chars(digits, digits + 2, address[index], 16).ptr == digits + 2 &&
               (index == 0 || digits[-1] == ':' || digits[-1] == '-');
  }
  if (!is_valid) throw InputError("{} is not a MAC address", quote_text(text));
  return address;
}

std::string format_mac_address(const MacAddress& address) {
  return fmt::format("{:02x}", fmt::join(address, ":"));
}

}  // namespace zanmere
