#pragma once

#include <functional>
#include <optional>

#include "net/address.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/socket_ports.h"
#include "rules/rule_options.h"
#include "tag/keys.h"

namespace zanmere {

/// Settings that are fixed for the life of the process.
struct DataPlaneConfig {
  PublicKey signing_key{};
  Endpoint outside;
  /// Absent on a border.
  std::optional<MemberEndpoints> member;
  std::size_t worker_count = 1;
  /// Limit on outer IP packets.
  std::size_t path_mtu = 1500;
  /// If absent, the default depends on the ports.
  std::optional<std::uint64_t> multipath_threshold_mbps;
  bool use_offload = true;
  /// For all workers together. 0 selects a size that fits the host.
  std::size_t recovery_memory_mib = 0;
  std::optional<DpdkConfig> dpdk;

  /// If not, `member` has no endpoints, and only tells a member router from a border.
  [[nodiscard]] bool uses_sockets() const noexcept { return !dpdk || dpdk->use_sockets; }
  /// Each source port costs a socket worker a kernel traversal per batch, and such a worker cannot
  /// fill a link of 10 Gbit/s by itself (journal/design/starved-hosts.md).
  [[nodiscard]] std::uint64_t get_multipath_threshold_mbps() const noexcept {
    return multipath_threshold_mbps.value_or(uses_sockets() ? 10'000 : 1000);
  }
  bool operator==(const DataPlaneConfig&) const = default;
};

/// Opens the ports of a router, or throws.
using PortFactory = std::function<std::unique_ptr<PortGroup>(const DataPlaneConfig&)>;

[[nodiscard]] inline std::unique_ptr<PortGroup> open_kernel_ports(const DataPlaneConfig& config) {
  return open_socket_ports(
      {config.outside, config.member, config.worker_count, config.use_offload});
}

}  // namespace zanmere
