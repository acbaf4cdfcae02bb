#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "net/route_survey.h"

namespace zanmere {

/// Tells a discard route of the edge router from a route to the inside, which `RouteProber` cannot.
/// A probe is an echo request with a hop limit of 1. The edge router answers it with Time Exceeded
/// only if it would otherwise have forwarded it.
class ExpiryProber {
 public:
  /// Returns whether an ICMP error that quotes a whole probe has `size` bytes, in IPv4 or IPv6.
  [[nodiscard]] static constexpr bool is_answer_size(std::size_t size) noexcept {
    return size == 56 || size == 96;
  }
  /// Returns whether `packet` is any ICMP error about a probe. Requires that `measure_packet` has
  /// accepted it.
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
