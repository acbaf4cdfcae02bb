#pragma once

#include "gateway/netlink.h"

// Attaches the programs to links. Linux 6.6 and later have tcx, which needs no qdisc and loses no
// packet at the attachment. Earlier kernels take a filter in the qdisc `clsact`. Either attachment
// lasts without a process. The functions throw `std::runtime_error` if the kernel refuses.

namespace zanmere::gateway {

enum class Hook : std::uint8_t { kIngress, kEgress };

struct Program {
  int descriptor = -1;
  std::uint32_t id = 0;
};

/// Makes `program` the first at `hook`, and the only one of a gateway. Returns whether that was a
/// change.
bool attach_program(NetlinkSocket& socket, int link_index, Hook hook, const Program& program);

/// Removes the gateway's programs from both hooks, and `clsact` if nothing else uses it.
void detach_programs(NetlinkSocket& socket, int link_index);

/// Removes the qdisc `clsact` with all its filters, if the link has it.
void delete_filters(NetlinkSocket& socket, int link_index);

}  // namespace zanmere::gateway
