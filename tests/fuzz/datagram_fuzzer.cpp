// Datagrams, IP packets and probes to the packet path of a member router and a border.

#include "forward/peer_monitor.h"
#include "forward/probe_admission.h"
#include "fuzz/fuzzer.h"
#include "unit/forward/alliance_fixture.h"

namespace zanmere::fuzz {
namespace {

// The bits of a frame's selector.
constexpr std::uint8_t kToBorder = 1;
constexpr std::uint8_t kToInsidePort = 2;
/// Alice puts a valid header in front of the payload, as a hostile member can.
constexpr std::uint8_t kWithValidTag = 4;
constexpr std::uint8_t kAsProbe = 8;
/// The remaining bits advance the time.
constexpr std::uint8_t kTimeUnit = 16;

Bytes seal_payload(const TestRouter& sender, std::uint8_t receiver, DatagramType type,
                   ByteView payload) {
  Bytes datagram(kTagHeaderSize + payload.size());
  std::ranges::copy(payload, datagram.begin() + kTagHeaderSize);
  for (const Peer& peer : sender.snapshot.table->get_peers()) {
    if (peer.link.endpoint.port != receiver) continue;
    peer.state->threads[0].channel.seal_datagram(peer.link, type, 0, sender.now.wall, datagram);
  }
  return datagram;
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  const Bytes packet = make_packet("10.1.1.1", "10.1.2.1");
  for (const Bytes& payload :
       {packet, make_packet("10.1.1.1", "10.2.0.1"), make_packet("2001:db8:2::1", "2001:db8:1::1"),
        Bytes(sizeof(ProbeMessage), 1),
        seal_payload(TestRouter(kAlice), kBob, DatagramType::kData, packet)}) {
    for (std::uint8_t selector = 0; selector < 2 * kAsProbe; ++selector)
      seeds.push_back(join_frames({{selector, payload}}));
  }
  return seeds;
}

void run_input(ByteView input) {
  const TestRouter alice(kAlice);
  TestRouter bob(kBob);
  TestRouter border(kBorders[0]);
  for (const auto& [selector, payload] : split_frames(input)) {
    TestRouter& router = (selector & kToBorder) != 0 ? border : bob;
    const auto type = (selector & kAsProbe) != 0 ? DatagramType::kProbe : DatagramType::kData;
    const Bytes datagram =
        (selector & kWithValidTag) != 0
            ? seal_payload(alice, &router == &bob ? kBob : kBorders[0], type, payload)
            : payload;
    if (type == DatagramType::kProbe) {
      router.now.boot += 1ms * (1 << selector / kTimeUnit);
      ProbeAdmission().count_probe(datagram, router.now.boot);
      PeerMonitor monitor(1);
      MemoryWriter writer;
      std::ignore = monitor.accept_probe(router.snapshot, datagram, router.now);
      monitor.poll_sessions(router.snapshot, true, router.now, writer);
    } else {
      router.forward_datagrams((selector & kToInsidePort) != 0 ? Port::kInside : Port::kOutside,
                               {datagram});
    }
  }
}

}  // namespace zanmere::fuzz
