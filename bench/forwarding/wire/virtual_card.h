#pragma once

#include <memory>
#include <string>

#include "forwarding/wire/memif_ring.h"
#include "platform/file_descriptor.h"

namespace zanmere {

/// Returns DPDK's argument for the memory size of a device under test. It aligns that memory, so
/// that a card can move it to transparent huge pages and the host need not reserve any.
[[nodiscard]] std::string make_memory_argument(std::size_t worker_count);

/// Stands in for one port of a network card. It is a memif server, and the device under test is its
/// client, with DPDK's driver. Like a card, and unlike DPDK's server, it lets many threads write
/// and read the buffers of one queue, so that the load outruns any one core.
class VirtualCard {
 public:
  VirtualCard();

  /// Returns the DPDK device that connects to this card.
  [[nodiscard]] std::string make_device(std::size_t device_index, unsigned ring_size_exponent,
                                        bool use_zero_copy) const;

  /// Waits for the client and maps its rings. Throws `std::runtime_error` after a timeout.
  void accept_client();
  /// Completes the handshake. A client without copies then closes the file of its buffers, so all
  /// its cards must have accepted it before.
  void bring_link_up() const;
  /// Moves the client's buffers to huge pages, which it would have beside a real card. That can
  /// take longer than a client waits during the handshake.
  void use_huge_pages() const;
  /// Maps all pages in advance. A forked process inherits no page tables of shared memory.
  void populate_mappings() const;

  /// By queue index. The client receives from the first and transmits to the second.
  [[nodiscard]] std::span<const MemifRing> get_receive_rings() const { return rings_[0]; }
  [[nodiscard]] std::span<const MemifRing> get_transmit_rings() const { return rings_[1]; }

 private:
  std::string socket_name_;
  FileDescriptor listener_;
  FileDescriptor connection_;
  std::vector<std::shared_ptr<void>> mappings_;
  /// The last one has the buffers.
  std::vector<std::span<std::uint8_t>> regions_;
  std::array<std::vector<MemifRing>, 2> rings_;
};

}  // namespace zanmere
