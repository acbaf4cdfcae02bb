#include "lab/load/checker.h"

#include <thread>

namespace zanmere {

void DeliveryChecker::check_packets(std::span<const ByteView> packets,
                                    std::uint32_t destination_index, Duration receive_time,
                                    LoadStatistics& statistics) {
  for (const ByteView packet : packets) {
    const std::uint32_t flow_index = codec_.find_flow_index(packet).value_or(0);
    codec_.prefetch_flow(flow_index);
    __builtin_prefetch(&flows_[flow_index], 1);
  }
  for (const ByteView packet : packets)
    check_packet(packet, destination_index, receive_time, statistics);
}

void DeliveryChecker::check_packet(ByteView packet, std::uint32_t destination_index,
                                   Duration receive_time, LoadStatistics& statistics) {
  const std::optional<TestPacketStamp> stamp = codec_.verify_packet(packet);
  if (!stamp) {
    ++statistics.corrupt_count;
    return;
  }
  if (stamp->kind != TestPacketKind::kGenuine) {
    const bool is_original = stamp->kind == TestPacketKind::kReplayed &&
                             replayed_.record_arrival(stamp->sequence) != Arrival::kDuplicate;
    if (!is_original) ++statistics.spoofed_count;
    return;
  }
  if (codec_.get_destination_index(stamp->flow_index) != destination_index) {
    ++statistics.misdelivered_count;
    return;
  }
  const Arrival arrival = flows_[stamp->flow_index].record_arrival(stamp->sequence);
  if (arrival == Arrival::kDuplicate) {
    ++statistics.duplicate_count;
    return;
  }
  if (arrival == Arrival::kLate) ++statistics.reordered_count;
  ++statistics.destinations[destination_index].received_count;
  IntervalStatistics& second = statistics.get_second(stamp->send_time);
  ++second.counts.received_count;
  second.latency.add_sample(receive_time - stamp->send_time);
}

DeliveryChecker::Arrival DeliveryChecker::SequenceTracker::record_arrival(std::uint32_t sequence) {
  while (is_locked_.test_and_set(std::memory_order_acquire)) std::this_thread::yield();
  const Arrival arrival = insert_sequence(sequence);
  is_locked_.clear(std::memory_order_release);
  return arrival;
}

DeliveryChecker::Arrival DeliveryChecker::SequenceTracker::insert_sequence(std::uint32_t sequence) {
  if (sequence < next_sequence_) {
    if (sequence >= is_missing_.size() || !is_missing_[sequence]) return Arrival::kDuplicate;
    is_missing_[sequence] = false;
    return Arrival::kLate;
  }
  if (sequence > next_sequence_) {
    is_missing_.resize(next_sequence_, false);
    is_missing_.resize(sequence, true);
  }
  next_sequence_ = sequence + 1;
  return Arrival::kInOrder;
}

}  // namespace zanmere
