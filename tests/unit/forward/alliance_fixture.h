#pragma once

#include <gtest/gtest.h>

#include "forward/datagram_sealer.h"
#include "forward/forwarder.h"
#include "support/memory_port.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {

/// A router with one worker and an unlimited lease.
struct TestRouter {
  explicit TestRouter(std::uint8_t router_number, const ForwarderConfig& config = {})
      : number(router_number),
        inputs{.signing_key = {number},
               .is_border = number >= kRemoteBorder,
               .exchange_keys = {make_router_key(number)},
               .rule_options = {.customer_prefixes = {parse_prefix("198.51.100.0/24")}},
               .first_epoch = compute_first_epoch(make_instant(0s).wall)},
        forwarder(config, {}, port, counters) {
    AllianceState region = make_region();
    if (number == kRemoteBorder) {
      region.participants = {make_participant(Side::kLower, ParticipantKind::kEdge, {{number}})};
    }
    if (inputs.is_border) install_state(Side::kUpper, make_parent());
    install_state(inputs.is_border ? Side::kLower : Side::kUpper, region);
  }

  void install_state(Side side, const AllianceState& state) {
    inputs.states[side] = std::make_shared<SignedState>(SignedState{.state = state});
    snapshot.table = std::make_shared<ForwardingTable>(inputs, snapshot.table.get());
    ++snapshot.serial_number;
  }

  /// Returns the output with packets. Tests and acknowledgements go to `control_outputs`.
  std::vector<PortOutput> forward_datagrams(Origin origin, std::vector<Bytes> datagrams,
                                            std::uint8_t traffic_class = 0) {
    std::vector<Frame> frames;
    frames.reserve(datagrams.size());
    const std::uint32_t headroom = tags_in_place ? kTagHeaderSize + kStampSize : 0;
    for (Bytes& datagram : datagrams) {
      const std::uint32_t size = datagram.size();
      datagram.insert(datagram.begin(), headroom, 0xff);
      frames.push_back({datagram.data() + headroom, size, traffic_class});
    }
    forwarder.forward_batch(snapshot, now, {origin, frames, {}, tags_in_place, tags_in_place});
    std::vector<PortOutput> outputs;
    for (PortOutput& output : port.take_outputs()) {
      (output.has_packets() ? outputs : control_outputs).push_back(output);
    }
    return outputs;
  }

  /// Passes the tests and acknowledgements between this router and `peer` until there are no more.
  /// Returns the output with packets that this causes here.
  std::vector<PortOutput> exchange_control_datagrams(TestRouter& peer) {
    std::vector<PortOutput> outputs;
    for (bool is_active = true; is_active;) {
      peer.forward_datagrams(Origin::kOutside, take_control_datagrams(peer));
      const std::vector<Bytes> answers = peer.take_control_datagrams(*this);
      std::ranges::copy(forward_datagrams(Origin::kOutside, answers), std::back_inserter(outputs));
      is_active = !answers.empty();
    }
    return outputs;
  }

  std::vector<Bytes> take_control_datagrams(const TestRouter& receiver) {
    std::vector<Bytes> datagrams;
    std::erase_if(control_outputs, [&](const PortOutput& output) {
      if (output.destination.port == receiver.number) datagrams.push_back(output.bytes);
      return output.destination.port == receiver.number;
    });
    return datagrams;
  }

  /// Returns "deliver", "upstream", "tag" or the label of the drop reason, once for each output
  /// with packets and each increment of a drop counter. A packet that waits for its next hop counts
  /// as tagged.
  std::string get_outcome(Origin origin, const Bytes& datagram) {
    const std::uint64_t held_count = counters.held_count.get_value();
    std::string outcome;
    for (const PortOutput& output : forward_datagrams(origin, {datagram})) {
      outcome += !output.exit ? "tag" : output.exit == Exit::kInside ? "deliver" : "upstream";
    }
    if (counters.held_count.get_value() > held_count) outcome += "tag";
    for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
      for (auto& count = reported_counts[index]; count < counters.drop_counts[index].get_value();
           ++count) {
        outcome += kDropLabels[index];
      }
    }
    return outcome;
  }

  /// Returns a new stream that can tag any payload with a valid key, as a malicious peer can.
  DatagramSealer make_sealer(std::uint8_t receiver_number) {
    const auto& peers = snapshot.table->get_peers();
    const auto get_port = [](const Peer& peer) { return peer.link.endpoint.port; };
    return {std::ranges::find(peers, receiver_number, get_port)->link, ++sealer_count};
  }

  ForwardingCounters counters;
  std::uint8_t number;
  /// The port behaves like that of DPDK.
  bool tags_in_place = false;
  TableInputs inputs;
  Instant now = make_instant(5s);
  ForwardingSnapshot snapshot{.authorization = {BootTime::max(), now.get_wall_offset()},
                              .process_start_time = make_instant(0s).boot};
  std::array<std::uint64_t, kDropLabels.size()> reported_counts{};
  std::vector<PortOutput> control_outputs;
  std::uint64_t sealer_count = 0;
  MemoryPort port;
  Forwarder forwarder;
};

}  // namespace zanmere
