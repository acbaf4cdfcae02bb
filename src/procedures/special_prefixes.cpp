#include "procedures/special_prefixes.h"

#include <vector>

namespace zanmere {

std::span<const SpecialRange> list_special_ranges() {
  constexpr bool kAnycast = true;
  // The rules take a protected /22 of the 6to4 range for a relay's, and a longer one for a site's.
  constexpr unsigned kMaxRelayPrefixLength = 22;
  static const std::vector<SpecialRange> ranges{
      {parse_prefix("0.0.0.0/8"), "\"this network\""},
      {parse_prefix("127.0.0.0/8"), "loopback"},
      {parse_prefix("169.254.0.0/16"), "link-local"},
      {parse_prefix("192.0.0.0/24"), "IETF protocol assignments"},
      {parse_prefix("192.31.196.0/24"), "AS112 anycast", kAnycast},
      {parse_prefix("192.52.193.0/24"), "AMT anycast", kAnycast},
      {parse_prefix("192.88.99.0/24"), "6to4 relay anycast", kAnycast},
      {parse_prefix("192.175.48.0/24"), "AS112 anycast", kAnycast},
      {parse_prefix("224.0.0.0/4"), "multicast"},
      {parse_prefix("240.0.0.0/4"), "reserved and broadcast"},
      {parse_prefix("::/96"), "unspecified, loopback and IPv4-compatible"},
      {parse_prefix("::ffff:0:0/96"), "IPv4-mapped"},
      {parse_prefix("64:ff9b::/96"), "NAT64", kAnycast},
      {parse_prefix("64:ff9b:1::/48"), "local NAT64", kAnycast},
      {parse_prefix("100::/63"), "discard-only and dummy"},
      {parse_prefix("2001::/23"), "IETF protocol assignments, such as Teredo and AS112", kAnycast},
      {parse_prefix("2002::/16"), "6to4", kAnycast, kMaxRelayPrefixLength},
      {parse_prefix("2620:4f:8000::/48"), "AS112 anycast", kAnycast},
      {parse_prefix("fe80::/10"), "link-local"},
      {parse_prefix("ff00::/8"), "multicast"}};
  return ranges;
}

const SpecialRange* find_special_range(const Prefix& prefix) {
  for (const SpecialRange& range : list_special_ranges()) {
    if (range.prefix.contains(prefix) && prefix.length <= range.max_length) return &range;
  }
  return nullptr;
}

}  // namespace zanmere
