#include "lab/dpdk_links.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "lab/topology.h"

namespace zanmere {
namespace {

constexpr std::string_view kInsideSocket = "inside.sock";
constexpr std::string_view kPeerSocket = "peers.sock";
/// A point-to-point link needs no address resolution, and no router checks this address.
constexpr MacAddress kNextHop{2, 0, 0, 0, 0, 1};
/// The binary logarithm of the slots of each ring between routers, which take 2 KiB each.
/// It falls with the number of a router's links.
constexpr int kMaxRingSizeExponent = 14;
constexpr int kMinRingSizeExponent = 11;

/// The driver needs an absolute path of at most 107 bytes, and a router runs in its node's
/// directory.
std::string make_memif_device(std::size_t index, std::string_view socket,
                              std::string_view options) {
  return fmt::format("net_memif{},socket-abstract=no,socket=/proc/self/cwd/{},{}", index, socket,
                     options);
}

bool is_in_alliance(const LabNode& node, const std::string& alliance) {
  return node.alliance == alliance ||
         (node.kind == NodeKind::kBorder && get_parent_alliance(node.alliance) == alliance);
}

bool is_linked(const LabNode& router, const LabNode& other) {
  return other.kind != NodeKind::kReplica && other.name != router.name &&
         other.first_endpoint.address == router.first_endpoint.address &&
         (is_in_alliance(other, router.alliance) ||
          (router.kind == NodeKind::kBorder &&
           is_in_alliance(other, get_parent_alliance(router.alliance))));
}

}  // namespace

Path get_inside_memif(const Lab& lab, const LabNode& member) {
  return lab.get_node_directory(member) / kInsideSocket;
}

DpdkConfig plan_dpdk_links(const LabNode& router, std::span<const LabNode> nodes) {
  // A memif device has rings of its own, and holds no descriptors.
  DpdkConfig config{.descriptor_count = 256,
                    .backlog_size = 32'768,
                    .use_huge_pages = false,
                    .use_sockets = true};
  if (router.kind == NodeKind::kMember) {
    config.links.push_back(
        {.inside = {{make_memif_device(0, kInsideSocket, "role=server,id=0"), kNextHop}},
         .max_queue_count = 1});
  }
  const std::size_t link_count =
      std::ranges::count_if(nodes, [&](const LabNode& node) { return is_linked(router, node); });
  for (const LabNode& peer : nodes) {
    if (!is_linked(router, peer)) continue;
    // The router with the lower port is the server, and the client's port identifies the link.
    const bool is_server = router.first_endpoint < peer.first_endpoint;
    const std::string device = make_memif_device(
        config.links.size(), fmt::format("../{}/{}", (is_server ? router : peer).name, kPeerSocket),
        fmt::format(
            "role={},id={},rsize={}", is_server ? "server" : "client",
            (is_server ? peer : router).first_endpoint.port,
            std::max(kMaxRingSizeExponent - static_cast<int>(std::bit_width(link_count / 3)),
                     kMinRingSizeExponent)));
    const auto [address, port] = peer.get_endpoint(NodePort::kOutside);
    const PeerRoute route{make_prefix(address, get_bit_count(address.family)), port};
    config.links.push_back({.outside = {{device, kNextHop, {route}}}});
  }
  if (config.links.size() > kMaxDpdkDeviceCount) {
    throw InputError(
        "router {} would need {} DPDK devices, and the limit is {}; use smaller alliances",
        router.name, config.links.size(), kMaxDpdkDeviceCount);
  }
  return config;
}

}  // namespace zanmere
