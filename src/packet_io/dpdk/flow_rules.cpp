#include "packet_io/dpdk/flow_rules.h"

#include <fmt/core.h>
#include <rte_flow.h>

#include "packet_io/ethernet/outer_header.h"
#include "platform/log.h"

namespace zanmere {
namespace {

/// Returns whether `device` has taken the rule. It matches whole fields, because few cards can
/// match a part of a port.
bool create_rule(const Device& device, const Endpoint& outside, std::uint16_t source_port,
                 std::uint16_t queue_index) {
  // Each array has the value and the mask.
  std::array<rte_flow_item_ipv4, 2> ipv4{};
  std::array<rte_flow_item_ipv6, 2> ipv6{};
  std::array<rte_flow_item_udp, 2> udp{};
  const bool is_ipv4 = outside.address.family == Family::kIpv4;
  ipv4[0].hdr.dst_addr = rte_cpu_to_be_32(static_cast<std::uint32_t>(outside.address.value));
  ipv4[1].hdr.dst_addr = UINT32_MAX;
  store_address(outside.address, ipv6[0].hdr.dst_addr);
  std::ranges::fill(ipv6[1].hdr.dst_addr, UINT8_MAX);
  udp[0].hdr = {.src_port = rte_cpu_to_be_16(source_port),
                .dst_port = rte_cpu_to_be_16(outside.port)};
  udp[1].hdr = {.src_port = UINT16_MAX, .dst_port = UINT16_MAX};
  const std::array<rte_flow_item, 4> pattern{
      {{RTE_FLOW_ITEM_TYPE_ETH},
       is_ipv4 ? rte_flow_item{RTE_FLOW_ITEM_TYPE_IPV4, &ipv4[0], nullptr, &ipv4[1]}
               : rte_flow_item{RTE_FLOW_ITEM_TYPE_IPV6, &ipv6[0], nullptr, &ipv6[1]},
       {RTE_FLOW_ITEM_TYPE_UDP, &udp[0], nullptr, &udp[1]},
       {RTE_FLOW_ITEM_TYPE_END}}};
  const rte_flow_action_queue queue{queue_index};
  const std::array<rte_flow_action, 2> actions{
      {{RTE_FLOW_ACTION_TYPE_QUEUE, &queue}, {RTE_FLOW_ACTION_TYPE_END}}};
  const rte_flow_attr attributes{.ingress = 1};
  rte_flow_error error{};
  return rte_flow_create(device.get_port_id(), &attributes, pattern.data(), actions.data(),
                         &error) != nullptr;
}

}  // namespace

void install_flow_rules(const InterfaceTable& table, std::size_t worker_count) {
  if (worker_count == 1) return;
  for (const auto& interface : table.get_interfaces()) {
    const Device& device = interface->device;
    if (interface->config.routes.empty() || device.get_queue_count() != worker_count) continue;
    // Peers use the lowest source ports first, so a card with few rules still steers most traffic.
    std::size_t rule_count = 0;
    while (rule_count <= UINT8_MAX &&
           create_rule(device, table.get_outside(), kFirstOuterSourcePort + rule_count,
                       rule_count % worker_count)) {
      ++rule_count;
    }
    log_info(fmt::format("DPDK device {} took {} of 256 rules that select a datagram's worker",
                         device.get_name(), rule_count));
  }
}

}  // namespace zanmere
