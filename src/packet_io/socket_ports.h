#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "net/port.h"
#include "packet_io/tun/tun_queue.h"

namespace zanmere {

/// Where bare packets go. The router also receives from a device.
using BareTarget = std::variant<Endpoint, TunDevice>;

/// How a member router exchanges bare packets.
struct MemberEndpoints {
  /// May be absent if `deliver` is a device, which then is the only inside port.
  std::optional<Endpoint> inside;
  BareTarget deliver;
  BareTarget upstream;

  bool operator==(const MemberEndpoints&) const = default;
};

struct SocketPortConfig {
  Endpoint outside;
  /// Absent on a border.
  std::optional<MemberEndpoints> member;
  std::size_t worker_count = 1;
  bool use_offload = true;
};

/// Returns ports on the kernel's UDP sockets and TUN devices, or throws `std::system_error`. They
/// sleep while there is no input, and never wait for a batch to fill.
[[nodiscard]] std::unique_ptr<PortGroup> open_socket_ports(const SocketPortConfig& config);

}  // namespace zanmere
