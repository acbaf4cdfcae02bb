#include "gateway/guard.h"

#include <linux/xfrm.h>

#include "gateway/constants.h"
#include "gateway/ingress_mark.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

/// The kernel applies only the matching policy with the lowest number. The gateway's allowing
/// policies have the highest, so that they override none of the host's.
constexpr std::uint32_t kAllowPriority = UINT32_MAX;
/// The blocks match no packet with `kAdmitMark`, so the host's policies still apply to those.
constexpr std::uint32_t kBlockPriority = 0;
/// Releases up to 0.3.0 leave policies with this priority.
constexpr std::uint32_t kObsoletePriority = 7301;
constexpr const char* kSubject = "the XFRM policies";

/// By default it lets packets be forwarded into a device or, if `device_index` is 0, with
/// `kAdmitMark`. With `kBlockPriority`, it blocks input for `destination` without that mark.
struct Policy {
  Prefix destination;
  int device_index = 0;
  std::uint32_t priority = kAllowPriority;
  /// Makes a block match the input with `kIngressMark` for every address instead.
  bool matches_ingress_mark = false;

  auto operator<=>(const Policy&) const = default;
};

/// The address can have bits beyond the length.
Prefix get_destination(const xfrm_selector& selector) {
  return {load_address(from_socket_family(selector.family),
                       reinterpret_cast<const std::uint8_t*>(&selector.daddr)),
          selector.prefixlen_d};
}

/// Returns nothing for a policy of another program.
std::optional<Policy> parse_own_policy(const NetlinkMessage& entry) {
  const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
  const bool allows_device = header.sel.ifindex != 0 && header.dir == XFRM_POLICY_FWD &&
                             header.action == XFRM_POLICY_ALLOW && !attributes.contains(XFRMA_TMPL);
  const auto mark = attributes.get_value<xfrm_mark>(XFRMA_MARK);
  const bool tests_mark = mark.m == kAdmitMark || mark.v == kIngressMark;
  const bool is_own = header.priority == kAllowPriority || header.priority == kObsoletePriority
                          ? allows_device || tests_mark
                          : header.priority == kBlockPriority && tests_mark;
  if (!is_own) return std::nullopt;
  return Policy{get_destination(header.sel), header.sel.ifindex, header.priority,
                mark.v == kIngressMark};
}

bool has_required_template(const NetlinkAttributes& attributes) {
  const std::string_view templates = attributes.get_payload(XFRMA_TMPL);
  for (std::size_t offset = offsetof(xfrm_user_tmpl, optional); offset < templates.size();
       offset += sizeof(xfrm_user_tmpl)) {
    if (templates[offset] == 0) return true;
  }
  return false;
}

std::vector<NetlinkMessage> list_policies(NetlinkSocket& socket) {
  return socket.list_entries({XFRM_MSG_GETPOLICY, xfrm_userpolicy_id{}}, kSubject);
}

xfrm_userpolicy_default read_default_policy(NetlinkSocket& socket) {
  const NetlinkMessage reply =
      socket.read_entry({XFRM_MSG_GETDEFAULT, xfrm_userpolicy_default{}},
                        "the default XFRM policy, which needs Linux 6.1 or later");
  return reply.parse_payload<xfrm_userpolicy_default>().first;
}

void add_policy(NetlinkSocket& socket, const Policy& policy) {
  xfrm_userpolicy_info header{.sel = {.family = to_socket_family(policy.destination.address.family),
                                      .ifindex = policy.device_index},
                              .lft = {XFRM_INF, XFRM_INF, XFRM_INF, XFRM_INF},
                              .priority = policy.priority,
                              .dir = XFRM_POLICY_FWD,
                              .action = XFRM_POLICY_ALLOW};
  xfrm_mark mark{.m = policy.device_index == 0 ? kAdmitMark : 0};
  if (policy.priority == kBlockPriority) {
    store_address(policy.destination.address, reinterpret_cast<std::uint8_t*>(&header.sel.daddr));
    header.sel.prefixlen_d = policy.destination.length;
    if (policy.matches_ingress_mark) mark = {kIngressMark, UINT32_MAX};
    header.dir = XFRM_POLICY_IN;
    header.action = XFRM_POLICY_BLOCK;
  } else if (policy.device_index == 0) {
    mark.v = kAdmitMark;
  }
  NetlinkMessage request(XFRM_MSG_UPDPOLICY, header);
  request.add_value(XFRMA_MARK, mark);
  socket.apply_change(request, kSubject);
}

void set_policies(NetlinkSocket& socket, std::set<Policy> expected) {
  for (const NetlinkMessage& entry : list_policies(socket)) {
    const std::optional<Policy> policy = parse_own_policy(entry);
    if (!policy || expected.erase(*policy) != 0) continue;
    const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
    NetlinkMessage request(XFRM_MSG_DELPOLICY,
                           xfrm_userpolicy_id{.index = header.index, .dir = header.dir});
    request.add_value(XFRMA_MARK, attributes.get_value<xfrm_mark>(XFRMA_MARK));
    socket.apply_change(request, kSubject);
  }
  for (const Policy& policy : expected) add_policy(socket, policy);
}

bool matches_all_packets(const xfrm_selector& selector, const NetlinkAttributes& attributes) {
  return selector.prefixlen_d == 0 && selector.prefixlen_s == 0 && selector.proto == 0 &&
         selector.dport_mask == 0 && selector.sport_mask == 0 && selector.ifindex == 0 &&
         attributes.get_value<xfrm_mark>(XFRMA_MARK).m == 0 && !attributes.contains(XFRMA_IF_ID);
}

/// Returns the families of which the host's `policies` let no packet be forwarded into a device.
std::set<Family> list_blocked_families(const std::vector<NetlinkMessage>& policies,
                                       const Links& links) {
  const std::set<int> device_indices = find_link_indices(links, {kInsideDevice, kUpstreamDevice});
  // The priority of each policy that blocks all such packets or allows some, and whether it blocks.
  std::map<Family, std::set<std::pair<std::uint32_t, bool>>> candidates;
  for (const NetlinkMessage& entry : policies) {
    const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
    const bool is_block = header.action == XFRM_POLICY_BLOCK;
    if (header.dir == XFRM_POLICY_FWD &&
        (is_block ? matches_all_packets(header.sel, attributes)
                  : header.sel.ifindex == 0 || device_indices.contains(header.sel.ifindex)))
      candidates[from_socket_family(header.sel.family)].emplace(header.priority, is_block);
  }
  std::set<Family> families;
  for (const auto& [family, actions] : candidates) {
    if (actions.begin()->second) families.insert(family);
  }
  return families;
}

}  // namespace

bool is_forwarding_blocked(NetlinkSocket& socket) {
  return read_default_policy(socket).fwd == XFRM_USERPOLICY_BLOCK;
}

std::string find_policy_conflict(NetlinkSocket& socket, const Settings& settings,
                                 const Links& links, const HostAddresses& addresses) {
  const std::vector<NetlinkMessage> policies = list_policies(socket);
  const std::set<Family> blocked_families = list_blocked_families(policies, links);
  const auto is_blocked = [&](const Address& address) {
    return blocked_families.contains(address.family);
  };
  // Like a firewall, a policy may block one family while the gateway forwards the other.
  if (!blocked_families.empty() && std::ranges::all_of(addresses.upstream, is_blocked) &&
      std::ranges::all_of(addresses.non_upstream, is_blocked) &&
      std::ranges::all_of(settings.router.sample_addresses, is_blocked)) {
    return "an IPsec policy with dir fwd blocks every packet for the router; delete it, or precede "
           "it with policies that allow transit packets without a dev selector";
  }
  for (const NetlinkMessage& entry : policies) {
    const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
    if (header.dir != XFRM_POLICY_IN || header.priority != kBlockPriority ||
        header.action != XFRM_POLICY_ALLOW || has_required_template(attributes) ||
        attributes.contains(XFRMA_IF_ID))
      continue;
    const Prefix destination = get_destination(header.sel);
    for (const Prefix& prefix : merge_addresses(addresses.guarded, addresses.guarded_routes)) {
      const Address& address = prefix.address;
      const unsigned length = std::min(destination.length, prefix.length);
      const Uint128 difference = address.value ^ destination.address.value;
      if (address.family == destination.address.family &&
          (length == 0 || difference >> (get_bit_count(address.family) - length) == 0)) {
        return "an IPsec policy with priority 0 allows cleartext for " + to_string(address) +
               "; give it a priority above 0";
      }
    }
  }
  return {};
}

void set_forwarding_blocked(NetlinkSocket& socket, bool is_blocked) {
  if (is_forwarding_blocked(socket) == is_blocked) return;
  const std::uint8_t action = is_blocked ? XFRM_USERPOLICY_BLOCK : XFRM_USERPOLICY_ACCEPT;
  socket.apply_change({XFRM_MSG_SETDEFAULT, xfrm_userpolicy_default{.fwd = action}},
                      "the default XFRM policy");
}

void configure_policies(NetlinkSocket& socket, const Links& links, const HostAddresses& addresses) {
  std::set<Policy> policies;
  for (const Prefix& prefix : merge_addresses(addresses.guarded, addresses.guarded_routes))
    policies.insert({prefix, 0, kBlockPriority});
  for (const Family family : list_kernel_families()) {
    policies.insert({Prefix{{family}}});
    policies.insert({Prefix{{family}}, 0, kBlockPriority, /*matches_ingress_mark=*/true});
    for (const char* device : {kInsideDevice, kUpstreamDevice}) {
      policies.insert({Prefix{{family}}, links.at(device).index});
    }
  }
  set_policies(socket, std::move(policies));
}

void remove_policies(NetlinkSocket& socket) { set_policies(socket, {}); }

}  // namespace zanmere::gateway
