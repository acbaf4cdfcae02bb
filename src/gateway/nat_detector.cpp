#include "gateway/nat_detector.h"

#include <algorithm>

#include "gateway/legacy_nat_rules.h"
#include "gateway/sysctls.h"
#include "platform/clock.h"

namespace zanmere::gateway {

/// iptables-legacy has no generation, and its table can have megabytes.
constexpr std::chrono::seconds kLegacyReadInterval{1};

const std::vector<NatTable>& NatDetector::list_tables() {
  if (const std::uint32_t generation = read_nftables_generation(socket_);
      generation != tables_generation_) {
    tables_ = list_nat_tables(socket_);
    nftables_count_ = tables_.size();
    tables_generation_ = generation;
    next_legacy_read_time_ = {};
  }
  if (const BootTime now = read_clocks().boot; now >= next_legacy_read_time_) {
    tables_.resize(nftables_count_);
    for (const Family family : list_kernel_families()) {
      if (has_legacy_nat_table(family)) tables_.push_back(read_legacy_nat_table(family));
    }
    next_legacy_read_time_ = now + kLegacyReadInterval;
  }
  return tables_;
}

bool NatDetector::has_nat_rules(std::uint32_t generation) {
  if (generation != chains_generation_) {
    has_nat_chains_ = has_nat_chains(socket_);
    chains_generation_ = generation;
  }
  return has_nat_chains_ || (has_tracked_connections() &&
                             std::ranges::any_of(list_kernel_families(), has_legacy_nat_table));
}

}  // namespace zanmere::gateway
