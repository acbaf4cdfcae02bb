#include "simulation/traffic.h"

#include "simulation/invariants.h"

namespace zanmere::simulation {
namespace {

/// After this long in true time, a timestamp is out of tolerance on every correct clock.
constexpr Duration kTagLifetime = kTimestampTolerance + 2 * Host::kMaxClockSkew;
/// A router queues a packet behind those that it is resending, and releases them at a limited rate.
constexpr Duration kMaxHoldTime = 100ms;

Bytes make_packet(std::uint16_t identifier, const Address& source, const Address& destination) {
  Bytes packet{0x45, 0, 0, 20, 0, 0, 0, 0, 64, 253};
  packet.resize(20);
  boost::endian::store_big_u16(&packet[4], identifier);
  store_address(source, &packet[12]);
  store_address(destination, &packet[16]);
  return packet;
}

bool is_resent_copy(const PortOutput& output) {
  if (output.exit) return false;
  // A redundant copy of these small packets is a single fragment.
  const bool is_fragment = DatagramType{output.bytes[0]} == DatagramType::kFragment;
  const std::size_t offset = kTagHeaderSize + (is_fragment ? sizeof(FragmentHeader) : 0);
  return Stamp{boost::endian::load_big_u64(&output.bytes[offset])}.get_resend_count() != 0;
}

}  // namespace

void Traffic::send_random_packet() {
  const std::vector<RouterHost*> routers = list_member_routers();
  RouterHost& sender = *scheduler_.draw_element(routers);
  RouterHost& receiver = *scheduler_.draw_element(routers);
  const auto source =
      draw_own_address(scheduler_.draw_boolean(80) ? sender : *scheduler_.draw_element(routers));
  const auto destination = draw_own_address(receiver);
  if (!source || !destination) return;
  const Bytes packet = make_packet(++packet_count_, *source, *destination);
  send_bare_packet(receiver, *source, packet);
  send_late_packet(sender, make_packet(++packet_count_, *source, *destination));

  const auto path = follow_datagram(
      sender, scheduler_.draw_boolean(30)
                  ? sender.forge_datagram(packet)
                  : forward_packet(sender, Origin::kInside, packet, /*ignores_lease=*/true));
  scheduler_.count_event(path.empty() ? "packets dropped" : "packets delivered");
  if (path.size() < 2 || !path.back()->is_registered()) return;
  check_source(*source, sender.participant, *path.back());
  for (const RouterHost* router : path) {
    require_that(router == &sender || router->has_lease(), "P5: {} forwards without a lease",
                 router->name);
    require_that(!router->removal_time ||
                     scheduler_.get_time() < *router->removal_time + 2 * kRotationPeriod,
                 "P4: {} delivers a packet from the removed {}", path.back()->name, router->name);
  }
}

void Traffic::check_connectivity() {
  std::vector<RouterHost*> routers = list_member_routers();
  std::erase_if(routers, [&](const RouterHost* router) {
    return !router->is_registered() || !draw_own_address(*router);
  });
  for (RouterHost* sender : routers) {
    const Address source = *draw_own_address(*sender);
    for (const RouterHost* receiver : routers) {
      const Bytes packet = make_packet(++packet_count_, source, *draw_own_address(*receiver));
      const auto path = follow_datagram(*sender, forward_packet(*sender, Origin::kInside, packet));
      require_that(!path.empty() && path.back()->participant == receiver->participant,
                   "P2: a packet from {} does not reach {}", sender->name, receiver->participant);
    }
  }
}

const RouterHost* Traffic::send_packet(RouterHost& sender, const Address& source,
                                       const Address& destination, RouterHost& native_receiver) {
  const Bytes packet = make_packet(++packet_count_, source, destination);
  auto output = forward_packet(sender, Origin::kInside, packet);
  if (!output) output = wait_for_release(sender, packet);
  if (output && output->exit == Exit::kUpstream)
    return accepts_untagged(native_receiver, source, destination) ? &native_receiver : nullptr;
  const auto path = follow_datagram(sender, output, /*awaits_release=*/true);
  return path.empty() ? nullptr : path.back();
}

std::optional<PortOutput> Traffic::wait_for_release(RouterHost& router, ByteView datagram) {
  const ByteView packet = datagram.last(kIpv4HeaderSize);
  held_packet_ = {&router, Bytes(packet.begin(), packet.end())};
  for (Duration time{}; time < kMaxHoldTime && !held_packet_.output; time += 1ms) {
    scheduler_.run_for(1ms);
    // A simulated router handles its timeouts only when it gets input.
    forward_packet(router, Origin::kOutside, Bytes(kIpv4HeaderSize));
  }
  return std::exchange(held_packet_, {}).output;
}

bool Traffic::accepts_untagged(RouterHost& receiver, const Address& source,
                               const Address& destination) {
  return forward_packet(receiver, Origin::kOutside,
                        make_packet(++packet_count_, source, destination))
      .has_value();
}

std::optional<PortOutput> Traffic::forward_packet(RouterHost& router, Origin origin, ByteView input,
                                                  bool ignores_lease) {
  std::optional<PortOutput> result;
  std::deque<std::pair<const RouterHost*, PortOutput>> outputs;
  const auto pass_input = [&](RouterHost& receiver, Origin input_origin, ByteView bytes) {
    for (PortOutput& output :
         receiver.forward_datagram(input_origin, bytes, ignores_lease && &receiver == &router)) {
      outputs.emplace_back(&receiver, std::move(output));
    }
  };
  for (pass_input(router, origin, input); !outputs.empty(); outputs.pop_front()) {
    const auto& [sender, output] = outputs.front();
    if (sender == held_packet_.router && !held_packet_.output && output.has_packets() &&
        std::ranges::equal(ByteView(output.bytes).last(kIpv4HeaderSize), held_packet_.bytes))
      held_packet_.output = output;
    if (!output.has_packets()) {
      pass_input(federation_.get_router(output.destination), Origin::kOutside, output.bytes);
    } else if (sender == &router && std::ranges::equal(ByteView(output.bytes).last(kIpv4HeaderSize),
                                                       input.last(kIpv4HeaderSize))) {
      if (is_resent_copy(output)) continue;
      require_that(!result, "{} forwards one packet twice", router.name);
      result = output;
    }
  }
  return result;
}

std::vector<const RouterHost*> Traffic::follow_datagram(const RouterHost& sender,
                                                        std::optional<PortOutput> datagram,
                                                        bool awaits_release) {
  // A packet can be returned once by each border of an alliance, and pass their ring every time.
  // So this limit applies to the hops outside the rings. It is 23 for three borders.
  const std::size_t max_hop_count = 5 + 6 * federation_.get_max_border_count();
  std::size_t hop_count = 1;
  // Counts only the visits since the last hop between two participants.
  std::map<const RouterHost*, unsigned> visit_counts;
  std::vector<const RouterHost*> path{&sender};
  while (datagram && datagram->exit != Exit::kUpstream) {
    if (datagram->exit == Exit::kInside) return path;
    if (path.back()->has_next_release) path.back()->insert_optional_record(*datagram);
    RouterHost& router = federation_.get_router(datagram->destination);
    if (!router.is_border() || router.participant != path.back()->participant) {
      ++hop_count;
      visit_counts.clear();
    }
    require_that(hop_count <= max_hop_count && ++visit_counts[&router] <= Stamp::kMaxRelayCount,
                 "a packet from {} is in a loop", sender.name);
    path.push_back(&router);
    auto next_datagram = forward_packet(router, Origin::kOutside, datagram->bytes);
    if (!next_datagram && awaits_release) next_datagram = wait_for_release(router, datagram->bytes);
    if (next_datagram)
      expect_drop(*datagram, scheduler_.draw_duration(0s, kTagLifetime), "replayed datagrams");
    datagram = std::move(next_datagram);
  }
  return {};
}

void Traffic::send_bare_packet(RouterHost& receiver, const Address& source, ByteView packet) {
  scheduler_.count_event("untagged packets");
  if (forward_packet(receiver, Origin::kOutside, packet) && receiver.is_registered() &&
      !is_unenforced(load_address(Family::kIpv4, &packet[16]))) {
    check_source(source, "a non-member", receiver);
  }
}

void Traffic::send_late_packet(RouterHost& sender, ByteView packet) {
  const auto datagram = forward_packet(sender, Origin::kInside, packet);
  if (!datagram || datagram->bytes.size() == packet.size()) return;
  expect_drop(*datagram, scheduler_.draw_duration(kTagLifetime, 30s), "expired datagrams");
}

void Traffic::expect_drop(const PortOutput& datagram, Duration delay,
                          std::string_view description) {
  scheduler_.call_after(delay, [=, this] {
    scheduler_.count_event(description);
    RouterHost& router = federation_.get_router(datagram.destination);
    // A border can be releasing the same packet, if a sibling has relayed it back.
    const std::uint64_t rejected_count = router.count_rejected_datagrams();
    const auto output = forward_packet(router, Origin::kOutside, datagram.bytes);
    const bool is_rejected = !router.is_running() || router.is_paused() ||
                             router.count_rejected_datagrams() > rejected_count;
    require_that(is_rejected && !(output && output->exit), "P1: {} accepts {} after {:.3f} s",
                 router.name, description, delay / 1.0s);
  });
}

void Traffic::check_source(const Address& source, std::string_view sender,
                           const RouterHost& receiver) const {
  if (is_unenforced(source) || is_further_sender(federation_, sender, source)) return;
  for (const RouterHost* router : list_member_routers()) {
    if (!router->has_lease() || !router->is_registered()) continue;
    for (const Participant& member : router->get_sides().front().get_state().participants) {
      require_that(member.name == sender || !member.owned.contains(source),
                   "P1: {} delivers a packet from {} with an address of {}", receiver.name, sender,
                   member.name);
    }
  }
}

bool Traffic::is_unenforced(const Address& address) const {
  return std::ranges::any_of(federation_.routers, [&](const RouterHost& router) {
    return router.has_lease() && router.is_registered() &&
           std::ranges::any_of(router.get_sides(), [&](const RouterSide& side) {
             return side.get_state().stages.unenforced.contains(address);
           });
  });
}

std::vector<RouterHost*> Traffic::list_member_routers() const {
  std::vector<RouterHost*> routers;
  for (RouterHost& router : federation_.routers) {
    if (!router.is_border()) routers.push_back(&router);
  }
  return routers;
}

std::optional<Address> Traffic::draw_own_address(const RouterHost& router) {
  const SignedStatePointer& state = router.get_sides().front().states.back();
  const Participant* member = state ? state->state.find_participant(router.participant) : nullptr;
  if (member == nullptr || member->owned.empty()) return std::nullopt;
  const Ipv4Range range = scheduler_.draw_element(member->owned.get_ipv4_ranges());
  return Address{Family::kIpv4, range.first + scheduler_.draw_number(range.last - range.first + 1)};
}

}  // namespace zanmere::simulation
