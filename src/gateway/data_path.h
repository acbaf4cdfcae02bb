#pragma once

#include "gateway/bpf/host_maps.h"
#include "gateway/links.h"

// Describes the host to the BPF programs, and attaches them to its links.

namespace zanmere::gateway {

[[nodiscard]] bpf::AddressKey to_address_key(const Address& address);
[[nodiscard]] Address from_address_key(const bpf::AddressKey& key);

/// By `Family`: the index of the link on which the packets that had a tag enter the host.
using DeliveryLinks = std::array<int, 2>;

/// Selects an upstream link that is up, if possible that of the default route, and otherwise the
/// inside device. Requires both devices in `links`.
[[nodiscard]] DeliveryLinks select_delivery_links(NetlinkSocket& socket, const Settings& settings,
                                                  const Links& links);

/// Writes the maps that describe the host. Requires both devices in `links`.
void configure_maps(NetlinkSocket& socket, const Programs& programs, const Settings& settings,
                    const Links& links, const LinkAddresses& addresses,
                    const DeliveryLinks& delivery_links);

/// Gives every link the programs of its role. Returns why a listed link has refused them, or an
/// empty string. Throws `std::system_error` if a device has. `report_change(is_listed)` follows
/// each attachment.
[[nodiscard]] std::string attach_programs(NetlinkSocket& socket, const Programs& programs,
                                          const Settings& settings, const Links& links,
                                          const std::function<void(bool)>& report_change);

}  // namespace zanmere::gateway
