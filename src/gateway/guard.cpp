#include "gateway/guard.h"

#include <linux/xfrm.h>

#include "gateway/constants.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

/// Identifies the gateway's policies among those of an IPsec daemon.
constexpr std::uint32_t kPolicyPriority = 7301;

/// Lets packets be forwarded into a device or, if `device_index` is 0, guards `address`.
struct Policy {
  Address address;
  int device_index = 0;

  auto operator<=>(const Policy&) const = default;
};

void add_policy(NetlinkSocket& socket, const Policy& policy) {
  xfrm_userpolicy_info header{
      .sel = {.family = to_socket_family(policy.address.family), .ifindex = policy.device_index},
      .lft = {XFRM_INF, XFRM_INF, XFRM_INF, XFRM_INF},
      .priority = kPolicyPriority,
      .dir = XFRM_POLICY_FWD,
      .action = XFRM_POLICY_ALLOW};
  xfrm_mark mark{};
  if (policy.device_index == 0) {
    store_address(policy.address, reinterpret_cast<std::uint8_t*>(&header.sel.daddr));
    header.sel.prefixlen_d = get_bit_count(policy.address.family);
    header.dir = XFRM_POLICY_IN;
    header.action = XFRM_POLICY_BLOCK;
    mark = {.v = 0, .m = kAdmitMark};
  }
  NetlinkMessage request(XFRM_MSG_UPDPOLICY, header);
  request.add_value(XFRMA_MARK, mark);
  socket.send_request(request, 0, "cannot add an XFRM policy");
}

void set_policies(NetlinkSocket& socket, std::set<Policy> expected, Changes& changes) {
  for (const auto& entry : socket.send_request(NetlinkMessage(XFRM_MSG_GETPOLICY), NLM_F_DUMP,
                                               "cannot list the XFRM policies")) {
    const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
    const Address address =
        load_address(header.sel.family == AF_INET ? Family::kIpv4 : Family::kIpv6,
                     reinterpret_cast<const std::uint8_t*>(&header.sel.daddr));
    if (header.priority != kPolicyPriority || expected.erase({address, header.sel.ifindex}) != 0) {
      continue;
    }
    NetlinkMessage request(XFRM_MSG_DELPOLICY,
                           xfrm_userpolicy_id{.index = header.index, .dir = header.dir});
    request.add_value(XFRMA_MARK, attributes.get_value<xfrm_mark>(XFRMA_MARK));
    socket.send_request(request, 0, "cannot delete an XFRM policy");
    changes.insert("XFRM policies");
  }
  for (const Policy& policy : expected) add_policy(socket, policy);
  if (!expected.empty()) changes.insert("XFRM policies");
}

}  // namespace

bool is_forwarding_blocked(NetlinkSocket& socket) {
  const auto replies =
      socket.send_request({XFRM_MSG_GETDEFAULT, xfrm_userpolicy_default{}}, 0,
                          "cannot read the default XFRM policy, which needs Linux 6.1 or later");
  return replies.at(0).parse_payload<xfrm_userpolicy_default>().first.fwd == XFRM_USERPOLICY_BLOCK;
}

void set_forwarding_blocked(NetlinkSocket& socket, bool is_blocked, Changes& changes) {
  if (is_forwarding_blocked(socket) == is_blocked) return;
  const std::uint8_t action = is_blocked ? XFRM_USERPOLICY_BLOCK : XFRM_USERPOLICY_ACCEPT;
  socket.send_request({XFRM_MSG_SETDEFAULT, xfrm_userpolicy_default{.fwd = action}}, 0,
                      "cannot set the default XFRM policy");
  changes.insert("default XFRM policy");
}

void configure_policies(NetlinkSocket& socket, const Links& links, const HostAddresses& addresses,
                        Changes& changes) {
  std::set<Policy> policies;
  for (const Address& address : addresses.guarded) policies.insert({address});
  for (const Family family : list_kernel_families()) {
    for (const char* device : {kInsideDevice, kUpstreamDevice}) {
      policies.insert({Address{family}, links.at(device).index});
    }
  }
  set_policies(socket, std::move(policies), changes);
}

void remove_policies(NetlinkSocket& socket) {
  Changes changes;
  set_policies(socket, {}, changes);
}

}  // namespace zanmere::gateway
