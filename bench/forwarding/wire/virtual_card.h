#pragma once

#include <memory>
#include <string>

#include "forwarding/wire/card_ring.h"
#include "net/queue_secrets.h"
#include "packet_io/dpdk/memif/handshake.h"

namespace zanmere {

/// Returns DPDK's argument for the memory size of a device under test. It aligns that memory, so
/// that a card can move it to transparent huge pages and the host need not reserve any.
[[nodiscard]] std::string make_memory_argument(std::size_t worker_count);

/// Stands in for one port of a network card. It is a memif server, and the device under test is its
/// client. Like a card, and unlike other servers, it lets many threads write and read the buffers
/// of one queue, so that the load outruns any one core.
class VirtualCard {
 public:
  VirtualCard();

  /// Returns the DPDK device that connects to this card.
  [[nodiscard]] std::string make_device(std::size_t device_index, unsigned ring_size_exponent,
                                        bool use_zero_copy) const;

  /// Waits for the client and maps its rings. Throws `std::runtime_error` after a timeout. With
  /// `has_flow_rules`, the card offers a queue for each `QueueClass`.
  void accept_client(bool has_flow_rules);
  /// Completes the handshake. A client without copies then closes the file of its buffers, so all
  /// its cards must have accepted it before.
  void bring_link_up() const;
  /// Moves the client's buffers to huge pages, which it would have beside a real card. That can
  /// take longer than a client waits during the handshake.
  void use_huge_pages() const;
  /// Maps all pages in advance. A forked process inherits no page tables of shared memory.
  void populate_mappings() const;

  [[nodiscard]] std::size_t get_queue_count() const { return transmit_rings_.size(); }
  /// Returns the secrets of the flow rules that the client has installed, if any.
  [[nodiscard]] std::optional<QueueSecrets> get_queue_secrets() const;
  /// The client receives from these. They are ordered by class, and then by queue index.
  [[nodiscard]] std::span<const CardRing> get_receive_rings() const { return receive_rings_; }
  /// By queue index.
  [[nodiscard]] std::span<const CardRing> get_transmit_rings() const { return transmit_rings_; }

 private:
  MemifAddress address_;
  FileDescriptor listener_;
  MemifSocket connection_;
  /// The last region has the buffers.
  MemifMemory memory_;
  std::vector<CardRing> receive_rings_;
  std::vector<CardRing> transmit_rings_;
};

}  // namespace zanmere
