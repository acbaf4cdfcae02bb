#include "simulation/traffic.h"

#include "simulation/invariants.h"

namespace zanmere::simulation {
namespace {

/// After this long in true time, a timestamp is out of tolerance on every correct clock.
constexpr Duration kTagLifetime = kTimestampTolerance + 2 * Host::kMaxClockSkew;

Bytes make_packet(const Address& source, const Address& destination) {
  Bytes packet{0x45, 0, 0, 20, 0, 0, 0, 0, 64, 253};
  packet.resize(20);
  store_address(source, &packet[12]);
  store_address(destination, &packet[16]);
  return packet;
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
  const Bytes packet = make_packet(*source, *destination);
  send_bare_packet(receiver, *source, packet);
  send_late_packet(sender, packet);

  const auto path = follow_datagram(
      sender, scheduler_.draw_boolean(30)
                  ? sender.forge_datagram(packet)
                  : sender.forward_datagram(Port::kInside, packet, /*is_rogue=*/true));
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
      const Bytes packet = make_packet(source, *draw_own_address(*receiver));
      const auto path = follow_datagram(*sender, sender->forward_datagram(Port::kInside, packet));
      require_that(!path.empty() && path.back()->participant == receiver->participant,
                   "P2: a packet from {} does not reach {}", sender->name, receiver->participant);
    }
  }
}

std::vector<const RouterHost*> Traffic::follow_datagram(const RouterHost& sender,
                                                        std::optional<Datagram> datagram) {
  constexpr std::size_t kMaxHopCount = 6;
  std::vector<const RouterHost*> path{&sender};
  while (datagram && datagram->destination != kUpstreamEndpoint) {
    if (datagram->destination == kDeliverEndpoint) return path;
    require_that(path.size() < kMaxHopCount, "a packet from {} is in a loop", sender.name);
    RouterHost& router = federation_.get_router(datagram->destination);
    path.push_back(&router);
    auto next_datagram = router.forward_datagram(Port::kOutside, datagram->bytes);
    if (next_datagram)
      expect_drop(*datagram, scheduler_.draw_duration(0s, kTagLifetime), "replayed datagrams");
    datagram = std::move(next_datagram);
  }
  return {};
}

void Traffic::send_bare_packet(RouterHost& receiver, const Address& source, ByteView packet) {
  scheduler_.count_event("untagged packets");
  if (receiver.forward_datagram(Port::kOutside, packet) && receiver.is_registered() &&
      !is_unenforced(load_address(Family::kIpv4, &packet[16]))) {
    check_source(source, "a non-member", receiver);
  }
}

void Traffic::send_late_packet(RouterHost& sender, ByteView packet) {
  const auto datagram = sender.forward_datagram(Port::kInside, packet);
  if (!datagram || datagram->bytes.size() == packet.size()) return;
  expect_drop(*datagram, scheduler_.draw_duration(kTagLifetime, 30s), "expired datagrams");
}

void Traffic::expect_drop(const Datagram& datagram, Duration delay, std::string_view description) {
  scheduler_.call_after(delay, [=, this] {
    scheduler_.count_event(description);
    RouterHost& router = federation_.get_router(datagram.destination);
    require_that(!router.forward_datagram(Port::kOutside, datagram.bytes),
                 "P1: {} accepts {} after {:.3f} s", router.name, description, delay / 1.0s);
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
