#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "lab/load/statistics.h"
#include "lab/load/test_packet.h"

namespace zanmere {

/// Judges delivered packets by content, destination, uniqueness and order within their flow.
class DeliveryChecker {
 public:
  /// `codec` must outlive the checker.
  explicit DeliveryChecker(const TestPacketCodec& codec)
      : codec_(codec), flows_(codec.get_flow_count()) {}

  /// Counts `packets`, which network `destination_index` received at `receive_time` after the start
  /// of the run. Threads may call it concurrently, each with its own `statistics`.
  void check_packets(std::span<const ByteView> packets, std::uint32_t destination_index,
                     Duration receive_time, LoadStatistics& statistics);

 private:
  enum class Arrival : std::uint8_t { kInOrder, kLate, kDuplicate };

  /// The exact set of received sequence numbers. It allocates only once there is a gap.
  class SequenceTracker {
   public:
    Arrival record_arrival(std::uint32_t sequence);

   private:
    Arrival insert_sequence(std::uint32_t sequence);

    /// Contended only while a flow moves between two sockets.
    std::atomic_flag is_locked_;
    std::uint32_t next_sequence_ = 0;
    std::vector<bool> is_missing_;
  };

  void check_packet(ByteView packet, std::uint32_t destination_index, Duration receive_time,
                    LoadStatistics& statistics);

  const TestPacketCodec& codec_;
  std::vector<SequenceTracker> flows_;
  SequenceTracker replayed_;
};

}  // namespace zanmere
