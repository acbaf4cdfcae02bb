#pragma once

#include <map>
#include <optional>
#include <span>

#include "net/ip_packet.h"
#include "net/route_survey.h"

namespace zanmere {

/// Tells a discard route of the edge router from a route to the inside, which `RouteProber` cannot.
/// A probe is an echo request with a hop limit of 1. The edge router answers it with Time Exceeded
/// only if it would otherwise have forwarded it.
class ExpiryProber {
 public:
  /// A cheap precondition of `is_answer`. Requires that `measure_packet` has accepted `packet`.
  [[nodiscard]] static bool is_icmp(ByteView packet) noexcept {
    const std::size_t is_ipv6 = get_ipv6_bit(packet);
    constexpr std::array<std::uint8_t, 2> kProtocols{IPPROTO_ICMP, IPPROTO_ICMPV6};
    return packet[9 - 3 * is_ipv6] == kProtocols[is_ipv6];
  }
  /// Returns whether `packet` is any ICMP error about a probe. It may be malformed or empty.
  [[nodiscard]] static bool is_answer(ByteView packet) noexcept;

  explicit ExpiryProber(const Address& own_address) : own_address_(own_address) {}

  /// Ends the previous probe. Returns one for the next of `samples`, or no bytes if that is empty.
  [[nodiscard]] Bytes start_probe(std::span<const Address> samples);
  /// Requires `is_answer(packet)`.
  void record_answer(ByteView packet);
  /// Returns the number of samples whose latest probe has expired at the edge router.
  [[nodiscard]] std::uint32_t count_expired_samples() const;

 private:
  Address own_address_;
  std::map<Address, bool> has_expired_;
  std::size_t probe_count_ = 0;
  /// The destination of the probe that has no answer yet.
  std::optional<Address> pending_sample_;
};

}  // namespace zanmere
