#pragma once

#include <net/if.h>
#include <rte_ethdev.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/time.h"
#include "packet_io/dpdk/buffers.h"
#include "packet_io/ethernet/frame.h"
#include "platform/file_descriptor.h"

namespace zanmere {

struct DeviceConfig {
  /// As `InterfaceConfig::device`.
  std::string specification;
  /// The device gets fewer queues or descriptors if it supports no more.
  std::uint16_t queue_count = 1;
  std::uint16_t descriptor_count = 1024;
  std::uint16_t mtu = ETH_DATA_LEN;
  bool is_promiscuous = false;
  bool should_offload_udp_checksum = false;
};

/// One started Ethernet device. Each worker uses the queues with its own index. The frames of
/// threads without a queue pass through worker 0, so that no thread needs a lock.
class Device {
 public:
  static constexpr std::size_t kNoQueue = SIZE_MAX;

  /// Returns the most buffers that a device with `config` holds.
  [[nodiscard]] static std::size_t count_buffers(const DeviceConfig& config);

  /// Throws `std::runtime_error`, naming the device.
  Device(const DeviceConfig& config, const BufferPool& pool);
  ~Device();

  [[nodiscard]] const std::string& get_name() const noexcept { return name_; }
  [[nodiscard]] std::uint16_t get_port_id() const noexcept { return port_id_; }
  [[nodiscard]] std::size_t get_queue_count() const noexcept { return queue_count_; }
  [[nodiscard]] const MacAddress& get_mac_address() const noexcept { return mac_address_; }
  /// Requires that `frame` has an Ethernet header.
  [[nodiscard]] bool is_destination_of(ByteView frame) const noexcept {
    return load_mac_address(frame.data()) == mac_address_;
  }
  [[nodiscard]] bool is_udp_checksum_offloaded() const noexcept { return is_checksum_offloaded_; }
  /// Must precede the start of the workers.
  void set_mac_address(const MacAddress& address);

  /// Returns the filled part of `buffers`. The caller needs device access (grace_period.h).
  [[nodiscard]] std::span<rte_mbuf*> receive_frames(std::size_t queue_index,
                                                    std::span<rte_mbuf*> buffers) noexcept;
  /// Returns whether a receive queue is more than half full, or nothing if its driver cannot tell.
  [[nodiscard]] std::optional<bool> is_half_full(std::size_t queue_index) const noexcept;
  /// Takes as many of the first `buffers` as fit the queue, and returns their number.
  std::size_t offer_frames(std::size_t queue_index, std::span<rte_mbuf*> buffers) noexcept;
  /// Takes all of `buffers`, frees those that the device refuses, and returns the number of the
  /// others. Any thread may call it with `kNoQueue`.
  std::size_t transmit_frames(std::size_t queue_index, std::span<rte_mbuf*> buffers) noexcept;
  /// For worker 0: transmits the frames of threads without a queue, and returns whether any waited.
  bool transmit_deferred_frames() noexcept;

  // The following are for one control thread at a time.

  /// Returns whether the link is up. Virtual devices also reconnect through this call.
  [[nodiscard]] bool poll_link(BootTime now);
  /// Returns whether the device has been reset, or its kernel interface has been created again.
  [[nodiscard]] bool needs_restart() const;
  /// Switches the transmitter on or off, and returns whether the driver could do so.
  bool set_link_enabled(bool is_enabled);
  /// Returns the number of frames that were dropped from full queues or as faulty, unknown to the
  /// workers.
  [[nodiscard]] std::uint64_t read_overflow_count() const;

 private:
  void configure_queues(const DeviceConfig& config, const BufferPool& pool);
  void check_call(int result, std::string_view action) const;
  [[nodiscard]] bool has_kernel_flag(unsigned interface_index, unsigned flag) const;

  std::string name_;
  bool is_card_;
  std::uint16_t port_id_ = 0;
  std::uint16_t queue_count_ = 0;
  std::uint16_t receive_descriptor_count_ = 0;
  MacAddress mac_address_{};
  bool is_checksum_offloaded_ = false;
  /// DPDK allows no burst on a device that is stopped.
  std::atomic<bool> is_started_ = false;
  BufferRing deferred_frames_;
  std::atomic<std::uint64_t> drop_count_ = 0;
  std::atomic<bool> is_reset_ = false;

  bool was_link_up_ = false;
  bool is_memif_client_;
  BootTime reconnect_time_;
  /// The kernel's interface behind a virtual device, such as `net_af_xdp`, or 0.
  unsigned kernel_index_ = 0;
  std::array<char, IF_NAMESIZE> kernel_name_{};
  FileDescriptor ioctl_socket_;
  /// Each only receives, from one queue of the same interface that this device does not bind.
  std::vector<std::unique_ptr<Device>> extra_queues_;
};

}  // namespace zanmere
