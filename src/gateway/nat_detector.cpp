#include "gateway/nat_detector.h"

#include <algorithm>
#include <fstream>
#include <iterator>

#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

bool has_legacy_nat_table(const char* path) {
  std::ifstream file(path);
  const std::istream_iterator<std::string> end;
  return std::find({file}, end, "nat") != end;
}

}  // namespace

const std::vector<NatTable>& NatDetector::list_tables(std::uint32_t generation) {
  if (generation != generation_) {
    tables_ = list_nat_tables(socket_);
    generation_ = generation;
  }
  return tables_;
}

bool NatDetector::has_nat_rules(std::uint32_t generation) {
  // A table of iptables-legacy also exists if somebody has only listed it.
  return !list_tables(generation).empty() ||
         (has_tracked_connections() && (has_legacy_nat_table("/proc/net/ip_tables_names") ||
                                        has_legacy_nat_table("/proc/net/ip6_tables_names")));
}

}  // namespace zanmere::gateway
