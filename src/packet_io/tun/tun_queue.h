#pragma once

#include <fstream>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet_io/tun/offload.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// A persistent multi-queue TUN device. The administrator creates it, so that its routes stay in
/// place, and drop all traffic, while no router runs.
struct TunDevice {
  std::string name;
  /// A name from `ip netns`, or empty for the process's own network namespace.
  std::string network_namespace;

  bool operator==(const TunDevice&) const = default;
};

/// Returns the file through which iproute2 names a network namespace.
[[nodiscard]] Path get_namespace_file(const std::string& name);

/// The kernel's counters of a TUN device.
class TunStatistics {
 public:
  explicit TunStatistics(const TunDevice& device);

  /// Returns how many packets have found their queue full, or no queue open, since the device
  /// was created. An offloaded packet counts once.
  [[nodiscard]] std::uint64_t read_drop_count() const;

 private:
  std::string device_name_;
  /// /proc/net/dev of the device's namespace. Unlike netlink, it is readable in the sandbox.
  mutable std::ifstream table_;
};

/// One queue of a TUN device, for one thread. It exchanges up to 64 KiB of a TCP stream per system
/// call, but its caller sees only ordinary IP packets. No method blocks or allocates while the
/// device exists.
class TunQueue {
 public:
  /// Throws `std::system_error`, also if the device does not exist, unless it is a gateway's.
  TunQueue(const TunDevice& device, bool use_offload);

  /// Once `receive_packets` has returned nothing, `poll` on this descriptor waits for more.
  [[nodiscard]] int get_descriptor() const noexcept { return descriptor_.get(); }

  /// Returns a batch of packets, valid until the next call. If the device has been deleted, it
  /// opens the next one of that name, under the same descriptor number.
  [[nodiscard]] std::span<const ByteView> receive_packets();
  /// Returns whether a limit has ended the last batch, so that more packets may be waiting.
  [[nodiscard]] bool is_batch_full() const noexcept;

  /// Sends `packets` in order until `deadline`, and returns how many of them the kernel accepted.
  std::size_t send_packets(std::span<const ByteView> packets,
                           BootTime deadline = BootTime::max()) noexcept;

 private:
  [[nodiscard]] FileDescriptor open_queue() const;
  void reopen_queue();
  /// Returns whether `segmenter_` has got another packet.
  bool read_offloaded_packet();
  bool write_copy(ByteView packet) noexcept;
  /// Writes the leading `packets` that `coalesced` describes as one frame.
  bool write_parts(CoalescedPacket& coalesced, std::span<const ByteView> packets) noexcept;

  TunDevice device_;
  bool use_offload_;
  TransitionLog open_log_;
  /// Unless `is_open_`, it is a timer that becomes readable when the next attempt is due.
  FileDescriptor descriptor_;
  bool is_open_ = true;
  /// The buffers are not initialized, so they take no memory until they are used.
  std::unique_ptr<std::uint8_t[]> offloaded_packet_;
  std::unique_ptr<std::uint8_t[]> batch_buffer_;
  PacketSegmenter segmenter_;
  std::vector<ByteView> batch_;
  std::size_t used_size_ = 0;
};

}  // namespace zanmere
