#pragma once

#include <net/if.h>
#include <rte_ethdev.h>

#include <mutex>
#include <vector>

#include "packet_io/dpdk/device.h"
#include "packet_io/dpdk/flow_rules.h"
#include "platform/file_descriptor.h"

namespace zanmere {

/// A card or a virtual device with one of DPDK's drivers.
class EthernetDevice final : public Device {
 public:
  /// Returns the most buffers that the driver's queues hold.
  [[nodiscard]] static std::size_t count_queue_buffers(const DeviceConfig& config);

  EthernetDevice(const DeviceConfig& config, const BufferPool& pool);
  ~EthernetDevice() override;

  void set_mac_address(const MacAddress& address) override;
  [[nodiscard]] bool poll_link(BootTime now) override;
  void set_queue_secrets(QueueSecrets secrets) override;
  [[nodiscard]] bool needs_restart() const override;
  bool set_link_enabled(bool is_enabled) override;
  [[nodiscard]] std::uint64_t read_overflow_count() const override;

 private:
  std::size_t receive_burst(std::size_t queue_index, QueueClass queue_class,
                            std::span<rte_mbuf*> buffers) noexcept override;
  [[nodiscard]] std::optional<bool> query_half_full(std::size_t queue_index,
                                                    QueueClass queue_class) const noexcept override;
  std::size_t transmit_burst(std::size_t queue_index, QueueClass queue_class,
                             std::span<rte_mbuf*> buffers) noexcept override;

  /// Configures `class_count_` receive queues for each worker, and starts the device.
  void start_queues(const DeviceConfig& config, const BufferPool& pool);
  /// Restarts the device with all queue classes if it can match queue secrets.
  void add_class_queues(const DeviceConfig& config, const BufferPool& pool);
  /// Makes receive-side scaling use only the default queues. Returns whether the driver could.
  [[nodiscard]] bool restrict_scaling() const;
  [[nodiscard]] rte_eth_dev_info read_information() const;
  void check_call(int result, std::string_view action) const;
  [[nodiscard]] bool has_kernel_flag(unsigned interface_index, unsigned flag) const;

  /// DPDK's control functions must not run on one port at the same time.
  mutable std::mutex control_mutex_;
  bool is_card_;
  std::uint16_t port_id_ = 0;
  /// By `QueueClass`.
  std::array<std::uint16_t, kQueueClassCount> receive_descriptor_counts_{};
  std::atomic<bool> is_reset_ = false;
  std::optional<FlowRules> flow_rules_;
  /// The kernel's interface behind a virtual device, such as `net_af_xdp`, or 0.
  unsigned kernel_index_ = 0;
  std::array<char, IF_NAMESIZE> kernel_name_{};
  FileDescriptor ioctl_socket_;
  /// Each only receives, from one queue of the same interface that this device does not bind.
  std::vector<std::unique_ptr<EthernetDevice>> extra_queues_;
};

}  // namespace zanmere
