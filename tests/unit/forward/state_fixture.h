#pragma once

#include "alliance/state.h"
#include "lease/lease.h"
#include "net/ip_packet.h"

// A region and its parent. Router N has the identifier N in the
// parent, N + 1 in the region, and the UDP port N.

namespace zanmere {

using namespace std::chrono_literals;

constexpr std::uint8_t kAlice = 1;  // 10.1.1.0/24 and 2001:db8:1::/48
constexpr std::uint8_t kBob = 2;    // 10.1.2.0/24 and 2001:db8:2::/48
/// The border of 10.2.0.0/16. Its identifier in the parent equals Bob's in the region.
constexpr std::uint8_t kRemoteBorder = 3;
constexpr std::array<std::uint8_t, 3> kBorders{4, 5, 6};

/// Returns the instant `elapsed` after the routers started, which is at the start of an epoch.
inline Instant make_instant(Duration elapsed, Duration clock_error = {}) {
  return {BootTime(1h + elapsed), WallTime(1'800'000'000s + elapsed + clock_error)};
}

inline RangeSet make_ranges(std::initializer_list<std::string_view> texts) {
  std::vector<Prefix> prefixes;
  for (const std::string_view text : texts) prefixes.push_back(parse_prefix(text));
  return RangeSet(prefixes);
}

inline ExchangeKey make_router_key(std::uint8_t number) { return make_exchange_key({0, number}); }

inline Participant make_participant(Side side, ParticipantKind kind, ByteView router_numbers,
                                    RangeSet owned = {}) {
  const auto id =
      static_cast<ParticipantId>(kind == ParticipantKind::kEdge ? 1 : router_numbers.front() + 1);
  Participant participant{.id = id, .kind = kind, .owned = std::move(owned)};
  for (const std::uint8_t number : router_numbers) {
    participant.routers.push_back(
        {.id = static_cast<RouterId>(number + (side == Side::kLower ? 1 : 0)),
         .descriptor = {.signing_key = {number}, .outside = {.port = number}},
         .seeds = {{0, make_router_key(number).public_key, {number}, SeedPhase::kActive}}});
  }
  return participant;
}

inline AllianceState make_region() {
  using enum ParticipantKind;
  return {.id = {1},
          .participants = {make_participant(Side::kLower, kEdge, kBorders),
                           make_participant(Side::kLower, kMember, {{kAlice}},
                                            make_ranges({"10.1.1.0/24", "2001:db8:1::/48"})),
                           make_participant(Side::kLower, kMember, {{kBob}},
                                            make_ranges({"10.1.2.0/24", "2001:db8:2::/48"}))},
          .protected_ranges = make_ranges({"10.0.0.0/8", "2001:db8::/32"}),
          .delegation = Delegation{.ranges = make_ranges({"10.1.0.0/16", "2001:db8::/32"})}};
}

inline AllianceState make_parent() {
  using enum ParticipantKind;
  const AllianceState region = make_region();
  return {.id = {2},
          .participants = {make_participant(Side::kUpper, kEdge, {}),
                           make_participant(Side::kUpper, kAlliance, kBorders,
                                            region.delegation->ranges),
                           make_participant(Side::kUpper, kAlliance, {{kRemoteBorder}},
                                            make_ranges({"10.2.0.0/16"}))},
          .protected_ranges = region.protected_ranges};
}

/// Returns a UDP packet without checksums.
inline Bytes make_packet(std::string_view source, std::string_view destination,
                         std::uint16_t source_port = 0, std::uint16_t size = 64) {
  const bool is_ipv4 = parse_address(source).family == Family::kIpv4;
  Bytes packet(size);
  packet[0] = is_ipv4 ? 0x45 : 0x60;
  boost::endian::store_big_u16(&packet[is_ipv4 ? 2 : 4], is_ipv4 ? size : size - kIpv6HeaderSize);
  packet[is_ipv4 ? 9 : 6] = IPPROTO_UDP;
  store_address(parse_address(source), &packet[is_ipv4 ? 12 : 8]);
  store_address(parse_address(destination), &packet[is_ipv4 ? 16 : 24]);
  boost::endian::store_big_u16(&packet[is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize], source_port);
  return packet;
}

}  // namespace zanmere
