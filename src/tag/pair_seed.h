#pragma once

#include <cstdint>

#include "base/time.h"
#include "tag/constants.h"
#include "tag/keys.h"
#include "tag/mac.h"

// The tag state machine: two routers derive the key of any epoch from their pair seed alone.

namespace zanmere {

/// Number of complete rotation periods since 1970-01-01 UTC.
enum class Epoch : std::uint64_t {};

[[nodiscard]] inline Epoch compute_epoch(WallTime timestamp) noexcept {
  return static_cast<Epoch>(timestamp.time_since_epoch() / kRotationPeriod);
}

/// What one router contributes to a pair seed, besides its exchange key.
struct SeedContribution {
  std::uint32_t router_id = 0;
  ByteView salt;
};

/// The result does not depend on the order of `first` and `second`.
[[nodiscard]] Secret derive_pair_seed(const Secret& shared_secret, ByteView alliance_id,
                                      SeedContribution first, SeedContribution second);

using EpochKey = std::array<std::uint8_t, kMacKeySize>;

/// Returns the key of the datagrams that router `sender_id` sends during `epoch`.
[[nodiscard]] EpochKey derive_epoch_key(const Secret& pair_seed, std::uint32_t sender_id,
                                        Epoch epoch);
/// Returns the key of the packets that it sends during `epoch` to a receiver with `nonce`.
[[nodiscard]] EpochKey derive_data_key(const Secret& pair_seed, std::uint32_t sender_id,
                                       Epoch epoch, std::uint64_t nonce) noexcept;
/// Fills `keys` with the epoch keys of consecutive epochs.
void derive_epoch_keys(const Secret& pair_seed, std::uint32_t sender_id, Epoch first_epoch,
                       std::span<EpochKey> keys);

}  // namespace zanmere
