#pragma once

#include "diagnosis/counter.h"
#include "diagnosis/drop_recorder.h"
#include "diagnosis/utilization_meter.h"

namespace zanmere {

/// The statistics of one thread. Only that thread writes them, and any thread may read them.
struct alignas(kCacheLineSize) ForwardingCounters : DropRecorder {
  /// Packets that were delivered, sent natively or acknowledged by the next hop.
  Counter forwarded_count;
  Counter forwarded_byte_count;
  Counter resent_count;
  /// Copies of delivered packets that were discarded.
  Counter duplicate_count;
  Counter fragmented_count;
  Counter failover_count;
  std::atomic<std::size_t> recovery_memory_size = 0;
  /// Packets that waited because no path to their next hop was known to work.
  Counter held_count;
  UtilizationMeter utilization;
  /// For the worker's thread only. It is 0 unless the host lacks CPU time (see `WakePacer`).
  Duration scheduling_delay{};
};

}  // namespace zanmere
