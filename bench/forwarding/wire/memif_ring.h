#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/bytes.h"

// The server's side of the rings of a shared-memory interface (memif, version 2).

namespace zanmere {

/// Slot numbers count modulo 2^16.
using MemifSlot = std::uint16_t;

class MemifRing {
 public:
  static constexpr std::size_t kLineSize = 64;

  MemifRing(std::uint8_t* address, unsigned size_exponent, std::vector<std::uint8_t*> regions)
      : header_(reinterpret_cast<Header*>(address)),
        descriptors_(reinterpret_cast<Descriptor*>(header_ + 1), std::size_t{1} << size_exponent),
        regions_(std::move(regions)) {}

  [[nodiscard]] std::size_t get_size() const noexcept { return descriptors_.size(); }

  /// For a ring to the client: copies the frames that fit into its buffers, and drops the others.
  /// Threads of several processes may call it at once. It reads up to `kLineSize` bytes beyond each
  /// frame.
  void push_frames(std::span<const ByteView> frames) const noexcept;

  // The following are for a ring from the client.

  void disable_interrupts() const noexcept { header_->flags = 1; }
  [[nodiscard]] MemifSlot get_begin_slot() const noexcept { return header_->tail; }
  [[nodiscard]] MemifSlot get_end_slot() const noexcept { return header_->head; }
  [[nodiscard]] std::span<std::uint8_t> get_frame(MemifSlot slot) const noexcept {
    const Descriptor& descriptor = get_descriptor(slot);
    return {regions_[descriptor.region_index] + descriptor.offset, descriptor.size};
  }
  /// Returns the buffers before `slot` to the client.
  void release_frames(MemifSlot slot) const noexcept { header_->tail = slot; }

 private:
  /// The client advances `head` and the server `tail`, in both directions.
  struct Header {
    std::uint32_t cookie;
    std::uint16_t flags;
    std::atomic<MemifSlot> head;
    alignas(64) std::atomic<MemifSlot> tail;
    /// The end of the slots that producers are filling. The protocol leaves these bytes unused.
    std::atomic<MemifSlot> reserved_tail;
  };

  struct Descriptor {
    std::uint16_t flags;
    std::uint16_t region_index;
    std::uint32_t size;
    std::uint32_t offset;
    std::uint32_t metadata;
  };

  [[nodiscard]] Descriptor& get_descriptor(MemifSlot slot) const noexcept {
    return descriptors_[slot & (descriptors_.size() - 1)];
  }

  Header* header_;
  std::span<Descriptor> descriptors_;
  std::vector<std::uint8_t*> regions_;
};

}  // namespace zanmere
