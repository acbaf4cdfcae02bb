#pragma once

#include "tag/pair_seed.h"
#include "tag/receiver_nonce.h"

// How routers derive the values of net/queue_secrets.h, and how a sender puts one into a header.

namespace zanmere {

/// Returns the secret of the datagrams that a router with `nonce` receives in `epoch`. Only its
/// peers know the nonce. Whoever can read a secret can copy it, so no cryptographic hash is needed.
[[nodiscard]] inline std::uint16_t derive_queue_secret(ReceiverNonce nonce, Epoch epoch) noexcept {
  constexpr std::uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  std::uint64_t value = nonce + static_cast<std::uint64_t>(epoch) * kMultiplier;
  for (int round = 0; round < 2; ++round) value = (value ^ value >> 32) * kMultiplier;
  return value >> 48;
}

/// Returns the secrets of all timestamps within half a rotation period of `now`.
[[nodiscard]] inline QueueSecrets derive_queue_secrets(ReceiverNonce nonce, WallTime now) noexcept {
  return {derive_queue_secret(nonce, compute_epoch(now + kRotationPeriod / 2)),
          derive_queue_secret(nonce, compute_epoch(now - kRotationPeriod / 2))};
}

/// Makes the timestamps of one receiver and epoch end in their secret.
class TimestampMarker {
 public:
  /// It changes no timestamp.
  TimestampMarker() = default;
  /// With `kNoNonce`, it changes no timestamp either.
  TimestampMarker(ReceiverNonce nonce, Epoch epoch) noexcept
      : secret_(derive_queue_secret(nonce, epoch)), mask_(nonce == kNoNonce ? 0 : UINT16_MAX) {}

  /// Returns the latest marked timestamp up to `now`, which is less than 66 us earlier. If that
  /// lies in the previous epoch, whose key differs, it returns the next one.
  [[nodiscard]] std::int64_t mark_timestamp(WallTime now) const noexcept {
    const std::uint64_t now_ns = now.time_since_epoch().count();
    const std::uint64_t age_ns = (now_ns - secret_) & mask_;
    const bool is_too_early = age_ns > now_ns % Duration(kRotationPeriod).count();
    return now_ns - age_ns + (is_too_early ? mask_ + 1 : 0);
  }

 private:
  std::uint16_t secret_ = 0;
  std::uint16_t mask_ = 0;
};

/// Returns whether `header` has the secret of a receiver with `nonce`.
[[nodiscard]] inline bool has_queue_secret(const TagHeader& header, ReceiverNonce nonce) noexcept {
  return static_cast<std::uint16_t>(header.timestamp_ns) ==
         derive_queue_secret(nonce, compute_epoch(header.get_timestamp()));
}

}  // namespace zanmere
