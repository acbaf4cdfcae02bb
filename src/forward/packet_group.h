#pragma once

#include "base/batch_array.h"
#include "diagnosis/flow_sample.h"
#include "net/port.h"
#include "path/neighbor.h"

namespace zanmere {

/// The packets of one group of frames.
struct PacketGroup {
  struct Details {
    /// These two are valid for a tagged packet only.
    Stamp stamp;
    const Neighbor* sender = nullptr;
    /// The frame whose buffer the packet may take.
    FrameIndex frame_index = kNoFrame;
    /// `kOwnParticipant` for a sibling and for the inside, and `kNoOwner` for another bare packet.
    OwnerIndex sender_owner = kNoOwner;

    [[nodiscard]] bool is_tagged() const noexcept { return sender != nullptr; }
    [[nodiscard]] bool is_from_sibling() const noexcept {
      return sender_owner == kOwnParticipant && is_tagged();
    }
  };

  [[nodiscard]] std::size_t get_count() const noexcept { return bytes.size(); }
  /// For the export of flows.
  [[nodiscard]] FlowInterface get_input_interface(Origin origin, std::size_t index) const;
  void reserve_packets(std::size_t count) {
    bytes.reserve_items(count);
    details.reserve_items(count);
  }
  /// Requires reserved space.
  void add_packet(ByteView packet, const Details& packet_details) noexcept {
    bytes.append_reserved_item() = packet;
    details.append_reserved_item() = packet_details;
  }
  void remove_packets_from(std::size_t index) {
    bytes.truncate(index);
    details.truncate(index);
  }

  /// They refer to mutable memory that is valid until the end of the batch.
  BatchArray<ByteView> bytes;
  BatchArray<Details> details;
};

}  // namespace zanmere
