#pragma once

#include "base/time.h"

namespace zanmere {

/// Reads both clocks, with the process's offset added to the wall clock. Thread-safe.
[[nodiscard]] Instant read_clocks() noexcept;

/// Costs a third of `read_clocks`. Thread-safe.
[[nodiscard]] BootTime read_boot_clock() noexcept;

/// Sets the offset of this process's wall clock from the system's. Thread-safe.
void set_clock_offset(Duration offset) noexcept;

}  // namespace zanmere
