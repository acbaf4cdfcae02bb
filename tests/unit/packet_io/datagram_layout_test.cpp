#include "packet_io/udp/datagram_layout.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "path/encoding/bundler.h"

namespace zanmere {
namespace {

using testing::ElementsAre;
using Sizes = std::vector<std::size_t>;

/// Returns the sizes of the datagrams for one path with an MTU of 1,500. The flows alternate.
Sizes bundle_packets(const Sizes& packet_sizes, std::uint32_t flow_count = 1,
                     bool is_enabled = true) {
  const Bytes contents(1500, 0x45);
  const Endpoint destination;
  Bundler bundler(40, is_enabled);
  BundlePath path;
  path.destination = &destination;
  std::uint32_t count = 0;
  for (const std::size_t size : packet_sizes) {
    bundler.add_packet(path, 1472,
                       {ByteView(contents).first(size), {}, count++ % flow_count << 12});
  }
  DatagramLayout layout;
  layout.allocate_datagrams(bundler.get_datagrams());
  Sizes sizes;
  std::ranges::transform(bundler.get_datagrams(), std::back_inserter(sizes),
                         &OutgoingDatagram::size);
  return sizes;
}

double sum_sizes(const Sizes& sizes) { return std::reduce(sizes.begin(), sizes.end(), 0.0); }

TEST(BundlingTest, FillsThePathMtuAndNeverExceedsIt) {
  EXPECT_THAT(bundle_packets({708, 708}), ElementsAre(1472));
  EXPECT_THAT(bundle_packets({708, 709}), ElementsAre(757, 757));
}

TEST(BundlingTest, FillsAGapOnlyWithAPacketOfAnotherFlow) {
  EXPECT_THAT(bundle_packets({1000, 1000, 100}, 3), ElementsAre(1156, 1048));
  EXPECT_THAT(bundle_packets({1000, 1000, 100}, 1), ElementsAre(1156, 1156));
}

TEST(BundlingTest, NeitherBundlesNorPadsIfDisabled) {
  EXPECT_THAT(bundle_packets({64, 64, 576}, 1, false), ElementsAre(112, 112, 624));
}

TEST(BundlingTest, KeepsEthernetFramesUnder130PercentFrom500Bytes) {
  constexpr std::size_t kOuterHeaderSize = 18 + 20 + 8;
  std::mt19937 random;
  for (std::size_t min_size = 500; min_size <= 1424; min_size += 4) {
    for (const std::size_t size_count : {std::size_t{1}, 1425 - min_size}) {
      Sizes sizes(40);
      std::ranges::generate(sizes, [&] { return min_size + random() % size_count; });
      const Sizes datagram_sizes = bundle_packets(sizes, 40);
      EXPECT_LT(sum_sizes(datagram_sizes) + datagram_sizes.size() * kOuterHeaderSize,
                1.3 * sum_sizes(sizes))
          << min_size;
    }
  }
}

}  // namespace
}  // namespace zanmere
