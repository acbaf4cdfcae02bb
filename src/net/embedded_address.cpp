#include "net/embedded_address.h"

namespace zanmere {
namespace {

constexpr Prefix make_ipv6_prefix(std::uint64_t high, std::uint64_t low, std::uint8_t length) {
  return {{Family::kIpv6, Uint128{high} << 64 | low}, length};
}

constexpr Prefix kCompatible = make_ipv6_prefix(0, 0, 96);
constexpr Prefix kTranslated = make_ipv6_prefix(0, 0xffff'0000'0000'0000, 96);
constexpr Prefix kNat64 = make_ipv6_prefix(0x0064'ff9b'0000'0000, 0, 96);
constexpr Prefix kLocalNat64 = make_ipv6_prefix(0x0064'ff9b'0001'0000, 0, 48);
constexpr Prefix kTeredo = make_ipv6_prefix(0x2001'0000'0000'0000, 0, 32);
constexpr Prefix kSixToFour = make_ipv6_prefix(0x2002'0000'0000'0000, 0, 16);

Address make_ipv4_address(Uint128 bits) { return {Family::kIpv4, bits & UINT32_MAX}; }

/// A translator may use a /48, /56, /64 or /96 of the local prefix. The IPv4 address follows it,
/// skipping the ninth byte, and the remaining bits are zero. Returns the address in the low bits.
Uint128 extract_local_nat64_bits(Uint128 value) {
  constexpr Uint128 kLowMask = (Uint128{1} << 56) - 1;
  const Uint128 joined = value >> 64 << 56 | (value & kLowMask);
  for (const unsigned suffix_length : {40, 32, 24}) {
    if (joined % (Uint128{1} << suffix_length) == 0) return joined >> suffix_length;
  }
  return value;
}

}  // namespace

const RangeSet& get_embedding_addresses() {
  static const RangeSet addresses(
      std::array{kCompatible, kTranslated, kNat64, kLocalNat64, kTeredo, kSixToFour});
  return addresses;
}

std::array<Address, 2> extract_ipv4_addresses(const Address& address) noexcept {
  Uint128 bits = address.value;
  if (kTeredo.contains(address)) return {make_ipv4_address(~bits), make_ipv4_address(bits >> 64)};
  if (kSixToFour.contains(address)) bits >>= 80;
  if (kLocalNat64.contains(address)) bits = extract_local_nat64_bits(bits);
  return {make_ipv4_address(bits), make_ipv4_address(bits)};
}

}  // namespace zanmere
