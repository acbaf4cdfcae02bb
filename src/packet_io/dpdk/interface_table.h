#pragma once

#include <vector>

#include "net/port.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/dpdk/device.h"
#include "packet_io/ethernet/frame_parser.h"

namespace zanmere {

/// A device on one side of a link, with what the workers need to know about it.
struct Interface {
  /// Fits an atomic word.
  struct alignas(8) NextHop {
    MacAddress mac_address{};
    /// The link is up, and the address is known. A next hop that limits the rate of its answers
    /// still forwards, so such an interface is the last resort of its side.
    bool is_usable = false;
    /// The next hop also answers, or is not monitored.
    bool is_working = false;
  };

  Interface(std::size_t table_index, Exit link_side, const LinkConfig& link_config,
            const InterfaceConfig& own_config, const Endpoint& outside, Device& own_device)
      : index(table_index),
        side(link_side),
        link(link_config),
        config(own_config),
        device(own_device),
        parser(outside, link.prefixes) {}

  [[nodiscard]] bool is_usable() const noexcept {
    return next_hop.load(std::memory_order_relaxed).is_usable;
  }
  [[nodiscard]] bool is_working() const noexcept {
    return next_hop.load(std::memory_order_relaxed).is_working;
  }
  [[nodiscard]] bool is_for_host(ByteView frame) const noexcept {
    return host_device != nullptr && host_device->is_destination_of(frame);
  }
  /// Returns the origin of the bare packets that arrive here.
  [[nodiscard]] Origin get_origin() const noexcept {
    if (side == Exit::kInside) return Origin::kInside;
    return link.is_interior ? Origin::kInterior : Origin::kUpstream;
  }
  /// Returns the header of frames for the next hop.
  [[nodiscard]] EthernetHeader get_header() const noexcept {
    return {next_hop.load(std::memory_order_relaxed).mac_address, device.get_mac_address(),
            link.vlan};
  }

  std::size_t index;
  Exit side;
  const LinkConfig& link;
  const InterfaceConfig& config;
  Device& device;
  FrameParser parser;
  /// The interface on the link's other side, and the aggregate's host device. Either may be null.
  Interface* opposite = nullptr;
  Device* host_device = nullptr;
  /// This side's interfaces of all links that form one aggregated link, including this one. A frame
  /// for any of them can arrive on any other. The neighbours learn the MAC address of the first.
  std::vector<const Interface*> aggregate;
  /// Written by the `LinkMonitor`.
  std::atomic<NextHop> next_hop{NextHop{}};
};

/// Starts DPDK, and owns a router's buffers, devices and routes. Only next hops change afterwards.
class InterfaceTable {
 public:
  /// The pool has `extra_buffer_count` buffers beyond those that the devices can hold.
  InterfaceTable(DpdkConfig config, const Endpoint& outside, std::size_t worker_count,
                 std::size_t extra_buffer_count);

  [[nodiscard]] const DpdkConfig& get_config() const noexcept { return config_; }
  [[nodiscard]] const Endpoint& get_outside() const noexcept { return outside_; }
  [[nodiscard]] const BufferPool& get_pool() const noexcept { return *pool_; }
  [[nodiscard]] std::span<const std::unique_ptr<Device>> get_devices() const noexcept {
    return devices_;
  }
  [[nodiscard]] std::span<const std::unique_ptr<Interface>> get_interfaces() const noexcept {
    return interfaces_;
  }

  /// Returns the usable interface with the longest route to `destination`, or null. `entropy`
  /// selects among equal ones. Any working interface of the same side replaces one that is not.
  [[nodiscard]] Interface* find_route(const Endpoint& destination,
                                      std::size_t entropy) const noexcept;
  /// Also considers interfaces that are not usable.
  [[nodiscard]] bool has_route(const Endpoint& destination) const noexcept;

  /// Returns the first working interface on `side` that carries bare packets, or else the first
  /// usable one, or null.
  [[nodiscard]] Interface* find_exit(Exit side) const noexcept;
  /// Returns the first interface with a host device, or null.
  [[nodiscard]] const Interface* find_host_interface() const noexcept;

  /// For the control thread. See `PortGroup::set_queue_secrets`.
  void set_queue_secrets(QueueSecrets secrets) {
    for (const auto& device : devices_) device->set_queue_secrets(secrets);
    queue_secrets_ = secrets.encode_word();
  }
  /// Thread-safe. Returns nothing before the first `set_queue_secrets`.
  [[nodiscard]] std::optional<QueueSecrets> get_queue_secrets() const noexcept {
    const std::uint64_t word = queue_secrets_.load(std::memory_order_relaxed);
    return word != 0 ? std::optional(QueueSecrets::decode_word(word)) : std::nullopt;
  }

  /// These two methods are thread-safe. See `PortGroup::set_withdrawn`.
  void set_withdrawn(bool is_withdrawn) noexcept { is_withdrawn_ = is_withdrawn; }
  [[nodiscard]] bool is_withdrawn() const noexcept { return is_withdrawn_; }

 private:
  struct Route {
    Address first_address;
    Uint128 last_address;
    std::uint16_t port;
    /// The prefix length, plus 1 with a port.
    unsigned length;
    Interface* interface;

    [[nodiscard]] bool contains(const Endpoint& endpoint) const noexcept {
      return (port == 0 || port == endpoint.port) &&
             endpoint.address.family == first_address.family &&
             endpoint.address.value >= first_address.value &&
             endpoint.address.value <= last_address;
    }
  };

  [[nodiscard]] Interface* find_longest_route(const Endpoint& destination, std::size_t entropy,
                                              const auto& is_eligible) const noexcept;
  [[nodiscard]] Device& get_device(const std::string& specification) const;
  void add_link(const LinkConfig& link);
  /// Returns null if `link` lacks `side`.
  Interface* add_interface(const LinkConfig& link, Exit side);
  /// Sets `aggregate` and `host_device`. Requires that all interfaces exist.
  void join_aggregate(Interface& interface) const;

  DpdkConfig config_;
  Endpoint outside_;
  std::optional<BufferPool> pool_;
  std::vector<std::unique_ptr<Device>> devices_;
  std::vector<std::unique_ptr<Interface>> interfaces_;
  /// Longest first.
  std::vector<Route> routes_;
  std::atomic<std::uint64_t> queue_secrets_ = 0;
  std::atomic<bool> is_withdrawn_ = false;
};

}  // namespace zanmere
