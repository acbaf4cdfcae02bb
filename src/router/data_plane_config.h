#pragma once

#include <optional>
#include <variant>

#include "forward/rule_options.h"
#include "net/address.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/tun/tun_queue.h"
#include "tag/keys.h"

namespace zanmere {

/// Where bare packets go. The router also receives from a device.
using BareTarget = std::variant<Endpoint, TunDevice>;

/// How a member router exchanges bare packets.
struct MemberEndpoints {
  /// May be absent if `deliver` is a device, which then is the only inside port.
  std::optional<Endpoint> inside;
  BareTarget deliver;
  /// A device is a second outside port.
  BareTarget upstream;

  bool operator==(const MemberEndpoints&) const = default;
};

/// Settings that are fixed for the life of the process.
struct DataPlaneConfig {
  PublicKey signing_key{};
  Endpoint outside;
  /// Absent on a border.
  std::optional<MemberEndpoints> member;
  std::size_t worker_count = 1;
  /// Limit on the outer IP packet that padding and bundling may produce.
  std::size_t path_mtu = 1500;
  bool use_offload = true;
  std::optional<DpdkConfig> dpdk;

  /// If not, `member` has no endpoints, and only tells a member router from a border.
  [[nodiscard]] bool uses_sockets() const noexcept { return !dpdk || dpdk->use_sockets; }
  [[nodiscard]] std::size_t get_bundle_mtu() const noexcept { return use_offload ? path_mtu : 0; }
  bool operator==(const DataPlaneConfig&) const = default;
};

/// Settings that a reload can change.
struct DataPlaneOptions {
  RuleOptions rules;
};

}  // namespace zanmere
