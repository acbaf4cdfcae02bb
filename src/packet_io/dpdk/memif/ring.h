#pragma once

#include <atomic>
#include <span>
#include <tuple>
#include <vector>

#include "base/cache.h"
#include "platform/file_descriptor.h"

// The shared memory of a memif (protocol version 2.0). The process at the other end can change any
// of its bytes at any time, so a reader loads each value once and checks it before use.

namespace zanmere {

/// Slot numbers count modulo 2^16.
using MemifSlot = std::uint16_t;

struct MemifDescriptor {
  /// The frame continues in the next slot.
  static constexpr std::uint16_t kNextFlag = 1;

  std::uint16_t flags;
  std::uint16_t region_index;
  /// The size of the frame or, in a free slot of a ring to the client, of the buffer.
  std::uint32_t size;
  std::uint32_t offset;
  std::uint32_t metadata;
};

/// The client advances `head` and the server advances `tail`, in both directions.
struct MemifRingHeader {
  static constexpr std::uint32_t kCookie = 0x3e3'1f20;
  /// The consumer polls, and needs no write to the ring's event file.
  static constexpr std::uint16_t kNoInterruptFlag = 1;

  std::uint32_t cookie;
  std::atomic<std::uint16_t> flags;
  std::atomic<MemifSlot> head;
  alignas(kCacheLineSize) std::atomic<MemifSlot> tail;

  // The protocol leaves the remaining bytes unused. A virtual card keeps its state there.

  /// The end of the slots that the card's threads are filling.
  std::atomic<MemifSlot> reserved_tail;
  /// In the first ring to the client: 0, or `QueueSecrets::encode_word` for the card's flow rules.
  std::atomic<std::uint64_t> queue_secrets;
};

struct MemifRing {
  MemifRingHeader* header = nullptr;
  /// The size is a power of 2.
  std::span<MemifDescriptor> descriptors;
  FileDescriptor event_file;

  [[nodiscard]] std::size_t get_size() const noexcept { return descriptors.size(); }
  [[nodiscard]] MemifDescriptor& get_descriptor(std::size_t slot) const noexcept {
    return descriptors[slot & (descriptors.size() - 1)];
  }
  /// Returns a copy, which the other process cannot change after it has been checked.
  [[nodiscard]] MemifDescriptor load_descriptor(std::size_t slot) const noexcept {
    const volatile MemifDescriptor& shared = get_descriptor(slot);
    return {shared.flags, shared.region_index, shared.size, shared.offset, 0};
  }
  /// Starts to load the descriptors of `slot_count` slots.
  void prefetch_descriptors(std::size_t first_slot, std::size_t slot_count) const noexcept {
    constexpr std::size_t kStride = kCacheLineSize / sizeof(MemifDescriptor);
    for (std::size_t index = 0; index < slot_count + kStride - 1; index += kStride)
      __builtin_prefetch(&get_descriptor(first_slot + index));
    asm volatile("");
  }
  /// Returns the number of slots from `begin` to `end`, or 0 if the ring cannot have that many.
  [[nodiscard]] std::size_t count_slots(MemifSlot begin, MemifSlot end) const noexcept {
    const MemifSlot count = end - begin;
    return count <= get_size() ? count : 0;
  }
  /// The producer calls it after it has published frames.
  void notify_consumer() const noexcept {
    if ((header->flags.load(std::memory_order_relaxed) & MemifRingHeader::kNoInterruptFlag) != 0)
      return;
    constexpr std::uint64_t kIncrement = 1;
    std::ignore = write(event_file.get(), &kIncrement, sizeof kIncrement);
  }
};

/// The mapped regions of one connection, by region index.
using MemifRegions = std::vector<std::span<std::uint8_t>>;

/// Returns the bytes that `descriptor` names, or no bytes if they are not inside one of `regions`.
[[nodiscard]] inline std::span<std::uint8_t> find_buffer(
    std::span<const std::span<std::uint8_t>> regions, const MemifDescriptor& descriptor) noexcept {
  if (descriptor.region_index >= regions.size()) [[unlikely]]
    return {};
  const std::span region = regions[descriptor.region_index];
  if (std::uint64_t{descriptor.offset} + descriptor.size > region.size()) [[unlikely]]
    return {};
  return region.subspan(descriptor.offset, descriptor.size);
}

}  // namespace zanmere
