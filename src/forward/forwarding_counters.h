#pragma once

#include "forward/counter.h"
#include "forward/drop_recorder.h"

namespace zanmere {

/// The statistics of one thread. Only that thread writes them, and any thread may read them.
struct alignas(kCacheLineSize) ForwardingCounters : DropRecorder {
  Counter forwarded_count;
  Counter held_count;
};

}  // namespace zanmere
