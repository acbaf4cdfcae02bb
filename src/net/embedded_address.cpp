#include "net/embedded_address.h"

#include <array>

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

/// No site has four adjacent IPv4 /8s. A relay has them even if it excludes the reserved ones.
bool has_six_to_four_relay(const RangeSet& protected_ranges) {
  constexpr std::uint8_t kBlockLength = 22;
  static const RangeSet sites(std::array{kSixToFour});
  if (!sites.overlaps(protected_ranges)) return false;
  for (Prefix block{kSixToFour.address, kBlockLength}; kSixToFour.contains(block.address);
       block.address.value += Uint128{1} << (128 - kBlockLength)) {
    if (protected_ranges.contains(block)) return true;
  }
  return false;
}

}  // namespace

const RangeSet& get_embedding_addresses() {
  static const RangeSet addresses(
      std::array{kCompatible, kTranslated, kNat64, kLocalNat64, kTeredo, kSixToFour});
  return addresses;
}

const RangeSet& get_stageless_addresses(const RangeSet& protected_ranges) {
  static const RangeSet without_sites =
      get_embedding_addresses() - RangeSet(std::array{kSixToFour});
  return has_six_to_four_relay(protected_ranges) ? get_embedding_addresses() : without_sites;
}

EmbeddedAddresses extract_ipv4_addresses(const Address& address) noexcept {
  const Uint128 bits = address.value;
  if (kTeredo.contains(address)) return {make_ipv4_address(~bits), make_ipv4_address(bits >> 64)};
  if (kSixToFour.contains(address)) return {make_ipv4_address(bits >> 80)};
  if (!kLocalNat64.contains(address)) return {make_ipv4_address(bits)};
  // A translator may use a /48, /56, /64 or /96 of the local prefix. The IPv4 address follows it,
  // skipping the ninth byte. The translator ignores the remaining bits (RFC 6052, section 2.2), so
  // they do not show which layout it uses.
  const Uint128 joined = bits >> 64 << 56 | bits % (Uint128{1} << 56);
  return {make_ipv4_address(joined >> 40), make_ipv4_address(joined >> 32),
          make_ipv4_address(joined >> 24), make_ipv4_address(bits)};
}

}  // namespace zanmere
