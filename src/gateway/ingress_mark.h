#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Gives packets from the devices `kAdmitMark` with a tc filter, so that they pass the default XFRM
/// policy while the nftables tables are absent. Those tables set the mark by themselves, so a
/// kernel that refuses the filter causes no fault.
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
