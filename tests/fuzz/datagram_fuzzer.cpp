// Datagrams of all types and IP packets to the packet path of a member router and a border.

#include "fuzz/fuzzer.h"
#include "unit/forward/alliance_fixture.h"

namespace zanmere::fuzz {
namespace {

// The bits of a frame's selector.
constexpr std::uint8_t kToBorder = 1;
constexpr std::uint8_t kToInsidePort = 2;
/// Alice puts a valid header in front of the payload, as a malicious member can.
constexpr std::uint8_t kWithValidTag = 4;
/// Two bits select the type of that header.
constexpr std::uint8_t kTypeUnit = 8;
/// The remaining bits advance the time, and give the outer traffic class.
constexpr std::uint8_t kTimeUnit = 32;

template <typename Header>
Bytes prepend_header(const Header& header, const Bytes& bytes) {
  Bytes result(sizeof header + bytes.size());
  std::memcpy(result.data(), &header, sizeof header);
  std::ranges::copy(bytes, result.begin() + sizeof header);
  return result;
}

}  // namespace

std::vector<Bytes> make_corpus() {
  std::vector<Bytes> payloads{make_packet("10.1.2.1", "10.1.1.1"),
                              make_packet("2001:db8:2::1", "2001:db8:1::1", 0, 1500)};
  for (const char* destination : {"10.1.2.1", "10.2.0.1"}) {
    const Bytes datagram = TestRouter(kAlice).make_sealer(kBob).seal_packet(
        0, make_instant(5s).wall, make_packet("10.1.1.1", destination));
    const Bytes stamped(datagram.begin() + kTagHeaderSize, datagram.end());
    const FragmentHeader fragment{static_cast<std::uint16_t>(stamped.size()), 0, 1};
    payloads.insert(payloads.end(), {datagram, stamped, prepend_header(fragment, stamped),
                                     prepend_header(fragment.make_part_header(9), stamped)});
  }
  // These acknowledge the first channels of a router whose random values are zero.
  for (const std::uint64_t stream_id : {1 << 24, 2 << 24, 3 << 24}) {
    const AcknowledgementHeader header{
        .is_ready = 1, .worker_count = 2, .block_count = 1, .stream_id = stream_id};
    payloads.push_back(prepend_header(header, Bytes(8, 0xff)));
  }
  std::vector<Bytes> corpus;
  for (const Bytes& payload : payloads) {
    for (std::uint8_t selector = 0; selector < kTimeUnit; ++selector) {
      corpus.push_back(join_frames({{kToInsidePort, payloads[0]}, {selector, payload}}));
    }
  }
  return corpus;
}

void run_input(ByteView input) {
  TestRouter alice(kAlice);
  TestRouter bob(kBob, {.reports_mtu = true});
  TestRouter border(kBorders[0]);
  std::array sealers{alice.make_sealer(kBob), alice.make_sealer(kBorders[0])};
  Duration time = 5s;
  for (const auto& [selector, payload] : split_frames(input)) {
    TestRouter& router = (selector & kToBorder) != 0 ? border : bob;
    time += 10ms * ((1 << selector / kTimeUnit) - 1);
    router.now = make_instant(time);
    const auto type = static_cast<DatagramType>(static_cast<int>(DatagramType::kData) +
                                                selector % kTimeUnit / kTypeUnit);
    const Bytes datagram =
        (selector & kWithValidTag) != 0
            ? sealers[selector & kToBorder].seal_payload(type, 0, router.now.wall, payload)
            : payload;
    router.forward_datagrams((selector & kToInsidePort) != 0 ? Origin::kInside : Origin::kOutside,
                             {datagram}, selector / kTimeUnit);
  }
}

}  // namespace zanmere::fuzz
