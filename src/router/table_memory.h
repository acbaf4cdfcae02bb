#pragma once

#include "net/range_table.h"

namespace zanmere {

/// Moves the heap memory that holds most of `table` to transparent huge pages, so that a lookup
/// walks no page table (journal/design/border-time.md). A move blocks the readers of that memory,
/// so it omits what an earlier call has moved for `previous`.
void move_to_huge_pages(const RangeTable& table, const RangeTable& previous);

}  // namespace zanmere
