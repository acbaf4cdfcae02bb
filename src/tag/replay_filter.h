#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "tag/header.h"

namespace zanmere {

/// Accepts each sequence number of one stream at most once (RFC 6479).
class ReplayWindow {
 public:
  /// A sequence number that is at most this far below the highest one can still be accepted.
  static constexpr std::uint32_t kSize = 4032;

  [[nodiscard]] bool accept_sequence(std::uint32_t sequence) noexcept;

 private:
  static constexpr std::uint32_t kBlockBitCount = 64;
  static constexpr std::uint32_t kBlockCount = kSize / kBlockBitCount + 1;

  std::uint32_t highest_block_ = 0;
  std::array<std::uint64_t, kBlockCount> blocks_{};
};

enum class Freshness : std::uint8_t {
  kFresh,
  kReplay,       ///< The datagram may have been accepted before.
  kStreamLimit,  ///< `kMaxStreamCount` other streams have not expired.
};

/// The replay windows of the streams from one peer to one thread.
class ReplayFilter {
 public:
  static constexpr std::size_t kMaxStreamCount = 256;

  /// Records a datagram whose tag has been verified.
  [[nodiscard]] Freshness record_datagram(const TagHeader& header, WallTime now);

 private:
  struct Stream {
    std::uint64_t id = 0;
    WallTime newest_timestamp;
    ReplayWindow window;
  };

  void evict_expired_streams(WallTime now);

  std::vector<Stream> streams_;
  /// Keeps evicted streams from passing again after the clock steps back.
  WallTime newest_evicted_timestamp_;
};

}  // namespace zanmere
