#include "packet_io/dpdk/device.h"

#include <fmt/core.h>
#include <net/if.h>
#include <rte_dev.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "packet_io/dpdk/af_xdp.h"
#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/memif.h"

namespace zanmere {
namespace {

/// The size of each receive request to a card. Vector drivers return nothing for much smaller ones.
/// Those of i40e, iavf and ice refill a fixed number of descriptors per call, which is at least
/// this. Under overload, larger requests overtake the refill and return buffers a second time.
constexpr std::size_t kDriverBurstSize = 32;
/// After these events a device passes no frame until it has been initialized again.
constexpr std::array kResetEvents{RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_RECOVERY_FAILED};
constexpr Duration kMemifHandshakeTimeout = std::chrono::seconds(5);

/// Runs on a thread of DPDK. `is_reset` points to an `std::atomic<bool>`.
int record_reset(std::uint16_t /*port_id*/, rte_eth_event_type /*event*/, void* is_reset,
                 void* /*result*/) {
  *static_cast<std::atomic<bool>*>(is_reset) = true;
  return 0;
}

std::uint16_t get_max_queue_count(const DeviceConfig& config) {
  // That driver writes the statistics of each queue without checking the size of the arrays.
  if (!is_af_xdp_device(config.specification)) return config.queue_count;
  return std::min<std::uint16_t>(config.queue_count, RTE_ETHDEV_QUEUE_STAT_CNTRS);
}

std::vector<std::string> list_specifications(const DeviceConfig& config) {
  return bind_all_queues(config.specification, get_max_queue_count(config));
}

}  // namespace

std::size_t Device::count_buffers(const DeviceConfig& config) {
  const std::size_t queue_count = config.queue_count + list_specifications(config).size() - 1;
  // Whatever `descriptor_count` is, AF_XDP keeps this many buffers in the fill ring of each receive
  // queue, and up to as many in the completion ring of each transmit queue.
  constexpr std::size_t kAfXdpRingSize = 2048;
  const std::size_t ring_count =
      is_af_xdp_device(config.specification) ? queue_count + config.queue_count : 0;
  return (2 * queue_count + 1) * config.descriptor_count + ring_count * kAfXdpRingSize;
}

Device::Device(const DeviceConfig& config, const BufferPool& pool)
    : name_(get_device_name(config.specification)),
      is_card_(is_pci_device(name_)),
      deferred_frames_(config.descriptor_count),
      is_memif_client_(is_memif_client(config.specification)),
      ioctl_socket_(check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")) {
  const std::vector specifications = list_specifications(config);
  if (!is_card_) {
    remove_stale_socket(config.specification);
    check_call(rte_dev_probe(specifications.front().c_str()) < 0 ? -ENODEV : 0, "create");
  }
  check_call(rte_eth_dev_get_port_by_name(name_.c_str(), &port_id_), "find");
  configure_queues(config, pool);
  rte_ether_addr address{};
  check_call(rte_eth_macaddr_get(port_id_, &address), "read the MAC address of");
  mac_address_ = load_mac_address(address.addr_bytes);
  // A device that supports neither mode has no address filter.
  const int result = config.is_promiscuous ? rte_eth_promiscuous_enable(port_id_) : 0;
  if (result != -ENOTSUP) check_call(result, "enable promiscuous mode on");
  rte_eth_allmulticast_enable(port_id_);
  // A client starts in `poll_link`, because its server may not be running yet.
  if (is_memif_client_) return;
  check_call(rte_eth_dev_start(port_id_), "start");
  is_started_ = true;
  // The callbacks follow the start, because iavf can reset its device during the configuration.
  for (const auto event : kResetEvents) {
    check_call(rte_eth_dev_callback_register(port_id_, event, record_reset, &is_reset_), "monitor");
  }
  for (const std::string& specification : std::span(specifications).subspan(1)) {
    extra_queues_.push_back(
        std::make_unique<Device>(DeviceConfig{.specification = specification,
                                              .descriptor_count = config.descriptor_count,
                                              .mtu = config.mtu},
                                 pool));
  }
}

Device::~Device() {
  for (const auto event : kResetEvents) {
    rte_eth_dev_callback_unregister(port_id_, event, record_reset, &is_reset_);
  }
  rte_eth_dev_stop(port_id_);
  rte_eth_dev_close(port_id_);
}

void Device::configure_queues(const DeviceConfig& config, const BufferPool& pool) {
  rte_eth_dev_info info{};
  check_call(rte_eth_dev_info_get(port_id_, &info), "query");
  if (!is_card_ && if_indextoname(info.if_index, kernel_name_.data()) != nullptr) {
    kernel_index_ = info.if_index;
  }
  queue_count_ = std::min({get_max_queue_count(config), info.max_rx_queues, info.max_tx_queues});
  is_checksum_offloaded_ = config.should_offload_udp_checksum &&
                           (info.tx_offload_capa & RTE_ETH_TX_OFFLOAD_UDP_CKSUM) != 0;
  rte_eth_conf settings{};
  settings.rxmode.mtu = config.mtu;
  if (is_checksum_offloaded_) settings.txmode.offloads = RTE_ETH_TX_OFFLOAD_UDP_CKSUM;
  const std::uint64_t hash_fields =
      info.flow_type_rss_offloads & (RTE_ETH_RSS_IP | RTE_ETH_RSS_TCP | RTE_ETH_RSS_UDP);
  if (queue_count_ > 1 && hash_fields != 0) {
    settings.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
    settings.rx_adv_conf.rss_conf.rss_hf = hash_fields;
  }
  check_call(rte_eth_dev_configure(port_id_, queue_count_, queue_count_, &settings), "configure");
  receive_descriptor_count_ = config.descriptor_count;
  std::uint16_t transmit_count = config.descriptor_count;
  check_call(
      rte_eth_dev_adjust_nb_rx_tx_desc(port_id_, &receive_descriptor_count_, &transmit_count),
      "query");
  const int numa_node = rte_eth_dev_socket_id(port_id_);
  for (std::uint16_t index = 0; index < queue_count_; ++index) {
    check_call(rte_eth_rx_queue_setup(port_id_, index, receive_descriptor_count_, numa_node,
                                      nullptr, pool.get_handle()),
               "set up a receive queue of");
    check_call(rte_eth_tx_queue_setup(port_id_, index, transmit_count, numa_node, nullptr),
               "set up a transmit queue of");
  }
  // The drivers mlx5 and ena do not pass the MTU in `settings` to their cards.
  const int result = is_card_ ? rte_eth_dev_set_mtu(port_id_, config.mtu) : 0;
  if (result != -ENOTSUP) check_call(result, "set the MTU of");
}

void Device::check_call(int result, std::string_view action) const {
  check_dpdk_call(result, fmt::format("cannot {} DPDK device {}", action, name_));
}

void Device::set_mac_address(const MacAddress& address) {
  rte_ether_addr value{};
  std::ranges::copy(address, value.addr_bytes);
  check_call(rte_eth_dev_default_mac_addr_set(port_id_, &value), "set the MAC address of");
  mac_address_ = address;
}

std::span<rte_mbuf*> Device::receive_frames(std::size_t queue_index,
                                            std::span<rte_mbuf*> buffers) noexcept {
  if (queue_index >= queue_count_ || !is_started_.load(std::memory_order_acquire)) return {};
  std::size_t total_count = 0;
  // Each queue gets an equal share, so that a flood on one cannot starve the others.
  for (std::size_t index = queue_index; index < extra_queues_.size(); index += queue_count_) {
    const std::span share =
        buffers.subspan(total_count, buffers.size() / (extra_queues_.size() + 1));
    total_count += rte_eth_rx_burst(extra_queues_[index]->port_id_, 0, share.data(), share.size());
  }
  std::size_t count = 0;
  const std::size_t max_count = is_card_ ? kDriverBurstSize : buffers.size();
  do {
    count = rte_eth_rx_burst(port_id_, queue_index, &buffers[total_count],
                             std::min(buffers.size() - total_count, max_count));
    total_count += count;
  } while (count >= kDriverBurstSize && buffers.size() - total_count >= kDriverBurstSize);
  return buffers.first(total_count);
}

std::optional<bool> Device::is_half_full(std::size_t queue_index) const noexcept {
  if (queue_index >= queue_count_ || !is_started_.load(std::memory_order_acquire)) return false;
  const int status =
      rte_eth_rx_descriptor_status(port_id_, queue_index, receive_descriptor_count_ / 2);
  return status < 0 ? std::nullopt : std::optional(status != RTE_ETH_RX_DESC_AVAIL);
}

std::size_t Device::offer_frames(std::size_t queue_index, std::span<rte_mbuf*> buffers) noexcept {
  if (queue_index >= queue_count_) return deferred_frames_.offer_buffers(buffers);
  std::size_t total_count = 0;
  while (total_count < buffers.size() && is_started_.load(std::memory_order_acquire)) {
    rte_mbuf** burst = &buffers[total_count];
    std::size_t count = std::min(buffers.size() - total_count, kBurstSize);
    // The driver knows whether its device expects the sum of the pseudo-header.
    if (is_checksum_offloaded_) count = rte_eth_tx_prepare(port_id_, queue_index, burst, count);
    if (count == 0) [[unlikely]] {
      rte_pktmbuf_free(buffers[total_count++]);
      ++drop_count_;
      continue;
    }
    count = rte_eth_tx_burst(port_id_, queue_index, burst, count);
    if (count == 0) break;
    total_count += count;
  }
  return total_count;
}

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

bool Device::poll_link(BootTime now) {
  rte_eth_link link{};
  // The drivers on top of a kernel interface report a link that is up whatever its state.
  const bool is_up = is_started_ && rte_eth_link_get_nowait(port_id_, &link) == 0 &&
                     link.link_status == RTE_ETH_LINK_UP &&
                     (kernel_index_ == 0 || has_kernel_flag(kernel_index_, IFF_RUNNING));
  if (is_up && !was_link_up_) populate_memif_regions();
  was_link_up_ = is_up;
  if (is_up) reconnect_time_ = {};
  if (!is_up && is_memif_client_ && now >= reconnect_time_) {
    is_started_ = false;
    wait_for_grace_period();
    is_started_ = reconnect_memif_client(port_id_);
    if (is_started_) reconnect_time_ = now + kMemifHandshakeTimeout;
  }
  return is_up;
}

bool Device::has_kernel_flag(unsigned interface_index, unsigned flag) const {
  ifreq request{};
  request.ifr_ifindex = interface_index;
  return ioctl(ioctl_socket_.get(), SIOCGIFNAME, &request) == 0 &&
         ioctl(ioctl_socket_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & flag) != 0;
}

bool Device::needs_restart() const {
  if (kernel_index_ == 0 || is_reset_) return is_reset_;
  // While the interface is missing or down, a restart would only interrupt the other links.
  const unsigned index = if_nametoindex(kernel_name_.data());
  return index != kernel_index_ && has_kernel_flag(index, IFF_UP);
}

bool Device::set_link_enabled(bool is_enabled) {
  return (is_enabled ? rte_eth_dev_set_link_up(port_id_) : rte_eth_dev_set_link_down(port_id_)) ==
         0;
}

std::uint64_t Device::read_overflow_count() const {
  rte_eth_stats statistics{};
  rte_eth_stats_get(port_id_, &statistics);
  std::uint64_t count = statistics.imissed + statistics.ierrors + drop_count_;
  for (const auto& queue : extra_queues_) count += queue->read_overflow_count();
  return count;
}

}  // namespace zanmere
