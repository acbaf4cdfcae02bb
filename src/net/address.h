#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace zanmere {

using Uint128 = __uint128_t;

enum class Family : std::uint8_t { kIpv4, kIpv6 };

[[nodiscard]] constexpr unsigned get_bit_count(Family family) noexcept {
  return family == Family::kIpv4 ? 32 : 128;
}

/// An IP address. `value` is in host byte order; IPv4 uses its low 32 bits.
struct Address {
  Family family = Family::kIpv4;
  Uint128 value = 0;

  auto operator<=>(const Address&) const = default;
};

/// A CIDR prefix whose host bits are zero. A covering prefix sorts before those nested in it.
struct Prefix {
  Address address;
  std::uint8_t length = 0;

  auto operator<=>(const Prefix&) const = default;

  [[nodiscard]] Address get_last_address() const noexcept;
  [[nodiscard]] bool contains(const Address& other) const noexcept;
  [[nodiscard]] bool contains(const Prefix& other) const noexcept;
};

/// A UDP or TCP endpoint. `port` is in host byte order.
struct Endpoint {
  Address address;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

/// Convert from and to the 4 or 16 bytes of an address in network byte order.
[[nodiscard]] Address load_address(Family family, const std::uint8_t* bytes) noexcept;
void store_address(const Address& address, std::uint8_t* bytes) noexcept;

/// Throws `InputError` if `length` exceeds the family's bit count or `address` has host bits set.
[[nodiscard]] Prefix make_prefix(const Address& address, unsigned length);

/// Returns the elements of `left` that are not elements of `right`. Both must be sorted.
[[nodiscard]] std::vector<Prefix> subtract_prefixes(const std::vector<Prefix>& left,
                                                    const std::vector<Prefix>& right);

/// The parsers throw `InputError`. An IPv6 endpoint is written `[address]:port`.
[[nodiscard]] Address parse_address(std::string_view text);
[[nodiscard]] Prefix parse_prefix(std::string_view text);
[[nodiscard]] Endpoint parse_endpoint(std::string_view text);

/// Returns the canonical text form (RFC 5952 for IPv6).
[[nodiscard]] std::string to_string(const Address& address);
[[nodiscard]] std::string to_string(const Prefix& prefix);
[[nodiscard]] std::string to_string(const Endpoint& endpoint);

}  // namespace zanmere
