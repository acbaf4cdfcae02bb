#include "forwarding/wire/virtual_card.h"

#include <fmt/core.h>
#include <poll.h>
#include <rte_memzone.h>
#include <sys/mman.h>

#include "platform/huge_pages.h"
#include "platform/random.h"

namespace zanmere {

// DPDK maps its memory directly after two arrays, and the length of one follows from the size.
std::string make_memory_argument(std::size_t worker_count) {
  constexpr std::size_t kPageSize = 4096;
  const auto measure_array = [](std::size_t count, std::size_t item_size) {
    return RTE_ALIGN_CEIL(count * item_size + count / 8 + sizeof(std::uint64_t), kPageSize);
  };
  for (std::size_t mebibytes = std::min<std::size_t>(512 + 384 * worker_count, 4000);;
       ++mebibytes) {
    const std::size_t offset = measure_array(RTE_MAX_MEMZONE, sizeof(rte_memzone)) +
                               measure_array((mebibytes << 20) / kPageSize, sizeof(rte_memseg));
    if (offset % kHugePageSize == 0) return fmt::format("-m{}", mebibytes);
  }
}

VirtualCard::VirtualCard()
    : address_{fmt::format("zanmere-bench-{:x}", generate_random<std::uint64_t>())},
      listener_(MemifSocket::open_listener(address_)) {}

std::string VirtualCard::make_device(std::size_t device_index, unsigned ring_size_exponent,
                                     bool use_zero_copy) const {
  return fmt::format("net_memif{},role=client,socket={},rsize={},zero-copy={}", device_index,
                     address_.path, ring_size_exponent, use_zero_copy ? "yes" : "no");
}

void VirtualCard::accept_client(bool has_flow_rules) {
  constexpr int kTimeoutMs = 30'000;
  // A client that takes seconds to start has given up its first connection.
  while (!connection_.is_open()) {
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    if (poll(&request, 1, kTimeoutMs) <= 0)
      throw std::runtime_error("the device under test did not connect");
    connection_ = MemifSocket::accept_client(listener_);
  }
  memory_ = run_server_handshake(connection_, has_flow_rules ? kQueueClassCount : 1);
  for (const MemifRing& ring : memory_.server_rings)
    receive_rings_.emplace_back(ring, memory_.regions);
  for (std::size_t index = 0; index < memory_.client_rings.size() / memory_.class_count; ++index)
    transmit_rings_.emplace_back(memory_.client_rings[index], memory_.regions);
}

std::optional<QueueSecrets> VirtualCard::get_queue_secrets() const {
  const std::uint64_t word = memory_.server_rings.front().header->queue_secrets;
  return word != 0 ? std::optional(QueueSecrets::decode_word(word)) : std::nullopt;
}

void VirtualCard::use_huge_pages() const {
  request_huge_pages(memory_.regions.back().data(), memory_.regions.back().size());
}

void VirtualCard::populate_mappings() const {
  for (const std::span region : memory_.regions) {
    check_system_call(madvise(region.data(), region.size(), MADV_POPULATE_READ), "madvise");
  }
}

void VirtualCard::bring_link_up() const { connection_.send_message(memif_message::Connected()); }

}  // namespace zanmere
