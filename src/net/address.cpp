#include "net/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>

#include "base/decimal.h"
#include "base/error.h"

namespace zanmere {
namespace {

int get_socket_family(Family family) { return family == Family::kIpv4 ? AF_INET : AF_INET6; }

Uint128 get_host_mask(Family family, unsigned length) {
  const unsigned host_bit_count = get_bit_count(family) - length;
  return host_bit_count == 0 ? 0 : ~Uint128{0} >> (128 - host_bit_count);
}

}  // namespace

Address load_address(Family family, const std::uint8_t* bytes) noexcept {
  Address address{.family = family};
  for (unsigned index = 0; index < get_bit_count(family) / 8; ++index) {
    address.value = address.value << 8 | bytes[index];
  }
  return address;
}

void store_address(const Address& address, std::uint8_t* bytes) noexcept {
  for (unsigned shift = get_bit_count(address.family); shift > 0; shift -= 8) {
    *bytes++ = static_cast<std::uint8_t>(address.value >> (shift - 8));
  }
}

Address Prefix::get_last_address() const noexcept {
  return {address.family, address.value | get_host_mask(address.family, length)};
}

bool Prefix::contains(const Address& other) const noexcept {
  return address <= other && other <= get_last_address();
}

bool Prefix::contains(const Prefix& other) const noexcept {
  return length <= other.length && contains(other.address);
}

Prefix make_prefix(const Address& address, unsigned length) {
  if (length > get_bit_count(address.family)) {
    throw InputError("prefix {}/{} has a length above {}", to_string(address), length,
                     get_bit_count(address.family));
  }
  const Prefix prefix{{address.family, address.value & ~get_host_mask(address.family, length)},
                      static_cast<std::uint8_t>(length)};
  if (prefix.address != address) {
    throw InputError("prefix {}/{} has host bits set; its network is {}", to_string(address),
                     length, to_string(prefix));
  }
  return prefix;
}

std::vector<Prefix> subtract_prefixes(const std::vector<Prefix>& left,
                                      const std::vector<Prefix>& right) {
  std::vector<Prefix> result;
  std::ranges::set_difference(left, right, std::back_inserter(result));
  return result;
}

Address parse_address(std::string_view text) {
  const Family family = text.find(':') == std::string_view::npos ? Family::kIpv4 : Family::kIpv6;
  std::array<std::uint8_t, 16> bytes{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(get_socket_family(family), std::string(text).c_str(), bytes.data()) != 1) {
    throw InputError("{} is not an IPv4 or IPv6 address", quote_text(text));
  }
  return load_address(family, bytes.data());
}

Prefix parse_prefix(std::string_view text) {
  const std::size_t separator = text.find('/');
  const auto length = separator == std::string_view::npos
                          ? std::nullopt
                          : parse_decimal(text.substr(separator + 1));
  if (!length) throw InputError("{} is not a prefix of the form ADDRESS/LENGTH", quote_text(text));
  return make_prefix(parse_address(text.substr(0, separator)), *length);
}

Endpoint parse_endpoint(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  const auto port = separator == std::string_view::npos ? std::nullopt
                                                        : parse_decimal(text.substr(separator + 1));
  const std::string_view host = text.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  const bool is_ipv6 = host.find(':') != std::string_view::npos;
  if (!port || *port == 0 || *port > UINT16_MAX || has_brackets != is_ipv6) {
    throw InputError("{} is not of the form IPV4:PORT or [IPV6]:PORT with a port from 1 to 65535",
                     quote_text(text));
  }
  return {parse_address(has_brackets ? host.substr(1, host.size() - 2) : host),
          static_cast<std::uint16_t>(*port)};
}

std::string to_string(const Address& address) {
  std::array<std::uint8_t, 16> bytes{};
  store_address(address, bytes.data());
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(get_socket_family(address.family), bytes.data(), text.data(), text.size());
}

std::string to_string(const Prefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

std::string to_string(const Endpoint& endpoint) {
  const std::string host = to_string(endpoint.address);
  return endpoint.address.family == Family::kIpv4 ? fmt::format("{}:{}", host, endpoint.port)
                                                  : fmt::format("[{}]:{}", host, endpoint.port);
}

}  // namespace zanmere
