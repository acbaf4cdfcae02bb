#pragma once

#include "config/toml.h"
#include "packet_io/dpdk/config.h"

namespace zanmere {

/// What the table [dpdk] must agree with.
struct DpdkConfigContext {
  bool is_member = false;
  Family family = Family::kIpv4;
  std::size_t worker_count = 1;
};

[[nodiscard]] DpdkConfig read_dpdk_table(const TomlReader& table, const DpdkConfigContext& context);
void write_dpdk_table(TomlWriter& writer, const DpdkConfig& config);

/// Returns `zanmere-dpdk`, which is beside the running program. Throws `InputError` if it is
/// missing.
[[nodiscard]] Path locate_dpdk_program();

}  // namespace zanmere
