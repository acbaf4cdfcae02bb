#pragma once

#include "forwarding/role_testbed.h"
#include "forwarding/wire/virtual_card.h"

namespace zanmere {

/// The ports of the device under test. A border leaves `inside` unconnected.
struct CardPair {
  VirtualCard inside;
  VirtualCard outside;
};

/// Makes the generator and the sink of `scenario` exchange Ethernet frames with `device` through
/// `cards`, in place of sockets.
void connect_cards(LoadScenario& scenario, const std::shared_ptr<const CardPair>& cards,
                   const std::shared_ptr<const RoleTopology>& topology, DeviceKind device);

}  // namespace zanmere
