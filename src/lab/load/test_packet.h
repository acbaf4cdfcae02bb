#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "lab/load/traffic.h"

namespace zanmere {

enum class TestPacketKind : std::uint8_t {
  kGenuine,
  kSpoofed,   ///< Must never be delivered.
  kReplayed,  ///< Validly tagged and sent repeatedly. May be delivered once.
};

/// The values that, together with its size, determine every byte of a test packet.
struct TestPacketStamp {
  std::uint32_t flow_index = 0;
  /// Counts from 0 in each flow. Replayed packets share one sequence.
  std::uint32_t sequence = 0;
  /// Since the start of the run. Not negative.
  Duration send_time{};
  TestPacketKind kind = TestPacketKind::kGenuine;

  bool operator==(const TestPacketStamp&) const = default;
};

/// Writes and verifies test packets: IP, UDP with the flow index in its ports, the rest of the
/// stamp, a hash of the stamp, and pseudorandom bytes. A receiver needs only the flows and the
/// random seed to verify all of them. Immutable, and so thread-safe.
class TestPacketCodec {
 public:
  TestPacketCodec(std::span<const TrafficFlow> flows, std::uint64_t random_seed);

  /// Fills `packet`, whose size must be in `kMinTestPacketSize..kMaxTestPacketSize`.
  void write_packet(const TestPacketStamp& stamp, std::span<std::uint8_t> packet) const noexcept;

  /// Returns the stamp, or `std::nullopt` unless `write_packet` produces exactly `packet` from it.
  [[nodiscard]] std::optional<TestPacketStamp> verify_packet(ByteView packet) const noexcept;

  /// Returns the index of the flow that `packet` claims to belong to, if that flow exists.
  [[nodiscard]] std::optional<std::uint32_t> find_flow_index(ByteView packet) const noexcept;

  void prefetch_flow(std::uint32_t flow_index) const noexcept {
    __builtin_prefetch(&templates_[flow_index]);
  }
  [[nodiscard]] std::size_t get_flow_count() const noexcept { return templates_.size(); }
  [[nodiscard]] std::uint32_t get_destination_index(std::uint32_t flow_index) const noexcept {
    return templates_[flow_index].destination_index;
  }

 private:
  /// One cache line per flow.
  struct alignas(64) FlowTemplate {
    /// The IP and UDP headers, with zero lengths and checksums.
    std::array<std::uint8_t, 48> headers{};
    std::uint32_t ipv4_header_sum = 0;
    std::uint32_t destination_index = 0;
    Family family = Family::kIpv4;
  };

  static FlowTemplate make_template(const TrafficFlow& flow, std::uint32_t flow_index);

  /// Writes the first `kMinTestPacketSize` bytes of a packet, and returns its remaining bytes.
  ByteView write_head(const TestPacketStamp& stamp, std::size_t size,
                      std::uint8_t* head) const noexcept;

  std::vector<FlowTemplate> templates_;
  Bytes filler_;
  std::uint64_t random_seed_;
};

}  // namespace zanmere
