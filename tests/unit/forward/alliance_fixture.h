#pragma once

#include <gtest/gtest.h>

#include "forward/forwarder.h"
#include "support/memory_writer.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {

constexpr std::uint16_t kDeliverPort = 100;
constexpr std::uint16_t kUpstreamPort = 101;

/// A router with one worker and an unlimited lease.
struct TestRouter {
  explicit TestRouter(std::uint8_t number)
      : inputs{.signing_key = {number},
               .is_border = number >= kRemoteBorder,
               .thread_count = 2,
               .exchange_keys = {make_router_key(number)},
               .rule_options = {.customer_prefixes = {parse_prefix("198.51.100.0/24")}},
               .generate_stream_id = [id = std::uint64_t{0}]() mutable { return ++id; }} {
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
  }

  std::vector<WrittenDatagram> forward_datagrams(Port port, const std::vector<Bytes>& datagrams) {
    MemoryWriter writer;
    forwarder.forward_datagrams(snapshot, now, port,
                                std::vector<ByteView>(datagrams.begin(), datagrams.end()), writer);
    return writer.datagrams;
  }

  /// Returns "deliver", "upstream", "tag" or the label of the drop reason, once for each output
  /// datagram and each increment of a drop counter.
  std::string get_outcome(Port port, const Bytes& datagram) {
    std::string outcome;
    for (const auto& [next_hop, bytes] : forward_datagrams(port, {datagram})) {
      outcome += next_hop.port == kDeliverPort    ? "deliver"
                 : next_hop.port == kUpstreamPort ? "upstream"
                                                  : "tag";
    }
    for (std::size_t index = 0; index < kDropLabels.size(); ++index) {
      for (auto& count = reported_counts[index]; count < counters.drop_counts[index].get_value();
           ++count) {
        outcome += kDropLabels[index];
      }
    }
    return outcome;
  }

  ForwardingCounters counters;
  TableInputs inputs;
  Instant now = make_instant(5s);
  ForwardingSnapshot snapshot{.authorization = {BootTime::max(), now.get_wall_offset()},
                              .process_start_time = make_instant(0s).boot};
  std::array<std::uint64_t, kDropLabels.size()> reported_counts{};
  Forwarder forwarder{{.bundle_mtu = 1500,
                       .deliver = Endpoint{.port = kDeliverPort},
                       .upstream = Endpoint{.port = kUpstreamPort}},
                      counters};
};

}  // namespace zanmere
