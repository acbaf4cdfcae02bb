#include "packet_io/dpdk/device.h"

#include "packet_io/dpdk/config.h"
#include "packet_io/dpdk/ethernet_device.h"
#include "packet_io/dpdk/memif/memif_device.h"

namespace zanmere {

std::size_t Device::count_buffers(const DeviceConfig& config) {
  const std::size_t deferred_count = config.descriptor_count;
  return deferred_count + (is_memif_device(config.specification)
                               ? count_memif_buffers(config)
                               : EthernetDevice::count_queue_buffers(config));
}

std::unique_ptr<Device> Device::open_device(const DeviceConfig& config, const BufferPool& pool) {
  if (is_memif_device(config.specification)) return open_memif_device(config, pool);
  return std::make_unique<EthernetDevice>(config, pool);
}

Device::Device(const DeviceConfig& config)
    : name_(get_device_name(config.specification)),
      queue_count_(config.queue_count),
      deferred_frames_(config.descriptor_count) {}

std::size_t Device::transmit_frames(std::size_t queue_index,
                                    std::span<rte_mbuf*> buffers) noexcept {
  const std::size_t count = offer_frames(queue_index, buffers);
  free_buffers(buffers.subspan(count));
  return count;
}

bool Device::transmit_deferred_frames() noexcept {
  // Each of the other workers can add several bursts while worker 0 processes one.
  std::array<rte_mbuf*, 16 * kBurstSize> storage;
  const std::span buffers = deferred_frames_.pop_buffers(storage);
  if (buffers.empty()) return false;
  drop_count_ += buffers.size() - transmit_frames(0, buffers);
  return true;
}

}  // namespace zanmere
