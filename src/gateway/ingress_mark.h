#pragma once

#include "gateway/constants.h"
#include "gateway/links.h"

namespace zanmere::gateway {

/// The whole mark of a packet from a device that nftables has not seen. The host does not receive
/// such a packet, because one that it decapsulated would inherit `kAdmitMark`.
constexpr std::uint32_t kIngressMark = kAdmitMark | 0x7301;

/// Gives packets from the devices `kIngressMark` with a tc filter, so that they pass the default
/// XFRM policy while the nftables tables are absent. Those tables set `kAdmitMark` by themselves,
/// so a kernel that refuses the filter causes no fault.
class IngressMark {
 public:
  /// Adds the filters that are absent. Requires both devices in `links`.
  void configure_filters(NetlinkSocket& socket, const Links& links);

 private:
  /// The indices of the devices whose filter the kernel has refused. It is not requested again,
  /// because each request can start `modprobe`.
  std::set<int> refused_indices_;
};

}  // namespace zanmere::gateway
