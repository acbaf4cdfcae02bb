#include "packet_io/dpdk/link_monitor.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <functional>

#include "net/icmp_error.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::milliseconds kProbeInterval{200};
/// Routers limit the rate of their ICMP errors, and Linux to one per second.
constexpr std::chrono::seconds kExpiryProbeInterval{1};
constexpr std::size_t kMaxStationCount = 256;
constexpr Duration kNegotiationTimeout = std::chrono::seconds(10);

NeighborConfig make_neighbor_config(const Interface& interface, const Address& own_address) {
  NeighborConfig config{.own_mac_address = interface.device.get_mac_address(),
                        .own_address = own_address,
                        .is_own_address_on_link = &interface == interface.aggregate.front() &&
                                                  is_on_link(own_address, interface.link.prefixes),
                        .vlan = interface.link.vlan};
  if (const auto* address = std::get_if<Address>(&interface.config.next_hop)) {
    config.next_hop = *address;
  }
  return config;
}

}  // namespace

LinkMonitor::LinkMonitor(const InterfaceTable& table) : table_(table) {
  for (const auto& interface : table.get_interfaces()) {
    states_.push_back(
        {.interface = *interface,
         .agent = NeighborAgent(make_neighbor_config(*interface, table.get_outside().address)),
         .negotiation_deadline = read_clocks().boot + kNegotiationTimeout});
  }
  thread_ = std::jthread(std::bind_front(&LinkMonitor::run_loop, this));
  pthread_setname_np(thread_.native_handle(), "link-monitor");
}

void LinkMonitor::submit_frame(const Interface& interface, ByteView frame) noexcept {
  rte_mbuf* buffer = table_.get_pool().copy_frame(frame);
  if (buffer == nullptr) return;
  buffer->port = interface.index;
  if (frames_.push_buffers({&buffer, 1}) != 0) notifier_.notify();
}

LinkMonitor::Status LinkMonitor::get_status() const {
  const std::scoped_lock lock(status_mutex_);
  return status_;
}

void LinkMonitor::set_sample_addresses(std::span<const Address> samples) {
  const std::scoped_lock lock(status_mutex_);
  sample_addresses_.assign(samples.begin(), samples.end());
}

void LinkMonitor::set_destinations(std::span<const Address> destinations) {
  const std::scoped_lock lock(status_mutex_);
  destinations_.assign(destinations.begin(), destinations.end());
}

void LinkMonitor::request_solicitations(std::span<const Address> addresses) {
  const std::scoped_lock lock(status_mutex_);
  solicitation_targets_.insert(solicitation_targets_.end(), addresses.begin(), addresses.end());
}

void LinkMonitor::run_loop(const std::stop_token& stop_token) {
  const std::stop_callback wake_for_stop(stop_token, [this] { notifier_.notify(); });
  BootTime poll_time;
  while (!stop_token.stop_requested()) {
    const BootTime now = read_clocks().boot;
    handle_frames(now);
    if (now >= poll_time) {
      poll_time = now + kPollInterval;
      for (InterfaceState& state : states_) poll_interface(state, now);
      for (InterfaceState& state : states_) propagate_link_loss(state, now);
      for (const InterfaceState& state : states_) publish_next_hop(state);
      probe_routes(now);
      solicit_stations(now);
      publish_status();
    }
    pollfd descriptor{.fd = notifier_.get_descriptor(), .events = POLLIN};
    if (poll(&descriptor, 1, kPollInterval.count()) > 0) notifier_.reset();
  }
}

void LinkMonitor::handle_frames(BootTime now) {
  std::array<rte_mbuf*, kQueueCapacity> storage;
  const std::span buffers = frames_.pop_buffers(storage);
  for (const rte_mbuf* buffer : buffers) {
    const Interface& interface = states_[buffer->port].interface;
    const ByteView frame = get_frame(*buffer);
    const ParsedFrame parsed = interface.parser.parse_frame(frame);
    if (parsed.kind == FrameKind::kPacket || parsed.kind == FrameKind::kHost) {
      const ByteView packet = frame.subspan(parsed.offset, parsed.size);
      if (ExpiryProber::is_answer(packet)) {
        for (ExpiryProber& prober : expiry_probers_) prober.record_answer(packet);
      } else {
        prober_.record_returned_probe(packet);
        destination_prober_.record_returned_probe(packet);
      }
      continue;
    }
    record_station(interface, find_claimed_address(frame, parsed));
    for (const Interface* member : interface.aggregate) {
      if (member == &interface || is_multicast_frame(frame) ||
          member->device.is_destination_of(frame))
        send_frame(interface, states_[member->index].agent.handle_frame(frame, parsed, now));
    }
  }
  free_buffers(buffers);
}

void LinkMonitor::poll_interface(InterfaceState& state, BootTime now) {
  const Interface& interface = state.interface;
  const std::string& name = interface.device.get_name();
  const auto* next_hop = std::get_if<Address>(&interface.config.next_hop);
  state.is_link_up = !state.is_disabled && interface.device.poll_link(now);
  if (state.is_link_up) {
    state.negotiation_deadline = {};
    send_frame(interface, state.agent.poll_request(now));
  }
  if (state.is_disabled) {
    state.fault = fmt::format("the link of {} is switched off because that of {} is down", name,
                              interface.opposite->device.get_name());
  } else if (!state.is_link_up) {
    state.fault = fmt::format("the link of {} is down", name);
  } else if (next_hop != nullptr && !state.agent.is_next_hop_responding(now)) {
    state.fault = fmt::format("next hop {} on {} does not respond", to_string(*next_hop), name);
  } else {
    state.fault.clear();
  }
  state.log.report_state(
      state.fault.empty() ? fmt::format("the link of {} is up", name) : state.fault,
      state.fault.empty());
}

/// The routers at both ends then see the loss at once, as they would on a plain cable.
void LinkMonitor::propagate_link_loss(InterfaceState& state, BootTime now) {
  if (state.interface.opposite == nullptr) return;
  const InterfaceState& opposite = states_[state.interface.opposite->index];
  const bool should_disable =
      !opposite.is_link_up && !opposite.is_disabled && now >= opposite.negotiation_deadline;
  if (should_disable != state.is_disabled &&
      state.interface.device.set_link_enabled(!should_disable)) {
    state.is_disabled = should_disable;
    state.negotiation_deadline = now + kNegotiationTimeout;
  }
}

void LinkMonitor::publish_next_hop(const InterfaceState& state) {
  Interface& interface = state.interface;
  const auto* configured = std::get_if<MacAddress>(&interface.config.next_hop);
  const std::optional mac_address =
      configured != nullptr ? *configured : state.agent.get_next_hop();
  const bool is_usable = state.is_link_up && mac_address;
  interface.next_hop = {mac_address.value_or(MacAddress{}), is_usable,
                        is_usable && state.fault.empty()};
}

// The edge router would route one of the member's own addresses to the inside.
Address LinkMonitor::select_answered_address() const {
  const Address& address = table_.get_outside().address;
  const bool is_station = std::ranges::any_of(
      table_.get_config().links,
      [&](const LinkConfig& link) { return is_on_link(address, link.prefixes); });
  return is_station ? address : get_dummy_address(address.family);
}

void LinkMonitor::probe_routes(BootTime now) {
  // With `use_sockets`, the inside is a program and no edge router.
  if (table_.get_config().use_sockets) return;
  const Interface* interface = table_.find_exit(Exit::kInside);
  std::vector<Address> samples;
  std::vector<Address> destinations;
  if (interface != nullptr && interface->is_working()) {
    const std::scoped_lock lock(status_mutex_);
    samples = sample_addresses_;
    destinations = destinations_;
  }
  const auto send_packet = [&](const Bytes& packet) {
    if (packet.empty() || interface == nullptr) return;
    const EthernetHeader header = interface->get_header();
    Bytes frame(header.get_size());
    frame.insert(frame.end(), packet.begin(), packet.end());
    header.prepend_to(&frame[header.get_size()], get_ether_type(packet));
    send_frame(*interface, frame);
  };
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    std::ranges::for_each(prober_.start_round(samples), send_packet);
    std::ranges::for_each(destination_prober_.start_round(destinations), send_packet);
  }
  if (now < next_expiry_probe_time_) return;
  next_expiry_probe_time_ = now + kExpiryProbeInterval;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    std::vector family_samples = samples;
    std::erase_if(family_samples, [&](const Address& sample) { return sample.family != family; });
    send_packet(expiry_probers_[static_cast<std::size_t>(family)].start_probe(family_samples));
  }
}

void LinkMonitor::solicit_stations(BootTime now) {
  std::vector<Address> targets;
  {
    const std::scoped_lock lock(status_mutex_);
    targets.swap(solicitation_targets_);
  }
  for (const Address& target : targets) {
    for (const InterfaceState& state : states_) {
      const Interface& interface = state.interface;
      if (interface.side != Exit::kInside || !state.is_link_up ||
          !is_on_link(target, interface.link.prefixes))
        continue;
      NeighborConfig config = make_neighbor_config(interface, table_.get_outside().address);
      config.next_hop = target;
      send_frame(interface, NeighborAgent(config).poll_request(now));
    }
  }
}

void LinkMonitor::record_station(const Interface& interface,
                                 const std::optional<Address>& address) {
  if (interface.side != Exit::kInside || !address ||
      !is_on_link(*address, interface.link.prefixes) ||
      std::ranges::count(inside_stations_, *address) > 0)
    return;
  if (inside_stations_.size() == kMaxStationCount) inside_stations_.erase(inside_stations_.begin());
  inside_stations_.push_back(*address);
}

void LinkMonitor::publish_status() {
  Status status{.fault = describe_fault(Exit::kUpstream),
                .destination_routes = destination_prober_.get_routes(),
                .inside_stations = inside_stations_};
  for (const auto& [sample, is_routed] : prober_.get_routes()) {
    const auto index = static_cast<std::size_t>(sample.family);
    RouteCounts& counts = status.routes[index];
    ++counts.sample_count;
    ++(is_routed ? counts.inside_count : counts.unrouted_count);
    counts.expired_count = expiry_probers_[index].count_expired_samples();
  }
  if (status.fault.empty()) status.fault = describe_fault(Exit::kInside);
  for (const auto& device : table_.get_devices()) {
    status.overflow_count += device->read_overflow_count();
    if (device->needs_restart()) status.reset_device = device.get();
  }
  for (const int socket : af_xdp_sockets_) status.overflow_count += read_ring_full_count(socket);
  const std::scoped_lock lock(status_mutex_);
  status_ = std::move(status);
}

std::string LinkMonitor::describe_fault(Exit side) const {
  if (table_.get_config().use_sockets) return {};
  std::vector<std::string_view> faults;
  for (const InterfaceState& state : states_) {
    if (state.interface.side != side) continue;
    if (side == Exit::kUpstream && state.interface.config.routes.empty()) continue;
    if (state.fault.empty()) return {};
    faults.push_back(state.fault);
  }
  return fmt::format("{}", fmt::join(faults, "; "));
}

void LinkMonitor::send_frame(const Interface& interface, ByteView frame) const {
  if (frame.empty()) return;
  if (rte_mbuf* buffer = table_.get_pool().copy_frame(frame)) {
    interface.device.transmit_frames(Device::kNoQueue, {&buffer, 1});
  }
}

}  // namespace zanmere
