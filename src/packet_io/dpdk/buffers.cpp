#include "packet_io/dpdk/buffers.h"

#include <rte_ethdev.h>

#include <atomic>

#include "packet_io/dpdk/environment.h"

namespace zanmere {
namespace {

/// DPDK requires a unique name for each pool and ring.
std::string generate_name() {
  static std::atomic<unsigned> object_count = 0;
  return "zanmere" + std::to_string(object_count++);
}

std::size_t compute_storage_size(std::size_t mtu, bool uses_af_xdp) {
  // The kernel puts this much in front of each frame, in addition to DPDK's headroom.
  constexpr std::size_t kXdpHeadroom = 256;
  const std::size_t frame_size = mtu + kMaxEthernetHeaderSize + ETH_FCS_LEN;
  const std::size_t xdp_size = uses_af_xdp ? RTE_ALIGN_CEIL(kXdpHeadroom + frame_size, 128) : 0;
  // Several devices round the size of receive buffers down to whole kibibytes.
  return RTE_PKTMBUF_HEADROOM + std::max<std::size_t>(RTE_ALIGN_CEIL(frame_size, 1024), xdp_size);
}

/// Virtual devices are created after the pool.
bool has_cards() { return rte_eth_dev_count_avail() > 0; }

}  // namespace

void free_buffers(std::span<rte_mbuf* const> buffers) noexcept {
  std::array<void*, kBurstSize> objects;
  while (!buffers.empty()) {
    const std::span part = buffers.first(std::min(buffers.size(), objects.size()));
    buffers = buffers.subspan(part.size());
    rte_mempool* pool = nullptr;
    std::size_t count = 0;
    for (rte_mbuf* buffer : part) {
      if (buffer == nullptr) continue;
      if (pool == nullptr) pool = buffer->pool;
      if (buffer->nb_segs == 1 && RTE_MBUF_DIRECT(buffer) && buffer->pool == pool) [[likely]] {
        objects[count++] = buffer;
      } else {
        rte_pktmbuf_free(buffer);
      }
    }
    if (count != 0) rte_mempool_put_bulk(pool, objects.data(), count);
  }
}

std::size_t BufferPool::estimate_memory_size(std::size_t buffer_count, std::size_t mtu,
                                             bool uses_af_xdp) {
  // Without huge pages no buffer that is smaller than a page crosses a page boundary.
  constexpr std::size_t kPageSize = 4096;
  constexpr std::size_t kMetadataSize = 512;
  return buffer_count *
         RTE_ALIGN_CEIL(compute_storage_size(mtu, uses_af_xdp) + kMetadataSize, kPageSize);
}

BufferPool::BufferPool(std::size_t buffer_count, std::size_t mtu, bool uses_af_xdp)
    : max_frame_size_(compute_storage_size(mtu, uses_af_xdp) - RTE_PKTMBUF_HEADROOM),
      pool_(rte_mempool_create_empty(
                generate_name().c_str(), buffer_count,
                sizeof(rte_mbuf) + compute_storage_size(mtu, uses_af_xdp),
                RTE_MEMPOOL_CACHE_MAX_SIZE, sizeof(rte_pktmbuf_pool_private),
                has_cards() ? rte_eth_dev_socket_id(0) : SOCKET_ID_ANY,
                // Otherwise each small page holds one buffer, and all share a few cache sets.
                has_cards() ? 0 : RTE_MEMPOOL_F_NO_IOVA_CONTIG),
            rte_mempool_free) {
  const std::string context = "cannot allocate " + std::to_string(buffer_count) + " packet buffers";
  check_dpdk_object(pool_.get(), context);
  // On the default ring, a worker would spin while the link monitor's thread is preempted.
  check_dpdk_call(rte_mempool_set_ops_byname(pool_.get(), "ring_mt_rts", nullptr), context);
  rte_pktmbuf_pool_init(pool_.get(), nullptr);
  check_dpdk_call(rte_mempool_populate_default(pool_.get()), context);
  rte_mempool_obj_iter(pool_.get(), rte_pktmbuf_init, nullptr);
}

rte_mbuf* BufferPool::copy_frame(ByteView frame) const noexcept {
  rte_mbuf* buffer = allocate_frame(frame.size());
  if (buffer != nullptr) std::memcpy(get_frame(*buffer).data(), frame.data(), frame.size());
  return buffer;
}

BufferRing::BufferRing(std::size_t capacity)
    // With relaxed tail synchronization a preempted producer does not block the other producers.
    : ring_(rte_ring_create(generate_name().c_str(), capacity, SOCKET_ID_ANY,
                            RING_F_MP_RTS_ENQ | RING_F_SC_DEQ | RING_F_EXACT_SZ),
            rte_ring_free) {
  check_dpdk_object(ring_.get(), "rte_ring_create");
  rte_ring_set_prod_htd_max(ring_.get(), capacity);
}

std::size_t BufferRing::push_buffers(std::span<rte_mbuf*> buffers) noexcept {
  const std::size_t count = offer_buffers(buffers);
  free_buffers(buffers.subspan(count));
  return count;
}

}  // namespace zanmere
