#pragma once

#include "diagnosis/forwarding_counters.h"
#include "rules/forwarding_snapshot.h"

// What the parts of one worker's packet path share.

namespace zanmere {

struct ForwarderConfig {
  std::uint32_t worker_index = 0;
  std::uint32_t worker_count = 1;
  /// Limit on outer IP packets, from 1,280 to 65,535. Discovery can only lower it.
  std::size_t path_mtu = 1500;
  bool use_bundles = true;
  /// The `outside` endpoint also takes bare packets, because the router has no upstream link.
  bool accepts_bare_datagrams = true;
  /// The inside is a real network, whose hosts are told the path MTU.
  bool reports_mtu = false;
};

/// The conditions under which one batch is processed.
struct BatchContext {
  const ForwardingTable& table;
  Rules rules;
  HeaderChecker header_checker;
  Instant now;
  /// How far the wall clock is ahead of `now`, which ignores some of its steps.
  Duration clock_step;
  bool is_ready;
  /// False if a fault of the host is known to lose the packets that this router delivers.
  bool can_deliver;
};

}  // namespace zanmere
