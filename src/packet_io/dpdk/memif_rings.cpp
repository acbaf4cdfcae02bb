#include <rte_ethdev.h>
#include <rte_version.h>

#include <algorithm>
#include <atomic>

#include "packet_io/dpdk/buffers.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/dpdk/memif.h"

// The driver has no interface to its rings, so these types repeat the first fields of its own.
static_assert(RTE_VER_YEAR == 22 && RTE_VER_MONTH == 11, "check the layouts in this file");

/// As `rte_eth_dev_data` in DPDK's ethdev_driver.h, with the private data of a memif.
struct DeviceData {
  struct Interface {
    std::uint32_t id;
    std::uint32_t role;
    std::atomic<std::uint32_t> flags;
  };

  std::array<std::uint8_t, 96> other_fields;
  const Interface* interface;
};

/// As `rte_eth_dev` there. Starting a device copies the functions to `rte_eth_fp_ops`.
struct EthernetDevice {
  eth_rx_burst_t receive_burst;
  eth_tx_burst_t transmit_burst;
  eth_tx_prep_t prepare_burst;
  eth_rx_queue_count_t count_frames;
  eth_rx_descriptor_status_t get_receive_status;
  eth_tx_descriptor_status_t get_transmit_status;
  const DeviceData* data;
  /// For memif: by region index, null or a record that starts with the region's address.
  std::uint8_t* const* const* regions;
};
extern "C" EthernetDevice* rte_eth_dev_allocated(const char* name);

namespace zanmere {
namespace {

/// The driver's original fields, by port identifier.
std::array<EthernetDevice, RTE_MAX_ETHPORTS> drivers;

/// A ring in shared memory, as the memif protocol defines it. Its descriptors follow.
struct Ring {
  struct Descriptor {
    std::uint16_t flags;
    std::uint16_t region_index;
    std::uint32_t size;
    std::uint32_t offset;
    std::uint32_t metadata;
  };

  std::uint32_t cookie;
  std::uint16_t flags;
  std::atomic<std::uint16_t> client_slot;
  alignas(64) std::atomic<std::uint16_t> server_slot;
};

/// As `memif_queue` in DPDK's rte_eth_memif.h. The methods require `is_connected`.
struct Queue {
  static constexpr std::uint32_t kConnectedFlag = 2;

  std::array<void*, 2> other_pointers;
  std::uint32_t is_from_server;
  std::uint16_t region_index;
  std::uint16_t port_id;
  std::uint32_t ring_offset;
  /// The next slot to receive, by `is_from_server`.
  std::array<std::uint16_t, 2> begin_slots;
  std::array<std::uint64_t, 4> other_fields;
  std::uint8_t size_exponent;

  [[nodiscard]] bool is_connected() const {
    return (drivers[port_id].data->interface->flags & kConnectedFlag) != 0;
  }
  [[nodiscard]] const Ring& get_ring() const {
    return *reinterpret_cast<const Ring*>(*drivers[port_id].regions[region_index] + ring_offset);
  }
  /// Returns the slot that the producer fills next.
  [[nodiscard]] std::uint16_t get_end_slot() const {
    return is_from_server != 0 ? get_ring().server_slot : get_ring().client_slot;
  }
  [[nodiscard]] std::uint16_t count_received_frames() const {
    return get_end_slot() - begin_slots[is_from_server];
  }
  [[nodiscard]] ByteView get_buffer(std::size_t slot) const {
    const Ring::Descriptor& descriptor =
        reinterpret_cast<const Ring::Descriptor*>(&get_ring() + 1)[slot % (1U << size_exponent)];
    std::uint8_t* const* region = drivers[port_id].regions[descriptor.region_index % 256];
    return {(region == nullptr ? nullptr : *region) + descriptor.offset, descriptor.size};
  }
};

/// Reports on the middle of the ring, whose size does not follow from the descriptor count.
int get_receive_status(void* pointer, std::uint16_t /*offset*/) {
  const auto& queue = *static_cast<const Queue*>(pointer);
  return queue.is_connected() && queue.count_received_frames() > (1U << queue.size_exponent) / 2
             ? RTE_ETH_RX_DESC_DONE
             : RTE_ETH_RX_DESC_AVAIL;
}

/// The processor would discard the prefetches of a longer burst.
constexpr std::uint16_t kMaxCopyCount = 32;

std::uint16_t receive_burst(void* pointer, rte_mbuf** buffers, std::uint16_t count) {
  const auto& queue = *static_cast<const Queue*>(pointer);
  if (!queue.is_connected()) return 0;
  count = std::min({count, queue.count_received_frames(), kMaxCopyCount});
  for (std::size_t index = 0; index < count; ++index) {
    prefetch_bytes(queue.get_buffer(queue.begin_slots[queue.is_from_server] + index));
  }
  return drivers[queue.port_id].receive_burst(pointer, buffers, count);
}

std::uint16_t transmit_burst(void* pointer, rte_mbuf** buffers, std::uint16_t count) {
  const auto& queue = *static_cast<const Queue*>(pointer);
  if (!queue.is_connected()) return 0;
  count = std::min(count, kMaxCopyCount);
  for (std::size_t index = 0, slot = queue.get_end_slot(); index < count; ++index) {
    prefetch_bytes</*kIsWrite=*/true>(
        {queue.get_buffer(slot + index).data(), buffers[index]->data_len});
  }
  return drivers[queue.port_id].transmit_burst(pointer, buffers, count);
}

}  // namespace

void extend_memif_driver(const std::string& device, std::uint16_t port_id) {
  if (!device.starts_with("net_memif")) return;
  EthernetDevice& functions = *rte_eth_dev_allocated(get_device_name(device).c_str());
  drivers.at(port_id) = functions;
  functions.get_receive_status = get_receive_status;
  if (!is_copying_memif(device)) return;
  functions.receive_burst = receive_burst;
  functions.transmit_burst = transmit_burst;
}

}  // namespace zanmere
