#include "packet_io/dpdk/ethernet_device.h"

#include <fmt/core.h>
#include <net/if.h>
#include <rte_dev.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "packet_io/dpdk/af_xdp.h"
#include "packet_io/dpdk/device_arguments.h"
#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/memif/control_socket.h"

namespace zanmere {
namespace {

/// The size of each receive request to a card. Vector drivers return nothing for much smaller ones.
/// Those of i40e, iavf and ice refill a fixed number of descriptors per call, which is at least
/// this. Under overload, larger requests overtake the refill and return buffers a second time.
constexpr std::size_t kDriverBurstSize = 32;
/// After these events a device passes no frame until it has been initialized again.
constexpr std::array kResetEvents{RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_RECOVERY_FAILED};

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

/// Throws `InputError` if the kernel would accept IP packets on the interface with `index`, which
/// may be 0. It gets them while the router is not running, and would deliver spoofed ones to the
/// addresses of `host_device`. A reverse path filter passes nothing on a link without an address.
void validate_kernel_interface(unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(index, name.data()) == nullptr) return;
  const auto is_zero = [](int version, const char* link, const char* key) {
    return std::ifstream(fmt::format("/proc/sys/net/ipv{}/conf/{}/{}", version, link, key)).get() ==
           '0';
  };
  if ((is_zero(4, name.data(), "rp_filter") && is_zero(4, "all", "rp_filter")) ||
      is_zero(6, name.data(), "disable_ipv6")) {
    throw InputError(
        "spoofed packets would reach host_device through the interface {0} while the router is not "
        "running; set the sysctls net/ipv4/conf/{0}/rp_filter=1 and "
        "net/ipv6/conf/{0}/disable_ipv6=1",
        name.data());
  }
}

}  // namespace

std::size_t EthernetDevice::count_queue_buffers(const DeviceConfig& config) {
  const std::size_t queue_count = config.queue_count + list_specifications(config).size() - 1;
  const std::size_t class_buffer_count =
      config.queue_count * (config.descriptor_count + kAcknowledgementDescriptorCount) +
      config.descriptor_count;
  // Whatever `descriptor_count` is, AF_XDP keeps this many buffers in the fill ring of each receive
  // queue, and up to as many in the completion ring of each transmit queue.
  constexpr std::size_t kAfXdpRingSize = 2048;
  const std::size_t ring_count =
      is_af_xdp_device(config.specification) ? queue_count + config.queue_count : 0;
  return 2 * queue_count * config.descriptor_count +
         (config.steered_endpoint ? class_buffer_count : 0) + ring_count * kAfXdpRingSize;
}

EthernetDevice::EthernetDevice(const DeviceConfig& config, const BufferPool& pool)
    : Device(config),
      is_card_(is_pci_device(name_)),
      ioctl_socket_(check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")) {
  const std::vector specifications = list_specifications(config);
  if (!is_card_) {
    // A killed virtio-user server leaves its socket file behind.
    if (find_argument(config.specification, "server") == "1")
      remove_stale_socket(find_argument(config.specification, "path"));
    check_call(rte_dev_probe(specifications.front().c_str()) < 0 ? -ENODEV : 0, "create");
  }
  check_call(rte_eth_dev_get_port_by_name(name_.c_str(), &port_id_), "find");
  const rte_eth_dev_info info = read_information();
  if (config.guards_host && (is_card_ || is_af_xdp_device(config.specification)))
    validate_kernel_interface(info.if_index);
  if (!is_card_ && if_indextoname(info.if_index, kernel_name_.data()) != nullptr) {
    kernel_index_ = info.if_index;
  }
  queue_count_ = std::min({get_max_queue_count(config), info.max_rx_queues, info.max_tx_queues});
  start_queues(config, pool);
  if (config.steered_endpoint && queue_count_ == config.queue_count) {
    flow_rules_.emplace(port_id_, name_, *config.steered_endpoint, queue_count_);
    add_class_queues(config, pool);
    flow_rules_->install_source_port_rules();
  }
  // The callbacks follow the start, because iavf can reset its device during the configuration.
  for (const auto event : kResetEvents) {
    check_call(rte_eth_dev_callback_register(port_id_, event, record_reset, &is_reset_), "monitor");
  }
  for (const std::string& specification : std::span(specifications).subspan(1)) {
    extra_queues_.push_back(
        std::make_unique<EthernetDevice>(DeviceConfig{.specification = specification,
                                                      .descriptor_count = config.descriptor_count,
                                                      .mtu = config.mtu},
                                         pool));
  }
}

EthernetDevice::~EthernetDevice() {
  for (const auto event : kResetEvents) {
    rte_eth_dev_callback_unregister(port_id_, event, record_reset, &is_reset_);
  }
  rte_eth_dev_stop(port_id_);
  rte_eth_dev_close(port_id_);
}

rte_eth_dev_info EthernetDevice::read_information() const {
  rte_eth_dev_info info{};
  check_call(rte_eth_dev_info_get(port_id_, &info), "query");
  return info;
}

void EthernetDevice::start_queues(const DeviceConfig& config, const BufferPool& pool) {
  const rte_eth_dev_info info = read_information();
  is_checksum_offloaded_ = config.should_offload_udp_checksum &&
                           (info.tx_offload_capa & RTE_ETH_TX_OFFLOAD_UDP_CKSUM) != 0;
  rte_eth_conf settings{};
  settings.rxmode.mtu = config.mtu;
  settings.txmode.offloads = info.tx_offload_capa & RTE_ETH_TX_OFFLOAD_MBUF_FAST_FREE;
  if (is_checksum_offloaded_) settings.txmode.offloads |= RTE_ETH_TX_OFFLOAD_UDP_CKSUM;
  const std::uint64_t hash_fields =
      info.flow_type_rss_offloads & (RTE_ETH_RSS_IP | RTE_ETH_RSS_TCP | RTE_ETH_RSS_UDP);
  if (queue_count_ > 1 && hash_fields != 0) {
    settings.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
    settings.rx_adv_conf.rss_conf.rss_hf = hash_fields;
  }
  const int receive_count = class_count_ == 1 ? queue_count_ : count_class_queues(queue_count_);
  check_call(rte_eth_dev_configure(port_id_, receive_count, queue_count_, &settings), "configure");
  std::uint16_t transmit_count = config.descriptor_count;
  receive_descriptor_counts_ = {config.descriptor_count, kAcknowledgementDescriptorCount,
                                config.descriptor_count, config.descriptor_count};
  for (std::uint16_t& count : receive_descriptor_counts_)
    check_call(rte_eth_dev_adjust_nb_rx_tx_desc(port_id_, &count, &transmit_count), "query");
  const int numa_node = rte_eth_dev_socket_id(port_id_);
  for (int index = 0; index < receive_count; ++index) {
    check_call(
        rte_eth_rx_queue_setup(port_id_, index, receive_descriptor_counts_[index / queue_count_],
                               numa_node, nullptr, pool.get_handle()),
        "set up a receive queue of");
    if (index >= queue_count_) continue;
    check_call(rte_eth_tx_queue_setup(port_id_, index, transmit_count, numa_node, nullptr),
               "set up a transmit queue of");
  }
  // The drivers mlx5 and ena do not pass the MTU in `settings` to their cards.
  int result = is_card_ ? rte_eth_dev_set_mtu(port_id_, config.mtu) : 0;
  if (result != -ENOTSUP) check_call(result, "set the MTU of");
  rte_ether_addr address{};
  check_call(rte_eth_macaddr_get(port_id_, &address), "read the MAC address of");
  mac_address_ = load_mac_address(address.addr_bytes);
  // A device that supports neither mode has no address filter.
  result = config.is_promiscuous ? rte_eth_promiscuous_enable(port_id_) : 0;
  if (result != -ENOTSUP) check_call(result, "enable promiscuous mode on");
  rte_eth_allmulticast_enable(port_id_);
  check_call(rte_eth_dev_start(port_id_), "start");
}

void EthernetDevice::add_class_queues(const DeviceConfig& config, const BufferPool& pool) {
  if (read_information().max_rx_queues < count_class_queues(queue_count_) ||
      !flow_rules_->can_match_secrets() || !restrict_scaling())
    return;
  check_call(rte_eth_dev_stop(port_id_), "stop");
  class_count_ = kQueueClassCount;
  start_queues(config, pool);
  check_call(restrict_scaling() ? 0 : -ENOTSUP, "set the redirection table of");
}

bool EthernetDevice::restrict_scaling() const {
  if (queue_count_ == 1) return true;
  const std::uint16_t entry_count = read_information().reta_size;
  std::vector<rte_eth_rss_reta_entry64> groups(entry_count / RTE_ETH_RETA_GROUP_SIZE + 1);
  for (std::size_t index = 0; index < entry_count; ++index) {
    rte_eth_rss_reta_entry64& group = groups[index / RTE_ETH_RETA_GROUP_SIZE];
    group.mask |= std::uint64_t{1} << index % RTE_ETH_RETA_GROUP_SIZE;
    group.reta[index % RTE_ETH_RETA_GROUP_SIZE] = index % queue_count_;
  }
  return rte_eth_dev_rss_reta_update(port_id_, groups.data(), entry_count) == 0;
}

void EthernetDevice::set_queue_secrets(QueueSecrets secrets) {
  const std::scoped_lock lock(control_mutex_);
  if (class_count_ == kQueueClassCount)
    separates_acknowledgements_ = flow_rules_->install_secret_rules(secrets);
}

void EthernetDevice::check_call(int result, std::string_view action) const {
  check_dpdk_call(result, fmt::format("cannot {} DPDK device {}", action, name_));
}

void EthernetDevice::set_mac_address(const MacAddress& address) {
  rte_ether_addr value{};
  std::ranges::copy(address, value.addr_bytes);
  check_call(rte_eth_dev_default_mac_addr_set(port_id_, &value), "set the MAC address of");
  mac_address_ = address;
}

std::size_t EthernetDevice::receive_burst(std::size_t queue_index, QueueClass queue_class,
                                          std::span<rte_mbuf*> buffers) noexcept {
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
    count =
        rte_eth_rx_burst(port_id_, locate_queue(queue_index, queue_class), &buffers[total_count],
                         std::min(buffers.size() - total_count, max_count));
    total_count += count;
  } while (count >= kDriverBurstSize && buffers.size() - total_count >= kDriverBurstSize);
  return total_count;
}

std::optional<bool> EthernetDevice::query_half_full(std::size_t queue_index,
                                                    QueueClass queue_class) const noexcept {
  const int status = rte_eth_rx_descriptor_status(
      port_id_, locate_queue(queue_index, queue_class),
      receive_descriptor_counts_[static_cast<std::size_t>(queue_class)] / 2);
  return status < 0 ? std::nullopt : std::optional(status != RTE_ETH_RX_DESC_AVAIL);
}

std::size_t EthernetDevice::transmit_burst(std::size_t queue_index, QueueClass /*queue_class*/,
                                           std::span<rte_mbuf*> buffers) noexcept {
  std::size_t total_count = 0;
  while (total_count < buffers.size()) {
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

bool EthernetDevice::poll_link(BootTime /*now*/) {
  const std::scoped_lock lock(control_mutex_);
  rte_eth_link link{};
  // The drivers on top of a kernel interface report a link that is up whatever its state.
  return rte_eth_link_get_nowait(port_id_, &link) == 0 && link.link_status == RTE_ETH_LINK_UP &&
         (kernel_index_ == 0 || has_kernel_flag(kernel_index_, IFF_RUNNING));
}

bool EthernetDevice::has_kernel_flag(unsigned interface_index, unsigned flag) const {
  ifreq request{};
  request.ifr_ifindex = interface_index;
  return ioctl(ioctl_socket_.get(), SIOCGIFNAME, &request) == 0 &&
         ioctl(ioctl_socket_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & flag) != 0;
}

bool EthernetDevice::needs_restart() const {
  if (kernel_index_ == 0 || is_reset_) return is_reset_;
  // While the interface is missing or down, a restart would only interrupt the other links.
  const unsigned index = if_nametoindex(kernel_name_.data());
  return index != kernel_index_ && has_kernel_flag(index, IFF_UP);
}

bool EthernetDevice::set_link_enabled(bool is_enabled) {
  const std::scoped_lock lock(control_mutex_);
  return (is_enabled ? rte_eth_dev_set_link_up(port_id_) : rte_eth_dev_set_link_down(port_id_)) ==
         0;
}

std::uint64_t EthernetDevice::read_overflow_count() const {
  const std::scoped_lock lock(control_mutex_);
  rte_eth_stats statistics{};
  rte_eth_stats_get(port_id_, &statistics);
  std::uint64_t count = statistics.imissed + statistics.ierrors + drop_count_;
  for (const auto& queue : extra_queues_) count += queue->read_overflow_count();
  return count;
}

}  // namespace zanmere
