#pragma once

#include "diagnosis/counter.h"
#include "diagnosis/drop_sampler.h"
#include "diagnosis/drop_summary.h"
#include "diagnosis/flow_sampler.h"
#include "diagnosis/unlisted_sampler.h"

namespace zanmere {

/// One thread's record of the packets that it drops. Recording does not block or allocate.
struct DropRecorder {
  std::array<Counter, kDropLabels.size()> drop_counts;
  /// They omit the packets of `count_drops`.
  std::array<Counter, kDropLabels.size()> drop_byte_counts;
  /// Packets that passed only because an address is on trial.
  std::array<Counter, kDropLabels.size()> would_drop_counts;
  DropSampler drop_sampler;
  /// It also gets the forwarded packets.
  FlowSampler flow_sampler;
  DropSummary drop_summary;
  DropSummary would_drop_summary;
  /// The addresses behind a member's router that are neither the member's nor a customer's.
  UnlistedSampler unlisted_sources;
  UnlistedSampler unlisted_destinations;

  /// For packets whose bytes are not available.
  void count_drops(DropReason reason, std::uint64_t count = 1) noexcept {
    drop_counts[static_cast<std::size_t>(reason)].add(count);
  }
  /// `bytes` is an IP packet, or a datagram that fails as a whole.
  void record_drop(DropReason reason, bool is_from_inside, Instant now, ByteView bytes) noexcept {
    record_drop(reason, is_from_inside, now, bytes,
                [&] { return get_bare_interface(is_from_inside); });
  }
  /// The same with a function that returns the `FlowInterface` on which the packet has arrived.
  void record_drop(DropReason reason, bool is_from_inside, Instant now, ByteView bytes,
                   auto get_input) noexcept {
    drop_summary.offer_packet(reason, is_from_inside, now.boot, bytes);
    count_drops(reason);
    drop_byte_counts[static_cast<std::size_t>(reason)].add(bytes.size());
    flow_sampler.offer_packet(now.wall, get_input, get_discard_interface(reason), bytes);
    drop_sampler.offer_sample(reason, is_from_inside, now, bytes);
  }
  /// For a packet whose verdict has `would_drop` set.
  void record_would_drop(DropReason reason, bool is_from_inside, Instant /*now*/,
                         ByteView packet) noexcept {
    would_drop_summary.record_packet(reason, is_from_inside, packet);
    would_drop_counts[static_cast<std::size_t>(reason)].add(1);
    if (is_from_inside && reason == DropReason::kSourceNotOwned)
      unlisted_sources.offer_address(parse_packet_fields(packet).source.address);
    if (!is_from_inside && reason == DropReason::kNoRoute)
      unlisted_destinations.offer_address(parse_packet_fields(packet).destination.address);
  }
};

}  // namespace zanmere
