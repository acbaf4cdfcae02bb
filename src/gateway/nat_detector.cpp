#include "gateway/nat_detector.h"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

bool is_used_nat_chain(const NetlinkMessage& chain) {
  const NetlinkAttributes attributes = chain.parse_payload<nfgenmsg>().second;
  return attributes.get_string(NFTA_CHAIN_TYPE) == "nat" &&
         attributes.get_value(NFTA_CHAIN_USE) != 0;
}

bool has_legacy_nat_table(const char* path) {
  std::ifstream file(path);
  const std::istream_iterator<std::string> end;
  return std::find({file}, end, "nat") != end;
}

}  // namespace

bool NatDetector::has_nat_rules(std::uint32_t generation) {
  if (generation != generation_) {
    has_nftables_rules_ = std::ranges::any_of(
        socket_.list_entries({NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETCHAIN, nfgenmsg{}},
                             "the nftables chains"),
        is_used_nat_chain);
    generation_ = generation;
  }
  // A table of iptables-legacy also exists if somebody has only listed it.
  return has_nftables_rules_ ||
         (has_tracked_connections() && (has_legacy_nat_table("/proc/net/ip_tables_names") ||
                                        has_legacy_nat_table("/proc/net/ip6_tables_names")));
}

}  // namespace zanmere::gateway
