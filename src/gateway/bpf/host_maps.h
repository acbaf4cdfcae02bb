#pragma once

#include <linux/types.h>

// The maps in which the watcher describes the host to the BPF programs.

namespace zanmere::bpf {

/// The packet mark bits with which a link's program admits a packet to the host's stack. The first
/// nftables chain drops a packet without them, and clears them.
constexpr __u32 kMarkMask = 0x3000'0000;
constexpr __u32 kCheckedMark = 0x1000'0000;
/// The packet had a tag, so the chain clamps its MSS.
constexpr __u32 kTaggedMark = 0x2000'0000;
/// The chain looks up a route. On an unlisted link, the destination must be the host's. On a
/// customer link, the route to the source must use the link. On any other, the chain leaves
/// `kCheckedMark` if that route leads to the inside.
constexpr __u32 kRouteLookupMark = 0x3000'0000;

/// In network byte order. An IPv4 address is the last word, and `kIpv4Marker` is the first.
struct AddressKey {
  __u32 words[4];
};
/// It begins only multicast addresses, so no IPv6 address of a host equals the key of an IPv4 one.
constexpr __u32 kIpv4Marker = 0xffff'ffff;

/// An ifb device is `kIntermediate`: it returns each packet to the hook that has already judged it.
enum class LinkRole : __u8 {
  kUnlisted,
  kIntermediate,
  kUpstream,
  kInterior,
  kInside,
  kCustomer,
  kSibling
};

[[nodiscard]] constexpr bool is_upstream_role(LinkRole role) {
  return role == LinkRole::kUpstream || role == LinkRole::kInterior;
}
[[nodiscard]] constexpr bool is_inside_role(LinkRole role) { return role >= LinkRole::kInside; }

/// By link index.
struct LinkEntry {
  /// The link that receives the IP packets: this one, or the bridge of a port.
  __u32 index;
  LinkRole role;
  bool is_ethernet;
  bool is_bridge;
  bool is_port;
  /// That of the link with `index`.
  __u8 mac_address[6];
  __u8 padding[2];
};

/// The value for an address of the host.
enum AddressFlag : __u32 {
  kOnUpstreamLink = 1,
  kOnInsideLink = 2,
  /// Its only links are unlisted, and none of them is a loopback or dummy link.
  kOnUnlistedLink = 4,
  /// The last router has reported that it is a protected address of the member.
  kReportedOwn = 8,
  /// Every entry has this bit.
  kLocal = 16,
};

/// The address is zero for a port of the router's peers, and for a wildcard endpoint.
struct EndpointKey {
  AddressKey address;
  __u16 port;
  __u16 protocol;
};
enum EndpointFlag : __u32 { kOwnRouter = 1, kAnnouncedNode = 2, kPeerPort = 4 };

struct HostSettings {
  /// By IP version, IPv6 last: the upstream link on which packets that had a tag enter the host.
  LinkEntry delivery_links[2];
  /// Where the watcher's outbound probes enter.
  LinkEntry probe_link;
  /// By IP version: an inside address for the host's ICMP errors to members, or zero.
  AddressKey error_sources[2];
  __u32 inside_device_index;
  __u32 upstream_device_index;
  /// A device's program gives the router's output this mark, with other bits in `kMarkMask`. It is
  /// random, so that no mark of another program or of an outer packet skips the validation.
  __u32 router_mark;
  __u32 router_user_id;
};

/// A UDP datagram or TCP SYN that the host's firewall has forwarded.
struct PassedFlow {
  AddressKey source;
  AddressKey destination;
  __u16 destination_port;
  __u8 protocol;
  bool is_inbound;
  /// The programs write the other fields only while this is false. The watcher clears it.
  bool is_valid;
  __u8 padding[3];
};

/// The watcher maps this into its memory, so that it needs no system call and no lock.
struct HostState {
  HostSettings settings;
  /// The programs drop the host's routing sessions while either is set.
  bool is_withdrawn;
  bool has_router_failed;
  /// The programs set this for a forwarded packet, and the watcher clears it.
  bool has_forwarded;
  /// The packets in transit that have entered the stack while `has_forwarded` was false.
  __u64 entered_count;
  /// By IP version.
  PassedFlow passed_flows[2];
};

/// The source port of the watcher's probes of the firewall, and their UDP payload or TCP sequence
/// number.
constexpr __u16 kProbePort = 7301;
constexpr __u32 kProbePayload = 0x7a6d'7062;

}  // namespace zanmere::bpf
