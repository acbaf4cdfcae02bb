#pragma once

#include <atomic>
#include <optional>

#include "base/time.h"
#include "net/address.h"
#include "net/queue_secrets.h"
#include "packet_io/dpdk/buffers.h"
#include "packet_io/ethernet/frame.h"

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
  /// The device leads to a member's upstream, and the host has addresses on a `host_device`.
  bool guards_host = false;
  /// If set, `queue_count` is the worker count, and flow rules should select the queues of the
  /// tagged datagrams for this endpoint.
  std::optional<Endpoint> steered_endpoint;
};

/// One started Ethernet device. Each worker uses the queues with its own index. The frames of
/// threads without a queue pass through worker 0, so that no thread needs a lock.
///
/// A buffer for transmission must have one segment and one reference, and come from the pool that
/// the device was opened with. The device can then free it without reading it.
class Device {
 public:
  static constexpr std::size_t kNoQueue = SIZE_MAX;

  /// Returns the most buffers that a device with `config` holds.
  [[nodiscard]] static std::size_t count_buffers(const DeviceConfig& config);
  /// Throws `std::runtime_error`, naming the device.
  [[nodiscard]] static std::unique_ptr<Device> open_device(const DeviceConfig& config,
                                                           const BufferPool& pool);
  virtual ~Device() = default;

  [[nodiscard]] const std::string& get_name() const noexcept { return name_; }
  [[nodiscard]] const MacAddress& get_mac_address() const noexcept { return mac_address_; }
  /// Requires that `frame` has an Ethernet header.
  [[nodiscard]] bool is_destination_of(ByteView frame) const noexcept {
    return load_mac_address(frame.data()) == mac_address_;
  }
  [[nodiscard]] bool is_udp_checksum_offloaded() const noexcept { return is_checksum_offloaded_; }
  /// Must precede the start of the workers.
  virtual void set_mac_address(const MacAddress& address) { mac_address_ = address; }

  // The caller of the following needs device access (grace_period.h).

  /// Returns the filled part of `buffers`. A queue that the device lacks is always empty.
  [[nodiscard]] std::span<rte_mbuf*> receive_frames(
      std::size_t queue_index, std::span<rte_mbuf*> buffers,
      QueueClass queue_class = QueueClass::kDefault) noexcept {
    if (!has_queue(queue_index, queue_class)) return {};
    return buffers.first(receive_burst(queue_index, queue_class, buffers));
  }
  /// Returns whether a receive queue is more than half full, or nothing if its driver cannot tell.
  [[nodiscard]] std::optional<bool> is_half_full(std::size_t queue_index,
                                                 QueueClass queue_class) const noexcept {
    return has_queue(queue_index, queue_class) ? query_half_full(queue_index, queue_class) : false;
  }
  /// Returns whether acknowledgements arrive in a queue that data cannot fill.
  [[nodiscard]] bool separates_acknowledgements() const noexcept {
    return separates_acknowledgements_.load(std::memory_order_relaxed);
  }
  /// Takes as many of the first `buffers` as fit the queue, and returns their number. A link
  /// between two routers carries `queue_class` to the other end. Other devices ignore it.
  std::size_t offer_frames(std::size_t queue_index, std::span<rte_mbuf*> buffers,
                           QueueClass queue_class = QueueClass::kDefault) noexcept {
    return queue_index < queue_count_ ? transmit_burst(queue_index, queue_class, buffers)
                                      : deferred_frames_.offer_buffers(buffers);
  }
  /// Takes all of `buffers`, frees those that the device refuses, and returns the number of the
  /// others. Any thread may call it with `kNoQueue`.
  std::size_t transmit_frames(std::size_t queue_index, std::span<rte_mbuf*> buffers) noexcept;
  /// For worker 0: transmits the frames of threads without a queue, and returns whether any waited.
  bool transmit_deferred_frames() noexcept;

  /// Asks the device to put the datagrams that match `secrets` into the queues of their class. It
  /// may run beside the following functions, and may take effect only in the next `poll_link`.
  virtual void set_queue_secrets(QueueSecrets secrets) = 0;

  // The following are for one control thread at a time.

  /// Returns whether the link is up. Virtual devices also reconnect through this call.
  [[nodiscard]] virtual bool poll_link(BootTime now) = 0;
  /// Returns whether the device has been reset, or its kernel interface has been created again.
  [[nodiscard]] virtual bool needs_restart() const { return false; }
  /// Switches the transmitter on or off, and returns whether the driver could do so.
  virtual bool set_link_enabled(bool /*is_enabled*/) { return false; }
  /// Returns the number of frames that were dropped from full queues or as faulty, unknown to the
  /// workers.
  [[nodiscard]] virtual std::uint64_t read_overflow_count() const { return drop_count_; }

 protected:
  explicit Device(const DeviceConfig& config);

  // These three are called only for queues that exist.
  [[nodiscard]] virtual std::size_t receive_burst(std::size_t queue_index, QueueClass queue_class,
                                                  std::span<rte_mbuf*> buffers) noexcept = 0;
  [[nodiscard]] virtual std::optional<bool> query_half_full(
      std::size_t queue_index, QueueClass queue_class) const noexcept = 0;
  [[nodiscard]] virtual std::size_t transmit_burst(std::size_t queue_index, QueueClass queue_class,
                                                   std::span<rte_mbuf*> buffers) noexcept = 0;

  /// Returns the index of a queue among those of all classes.
  [[nodiscard]] std::size_t locate_queue(std::size_t queue_index,
                                         QueueClass queue_class) const noexcept {
    return static_cast<std::size_t>(queue_class) * queue_count_ + queue_index;
  }

  std::string name_;
  /// The number of queues of each class.
  std::uint16_t queue_count_;
  /// The device has receive queues for the first this many values of `QueueClass`.
  std::atomic<std::uint8_t> class_count_ = 1;
  std::atomic<bool> separates_acknowledgements_ = false;
  bool is_checksum_offloaded_ = false;
  MacAddress mac_address_{};
  std::atomic<std::uint64_t> drop_count_ = 0;

 private:
  [[nodiscard]] bool has_queue(std::size_t queue_index, QueueClass queue_class) const noexcept {
    return queue_index < (queue_class == QueueClass::kStranger ? 1 : queue_count_) &&
           static_cast<std::uint8_t>(queue_class) < class_count_.load(std::memory_order_relaxed);
  }

  BufferRing deferred_frames_;
};

/// The size of a receive queue for acknowledgements. It takes those of 50 ms from 100 peers that
/// each send one per 5 ms.
constexpr std::uint16_t kAcknowledgementDescriptorCount = 1024;

}  // namespace zanmere
