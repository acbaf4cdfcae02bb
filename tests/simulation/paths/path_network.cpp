#include "simulation/paths/path_network.h"

#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;
constexpr std::size_t kMaxBatchSize = 32;
constexpr std::size_t kNumberOffset = 32;
constexpr std::array<std::string_view, 2> kPrefixes{"10.1.0.0/16", "10.2.0.0/16"};

/// Returns 0 for the routers that represent the first member, and otherwise 1.
std::size_t get_end(std::size_t stage) { return stage / (kStageCount / 2); }

}  // namespace

PathNetwork::PathNetwork(std::uint64_t random_seed, const PathTopology& topology)
    : scheduler(random_seed, false, event_counts),
      max_worker_count_(topology.max_worker_count),
      multipath_threshold_mbps_(
          topology.multipath_threshold_mbps.value_or(mix_bits(~random_seed) % 2 * 1000)) {
  for (std::size_t stage = 0; stage < kStageCount; ++stage) {
    const bool is_border = stage % kLastStage != 0;
    const std::size_t count = topology.router_counts[stage];
    for (std::size_t index = 0; index < count + (is_border ? 0 : topology.other_member_count);
         ++index) {
      PathRouter& router = routers.emplace_back();
      const std::uint8_t number = routers.size();
      router.stage = stage;
      router.index = index;
      if (!is_border)
        router.address = fmt::format("10.{}.{}.1", 1 + get_end(stage), index < count ? 0 : index);
      router.inputs = {.signing_key = {number},
                       .is_border = is_border,
                       .exchange_keys = {make_router_key(number)}};
      const Duration limit = topology.max_clock_error;
      router.clock_error = std::array{-limit, Duration(), limit}[scheduler.draw_number(3)];
    }
  }
  build_states(topology.active_version);
  for (PathRouter& router : routers) start_router(router);
}

// Alliance `i` joins the stages `i` and `i + 1`, and the middle one is the root.
void PathNetwork::build_states(ProtocolVersion active_version) {
  for (std::uint8_t first_stage = 0; first_stage < kLastStage; ++first_stage) {
    AllianceState state{
        .id = {first_stage},
        .participants = {make_participant(Side::kUpper, ParticipantKind::kEdge, {})},
        .protected_ranges = make_ranges({kPrefixes[0], kPrefixes[1]})};
    state.active_version = active_version;
    std::vector<std::pair<PathRouter*, Side>> router_sides;
    for (const std::size_t stage : {first_stage + 0, first_stage + 1}) {
      const std::size_t end = get_end(stage);
      const bool is_edge =
          get_end(first_stage) == get_end(first_stage + 1) && stage + end == first_stage + 1U;
      std::map<std::string, Bytes> numbers_by_address;
      for (PathRouter& router : routers) {
        if (router.stage != stage) continue;
        numbers_by_address[router.address].push_back(router.inputs.signing_key[0]);
        router_sides.emplace_back(&router, is_edge ? Side::kLower : Side::kUpper);
      }
      const RangeSet owned = make_ranges({kPrefixes[end]});
      if (is_edge) {
        state.participants.front() =
            make_participant(Side::kUpper, ParticipantKind::kEdge, numbers_by_address[""]);
        state.delegation = Delegation{.ranges = owned};
        continue;
      }
      for (const auto& [address, numbers] : numbers_by_address) {
        state.participants.push_back(
            address.empty()
                ? make_participant(Side::kUpper, ParticipantKind::kAlliance, numbers, owned)
                : make_participant(Side::kUpper, ParticipantKind::kMember, numbers,
                                   make_ranges({address + "/32"})));
      }
    }
    const auto pointer = std::make_shared<SignedState>(SignedState{.state = state});
    for (const auto& [router, side] : router_sides) router->inputs.states[side] = pointer;
  }
}

PathRouter& PathNetwork::get_router(std::size_t stage, std::size_t index) {
  return *(std::ranges::find(routers, stage, &PathRouter::stage) + index);
}

void PathNetwork::start_router(PathRouter& router) {
  router.inputs.first_epoch = {};
  router.snapshot = {.authorization = {BootTime::max(), make_instant({}).get_wall_offset()},
                     .process_start_time = read_clock(router).boot,
                     .first_nonce = mix_bits(router.snapshot.first_nonce)};
  const std::uint32_t worker_count = 1 + scheduler.draw_number(max_worker_count_);
  router.workers.clear();
  for (std::uint32_t index = 0; index < worker_count; ++index) {
    PathRouter::Worker& worker = router.workers.emplace_back();
    const Forwarder::RandomValues random_values{
        scheduler.draw_number(), scheduler.draw_number(),
        static_cast<std::uint32_t>(scheduler.draw_number())};
    worker.forwarder.emplace(ForwarderConfig{.worker_index = index,
                                             .worker_count = worker_count,
                                             .multipath_threshold_mbps = multipath_threshold_mbps_,
                                             .reports_mtu = true},
                             random_values, worker.port, router.counters);
    wake_worker(router, index, {});
  }
}

void PathNetwork::remove_first_member(PathRouter& router) {
  AllianceState state = router.inputs.states[Side::kLower]->state;
  state.participants.pop_back();
  router.inputs.states[Side::kLower] = std::make_shared<SignedState>(SignedState{.state = state});
  router.inputs.first_epoch = {};
}

void PathNetwork::send_traffic(Duration duration, Duration interval) {
  for (auto count = duration / interval; count > 0; --count) {
    const std::uint32_t flow_index = draw_flow_index() & ~std::uint32_t{is_one_way};
    const std::array ends{&routers.front(), &routers.back()};
    send_packet(*ends[flow_index % 2], *ends[1 - flow_index % 2], flow_index,
                scheduler.draw_element(packet_sizes));
    // Some packets arrive together, so that they can be bundled.
    if (count % 2 == 0 || interval > 10ms)
      scheduler.run_for(interval > 10ms ? interval : 2 * interval);
  }
}

void PathNetwork::send_packet(PathRouter& router, std::uint16_t size) {
  send_packet(router, routers.back(), scheduler.draw_number(kFlowCount) & ~1U, size);
}

void PathNetwork::send_packet(PathRouter& sender, const PathRouter& receiver,
                              std::uint32_t flow_index, std::uint16_t size) {
  packets.push_back({scheduler.get_time(), flow_index, size, &sender, &receiver});
  queue_input(sender, flow_index / 2, {Origin::kInside, make_numbered_packet(packets.size() - 1)});
}

std::size_t PathNetwork::count_lost_packets() {
  scheduler.run_for(5s);
  return std::ranges::count_if(packets, [](const PacketRecord& packet) { return !packet.delay; });
}

Duration PathNetwork::get_max_delay(Duration first_send_time) const {
  Duration delay{};
  for (const PacketRecord& packet : packets) {
    if (packet.send_time >= first_send_time) delay = std::max(delay, packet.delay.value_or(delay));
  }
  return delay;
}

std::uint64_t PathNetwork::sum_counters(Counter ForwardingCounters::*counter) const {
  std::uint64_t sum = 0;
  for (const PathRouter& router : routers) sum += (router.counters.*counter).get_value();
  return sum;
}

std::uint64_t PathNetwork::sum_drop_counts() const {
  std::uint64_t sum = 0;
  for (const PathRouter& router : routers) {
    for (const Counter& counter : router.counters.drop_counts) sum += counter.get_value();
  }
  return sum;
}

std::string PathNetwork::describe_drops() const {
  std::string text;
  for (const PathRouter& router : routers) {
    for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
      if (const std::uint64_t count = router.counters.drop_counts[index].get_value()) {
        text += fmt::format(" {}.{}:{}={}", router.stage, router.index, kDropLabels[index], count);
      }
    }
  }
  return text;
}

Instant PathNetwork::read_clock(const PathRouter& router) const {
  return make_instant(scheduler.get_time(), router.clock_error);
}

void PathNetwork::queue_input(PathRouter& router, std::size_t worker_index,
                              PathRouter::Input input) {
  if (router.workers.empty()) return;
  worker_index %= router.workers.size();
  auto& queue = router.workers[worker_index]
                    .queues[DatagramType{input.bytes[0]} != DatagramType::kAcknowledgement];
  if (queue.size() < max_queue_length) queue.push_back(std::move(input));
  wake_worker(router, worker_index, {});
}

void PathNetwork::wake_worker(PathRouter& router, std::size_t worker_index, Duration time) {
  PathRouter::Worker& worker = router.workers[worker_index];
  time = std::max({time, scheduler.get_time(), router.paused_until, worker.busy_until});
  if (time >= worker.wake_time) return;
  worker.wake_time = time;
  // A worker that drops all its input returns to the same deadline after each datagram.
  if (!worker.event_times.insert(time).second) return;
  scheduler.call_after(time - scheduler.get_time(), [=, this, &router] {
    if (worker_index >= router.workers.size()) return;
    router.workers[worker_index].event_times.erase(time);
    if (router.workers[worker_index].wake_time != time) return;
    router.workers[worker_index].wake_time = Duration::max();
    if (time < router.paused_until) return wake_worker(router, worker_index, {});
    run_worker(router, worker_index);
  });
}

void PathNetwork::run_worker(PathRouter& router, std::size_t worker_index) {
  const Instant now = read_clock(router);
  if (const Epoch epoch = compute_first_epoch(now.wall);
      std::exchange(router.inputs.first_epoch, epoch) != epoch) {
    router.snapshot.table =
        std::make_shared<ForwardingTable>(router.inputs, router.snapshot.table.get());
  }
  PathRouter::Worker& worker = router.workers[worker_index];
  worker.busy_until = scheduler.get_time();
  for (std::deque<PathRouter::Input>& queue : worker.queues) {
    std::vector<Frame> frames;
    for (PathRouter::Input& input : queue) {
      if (frames.size() == kMaxBatchSize || input.origin != queue.front().origin) break;
      frames.push_back(make_frame(input.bytes, input.traffic_class));
      if (!is_tagged_datagram(input.bytes)) continue;
      const DatagramType type{input.bytes[0]};
      if (type == DatagramType::kFragment) worker.busy_until += router.processing_time / 2;
      if (type != DatagramType::kData) continue;
      visit_stamped_packets(ByteView(input.bytes).subspan(kTagHeaderSize),
                            [&](Stamp, ByteView) { worker.busy_until += router.processing_time; });
    }
    if (!frames.empty()) {
      // Every second router replaces tags in place, as on DPDK. Bare packets have no headroom.
      const bool is_in_place = router.index % 2 == 1 && queue.front().origin == Origin::kOutside;
      worker.forwarder->forward_batch(
          router.snapshot, now,
          {.origin = queue.front().origin,
           .frames = frames,
           .has_own_buffers = is_in_place,
           .can_send_frames = is_in_place,
           .may_lose_acknowledgements = router.may_lose_acknowledgements});
    }
    queue.erase(queue.begin(), queue.begin() + frames.size());
  }
  // The workers share their counters, so each reports the mean utilization of all.
  const Duration busy_time =
      (worker.busy_until - scheduler.get_time()) / std::ssize(router.workers);
  router.counters.utilization.record_busy_interval(now.boot - busy_time, now.boot);
  const Duration delay = worker.forwarder->poll(router.snapshot, now) - now.boot;
  for (PortOutput& output : worker.port.take_outputs()) {
    if (output.exit) {
      check_delivery(router, output.bytes);
    } else {
      transmit_datagram(router, output);
    }
  }
  const bool is_idle = worker.queues[0].empty() && worker.queues[1].empty();
  wake_worker(router, worker_index,
              scheduler.get_time() + (is_idle ? std::max<Duration>(delay, 10us) : 10us));
}

void PathNetwork::transmit_datagram(const PathRouter& sender, PortOutput& datagram) {
  PathRouter& receiver = routers[datagram.destination.port - 1];
  Transmission transmission{sender, receiver, datagram, {get_delay(sender, receiver)}};
  for (const auto& apply_fault : faults) apply_fault(transmission);
  for (const Duration delay : transmission.delays) {
    scheduler.call_after(delay, [=, this, &sender] {
      if (!sender.has_lost_power) deliver_datagram(datagram);
    });
  }
}

void PathNetwork::deliver_datagram(const PortOutput& datagram) {
  queue_input(routers[datagram.destination.port - 1], load_tag_header(datagram.bytes).queue_index,
              {Origin::kOutside, datagram.bytes, datagram.traffic_class});
}

void PathNetwork::check_delivery(const PathRouter& router, const Bytes& packet) {
  if (packet[9] == IPPROTO_ICMP)
    return reported_mtus.push_back(boost::endian::load_big_u16(&packet[26]));
  const std::uint32_t number = boost::endian::load_big_u32(&packet[kNumberOffset]);
  PacketRecord& record = packets.at(number);
  require_that((record.delivering_routers >> router.index & 1) == 0,
               "packet {} is delivered twice by one router", number);
  for (std::size_t index = 0; record.delivering_routers >> index != 0; ++index) {
    const Duration copy_end_time =
        std::max(router.copy_end_time, get_router(router.stage, index).copy_end_time);
    require_that((record.delivering_routers >> index & 1) == 0 || record.send_time < copy_end_time,
                 "packet {} is delivered by the routers {} and {} without a fault of either",
                 number, index, router.index);
  }
  record.delivering_routers |= 1U << router.index;
  require_that(packet == make_numbered_packet(number) && router.address == record.receiver->address,
               "packet {} is changed or misrouted", number);
  copy_count += record.delay.has_value();
  if (record.delay) return;
  record.delay = scheduler.get_time() - record.send_time;
  std::uint32_t& highest_number = highest_numbers_[record.flow_index];
  reordered_count += number < highest_number;
  highest_number = std::max(highest_number, number);
}

Bytes PathNetwork::make_numbered_packet(std::uint32_t number) const {
  const PacketRecord& record = packets[number];
  Bytes packet =
      make_packet(record.sender->address, record.receiver->address, record.flow_index, record.size);
  packet[1] = record.sender->traffic_class;
  packet[6] = 0x40;  // Don't Fragment
  boost::endian::store_big_u32(&packet[kNumberOffset], number);
  packet.back() = number;
  return packet;
}

}  // namespace zanmere::simulation
