#pragma once

#include "path/neighbor.h"

namespace zanmere {

/// Acknowledgements have an `ArrivalRateRecord`.
constexpr ProtocolVersion kArrivalRateVersion = 5;

/// States how much tagged traffic the sender of an acknowledgement receives from all its peers. Its
/// receiver learns from that whether other members or native traffic take what it gives up.
struct ArrivalRateRecord {
  static constexpr std::uint8_t kRecordType = 4;

  std::uint8_t record_type = kRecordType;
  boost::endian::big_uint16_t body_size = sizeof(std::uint64_t);
  /// In cost per second.
  boost::endian::big_uint64_t rate = 0;

  [[nodiscard]] ByteView get_bytes() const noexcept { return {&record_type, sizeof *this}; }
};

/// Returns the rate among the leading `records` of a payload, or 0.
[[nodiscard]] inline double find_arrival_rate(ByteView records) noexcept {
  const ByteView body = find_optional_record(records, ArrivalRateRecord::kRecordType);
  return body.size() < sizeof(std::uint64_t) ? 0 : boost::endian::load_big_u64(body.data());
}

/// Measures the rate at which all workers of this router receive tagged packets.
class ArrivalMeter {
 public:
  [[nodiscard]] ArrivalRateRecord make_record(std::span<Neighbor* const> neighbors, BootTime now) {
    if (now < time_ + kInterval) return record_;
    std::int64_t cost = 0;
    for (const Neighbor* neighbor : neighbors) {
      const PeerState& state = *neighbor->get_peer().state;
      cost += compute_cost(state.received_byte_count.load(std::memory_order_relaxed),
                           state.received_packet_count.load(std::memory_order_relaxed));
    }
    // The sum falls when a peer is removed.
    if (cost >= cost_) record_.rate = (cost - cost_) / to_seconds(now - time_);
    cost_ = cost;
    time_ = now;
    return record_;
  }

 private:
  /// Covers several acknowledgements of each channel, which update the peers' counts.
  static constexpr Duration kInterval = std::chrono::milliseconds(150);

  ArrivalRateRecord record_;
  std::int64_t cost_ = 0;
  BootTime time_;
};

}  // namespace zanmere
