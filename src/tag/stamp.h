#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace zanmere {

/// The number of complete intervals of 2^24 ns, about 17 ms, since 1970-01-01 UTC.
using TimeSlot = std::int64_t;

[[nodiscard]] constexpr TimeSlot compute_time_slot(WallTime time) noexcept {
  return time.time_since_epoch().count() >> 24;
}

/// The 8 bytes that precede a packet from its first router to its last (docs/protocol.md).
struct Stamp {
  /// Distinguishes a stamp from the other records of a payload.
  static constexpr std::uint64_t kMarker = std::uint64_t{1} << 63;
  /// Another copy of the packet may reach the same router.
  static constexpr std::uint64_t kResent = std::uint64_t{1} << 62;
  /// Another copy may also reach any other router of the destination.
  static constexpr std::uint64_t kDiverted = std::uint64_t{1} << 61;
  /// The packet comes from a real host, which can act on Packet Too Big.
  static constexpr std::uint64_t kReportsMtu = std::uint64_t{1} << 60;
  /// A border has passed the packet back, for one of its siblings.
  static constexpr std::uint64_t kReturned = std::uint64_t{1} << 54;

  static constexpr unsigned kMaxRelayCount = 3;

  /// All packets of a flow have one `lane`, which selects their worker in every router.
  [[nodiscard]] static constexpr Stamp make_stamp(TimeSlot slot, std::uint8_t lane,
                                                  std::uint32_t counter) noexcept {
    return {kMarker | (slot & kSlotMask) << kSlotShift | std::uint64_t{lane} << 32 | counter};
  }

  [[nodiscard]] constexpr bool has_flag(std::uint64_t flag) const noexcept {
    return (bits & flag) != 0;
  }
  [[nodiscard]] constexpr std::uint8_t get_lane() const noexcept { return bits >> 32; }
  /// Returns the high bits of the counter. They start at random in each worker of a first router,
  /// and change every 262,144 packets, so two workers seldom share them and never for long.
  [[nodiscard]] constexpr std::uint16_t get_origin() const noexcept { return bits >> 18 & 0x3fff; }
  /// Returns the bits that all copies of the packet share.
  [[nodiscard]] constexpr std::uint64_t get_identity() const noexcept { return bits % kReturned; }

  /// Returns the slot with the stamp's low bits that is nearest to `current_slot`.
  [[nodiscard]] constexpr TimeSlot get_slot(TimeSlot current_slot) const noexcept {
    const TimeSlot first_slot = current_slot - kSlotMask / 2;
    return first_slot + (((bits >> kSlotShift) - first_slot) & kSlotMask);
  }

  /// The number of times that the borders of one alliance have passed the packet to a sibling.
  [[nodiscard]] constexpr unsigned get_relay_count() const noexcept {
    return bits >> kRelayCountShift & kMaxRelayCount;
  }
  constexpr void set_relay_count(std::uint64_t count) noexcept {
    bits ^= (get_relay_count() ^ count) << kRelayCountShift;
  }

  /// Marks the packet for the hop back from a border. On the following hops, it keeps `kReturned`
  /// with a lower relay count.
  constexpr void mark_returning() noexcept {
    bits |= kReturned;
    set_relay_count(kMaxRelayCount);
  }
  /// Has no meaning between siblings.
  [[nodiscard]] constexpr bool is_returning() const noexcept {
    return has_flag(kReturned) && get_relay_count() == kMaxRelayCount;
  }

  /// The number of times that the sender of this hop has resent the packet.
  [[nodiscard]] constexpr unsigned get_resend_count() const noexcept {
    return bits >> kResendCountShift & kResendCountMask;
  }
  constexpr void set_resend_count(std::uint64_t count) noexcept {
    bits ^= (get_resend_count() ^ count) << kResendCountShift;
  }

  /// Returns false for an ordinary first transmission, whose stamp no router changes.
  [[nodiscard]] constexpr bool is_resent_or_relayed() const noexcept {
    return has_flag(kResent | std::uint64_t{kMaxRelayCount} << kRelayCountShift |
                    std::uint64_t{kResendCountMask} << kResendCountShift);
  }

  std::uint64_t bits = 0;

 private:
  static constexpr unsigned kRelayCountShift = 58;
  static constexpr unsigned kResendCountShift = 55;
  static constexpr unsigned kResendCountMask = 7;
  static constexpr unsigned kSlotShift = 40;
  static constexpr std::uint64_t kSlotMask = 0x3fff;
};

constexpr std::size_t kStampSize = sizeof(Stamp);

}  // namespace zanmere
