#pragma once

#include "diagnosis/forwarding_counters.h"
#include "rules/forwarding_snapshot.h"

// What the parts of one worker's packet path share.

namespace zanmere {

/// The frames that pass through each stage together. They fit the level 1 cache.
constexpr std::size_t kFrameGroupSize = 64;

/// How one worker divides its memory for recovery. A quarter is left for the queues and indexes
/// that refer to the packets.
struct RecoveryMemory {
  std::size_t max_size = std::size_t{1} << 30;
  /// This much is mapped at the start and never freed. Page faults at the start of a burst would
  /// otherwise take a large part of a fast worker's capacity.
  std::size_t resident_size = 0;

  [[nodiscard]] std::size_t get_max_retained_size() const noexcept { return max_size / 8 * 3; }
  [[nodiscard]] std::size_t get_max_waiting_size() const noexcept { return max_size / 4; }
  [[nodiscard]] std::size_t get_max_stamp_count() const noexcept {
    return max_size / 8 / (2 * kStampSize);
  }
};

struct ForwarderConfig {
  std::uint32_t worker_index = 0;
  std::uint32_t worker_count = 1;
  /// Limit on outer IP packets, from 1,280 to 65,535. Discovery can only lower it.
  std::size_t path_mtu = 1500;
  /// From this rate to one peer on, the flows use several source ports.
  std::uint64_t multipath_threshold_mbps = 1000;
  bool use_bundles = true;
  /// The `outside` endpoint also takes bare packets, because the router has no upstream link.
  bool accepts_bare_datagrams = true;
  /// The inside is a real network, whose hosts are told the path MTU.
  bool reports_mtu = false;
  RecoveryMemory recovery_memory;
};

/// The conditions under which one batch is processed.
struct BatchContext {
  const ForwardingTable& table;
  Rules rules;
  HeaderChecker header_checker;
  Instant now;
  /// How far the wall clock is ahead of `now`, which ignores some of its steps.
  Duration clock_step;
  bool is_ready;
  /// False if a fault of the host is known to lose the packets that this router delivers.
  bool can_deliver;
  InsideRoutes inside_routes;
  /// As in `FrameBatch`.
  bool can_send_frames = false;
  /// The cache lines of the next group of frames that are not prefetched yet.
  mutable PrefetchCursor prefetch_cursor;

  /// Returns whether only a sibling can deliver a packet, so that it waits for one that is down. A
  /// missing route does not count, because unused addresses look the same.
  [[nodiscard]] bool requires_sibling(Stamp stamp) const noexcept {
    return !can_deliver || header_checker.is_before_restart(stamp);
  }

  /// Returns whether this is a border that may not know the switch time of a transfer yet. Its
  /// packets then need the dispatcher and a second lookup, which doubles their cost.
  [[nodiscard]] bool may_miss_switch_time() const noexcept {
    return !is_ready && table.is_border() && table.get_addresses().has_transfers();
  }

  /// Runs one stage of the pipeline: it calls `process(item)` for each of `items`, and prefetches
  /// one cache line each time.
  template <typename Item, typename Function>
  void run_stage(std::span<Item> items, const Function& process) const {
    while (!items.empty()) {
      const std::span chunk = items.first(std::min(items.size(), kMaxUncheckedLineCount));
      items = items.subspan(chunk.size());
      PrefetchCursor cursor = prefetch_cursor;
      for (Item& item : chunk) {
        cursor.prefetch_line();
        process(item);
      }
      cursor.check_end();
      prefetch_cursor = cursor;
    }
  }
};

}  // namespace zanmere
