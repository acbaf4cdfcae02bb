// Signals with valid tags to the filters and traces of a member router and a border.

#include "filter/filter_agent.h"
#include "fuzz/fuzzer.h"
#include "trace/trace_agent.h"
#include "unit/forward/alliance_fixture.h"

namespace zanmere::fuzz {
namespace {

// The bits of a frame's selector.
constexpr std::uint8_t kToBorder = 1;
/// The sender is another border, and not Alice.
constexpr std::uint8_t kFromBorder = 2;
/// The payload is a packet from Bob's network, and not a datagram's payload.
constexpr std::uint8_t kFromInside = 4;
/// The payload is Bob's stored list of filters. It has the format of a sibling's list.
constexpr std::uint8_t kFromFile = kFromInside | kToBorder;
/// The remaining bits advance the time.
constexpr std::uint8_t kTimeUnit = 8;

struct SignalingRouter : TestRouter {
  explicit SignalingRouter(std::uint8_t router_number) : TestRouter(router_number) {
    for (const auto& [side, state] : StatesBySide(inputs.states)) {
      AllianceState activated = state->state;
      activated.active_version = kSignalVersion;
      install_state(side, activated);
    }
    forwarder.set_signal_queues(queues);
  }

  void poll() {
    std::ignore = signals.poll(ForwardingSnapshot(snapshot), now);
    std::ignore = forwarder.poll(snapshot, now);
  }

  SignalQueues queues{/*is_border=*/false, [] {}, [] {}};
  SignalRouter signals{queues, inputs.signing_key};
  FilterAgent filters{signals, 1, [this](auto table) { snapshot.filters = std::move(table); }};
  TraceAgent traces{signals, {}};
};

}  // namespace

std::vector<Bytes> make_corpus() {
  const WallTime end_time = make_instant(10s).wall;
  const MemberFilter stored{parse_prefix("10.1.2.0/24"), {}, {}, end_time, end_time};
  std::vector<Bytes> corpus{join_frames({{kFromFile, encode_member_filters({&stored, 1})}})};
  for (const auto& [own, other] : {std::pair("10.1.1.1", "10.1.2.1"),
                                   {"10.1.1.1", "10.2.0.1"},
                                   {"2001:db8:1::1", "2001:db8:2::1"}}) {
    const Address address = parse_address(own);
    const Prefix prefix = make_prefix(address, get_bit_count(address.family));
    const FilterConditions conditions{make_prefix({address.family}, 0), IPPROTO_UDP, 0, 0};
    const Bytes notices = encode_notices({{{{address, address, conditions}, 3000, 1}}});
    for (const Signal& signal :
         {Signal{SignalKind::kFilterUpdate, notices},
          {SignalKind::kFilterReport, notices},
          {SignalKind::kMemberFilters, encode_member_filters({{{prefix, conditions}}})},
          {SignalKind::kTraceRequest, encode_trace_request({}), address, parse_address(other)},
          {SignalKind::kTraceReply, encode_trace_reply({.report = {"drop", "filtered", "noc"}})}}) {
      for (std::uint8_t selector = 0; selector < kFromInside; ++selector) {
        corpus.push_back(join_frames(
            {{selector, encode_signal(signal)}, {kFromInside, make_packet(other, own)}}));
      }
    }
  }
  return corpus;
}

void run_input(ByteView input) {
  TestRouter alice(kAlice);
  TestRouter other_border(kBorders[1]);
  SignalingRouter bob(kBob);
  SignalingRouter border(kBorders[0]);
  std::array sealers{alice.make_sealer(kBob), alice.make_sealer(kBorders[0]),
                     other_border.make_sealer(kBob), other_border.make_sealer(kBorders[0])};
  Duration time = 5s;
  for (const auto& [selector, payload] : split_frames(input)) {
    if (selector == kFromFile) {
      bob.filters.get_member_filters().decode_file(payload);
      bob.poll();
      continue;
    }
    const bool is_from_inside = (selector & kFromInside) != 0;
    SignalingRouter& router = (selector & kToBorder) != 0 && !is_from_inside ? border : bob;
    time += 100ms * (selector / kTimeUnit);
    router.now = make_instant(time);
    if (is_from_inside) {
      router.forward_datagrams(Origin::kInside, {payload});
    } else {
      router.forward_datagrams(Origin::kOutside,
                               {sealers[selector & (kToBorder | kFromBorder)].seal_payload(
                                   DatagramType::kAcknowledgement, 0, router.now.wall, payload)});
    }
    router.poll();
  }
}

}  // namespace zanmere::fuzz
