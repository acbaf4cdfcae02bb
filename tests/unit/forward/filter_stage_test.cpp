#include "filter/filter_table.h"
#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

/// Both routers have a rule for all of Bob's addresses.
class FilterStageTest : public testing::Test {
 protected:
  FilterStageTest() {
    const auto rule = std::make_shared<InstalledRule>(
        FilterRule{parse_address("10.1.2.0"), parse_address("10.1.2.255")}, 0, BootTime::max());
    alice_.snapshot.filters = bob_.snapshot.filters = std::make_shared<FilterTable>(
        std::vector{rule}, std::make_shared<MatchQueues>(1, signals_));
  }

  TestRouter alice_{kAlice};
  TestRouter bob_{kBob};
  SignalQueue signals_{1, [] {}};
};

TEST_F(FilterStageTest, DropsATaggedPacketWhateverTheFlagsOfItsStamp) {
  DatagramSealer sealer = alice_.make_sealer(kBob);
  const Stamp plain = Stamp::make_stamp(compute_time_slot(bob_.now.wall), 0, 0);
  constexpr unsigned kFlagShift = 54;
  for (std::uint64_t flags = 0; flags < 512; ++flags) {
    Bytes payload = make_packet("10.1.1.1", "10.1.2.1");
    payload.insert(payload.begin(), kStampSize, 0);
    boost::endian::store_big_u64(payload.data(), plain.bits | flags << kFlagShift | flags);
    const Bytes datagram = sealer.seal_payload(DatagramType::kData, 0, bob_.now.wall, payload);
    ASSERT_EQ(bob_.get_outcome(Origin::kOutside, datagram), "filtered") << "flags=" << flags;
  }
}

TEST_F(FilterStageTest, LeavesEveryPacketWithoutATagToTheRules) {
  EXPECT_EQ(alice_.get_outcome(Origin::kInside, make_packet("10.1.1.1", "10.1.2.1")), "filtered");
  EXPECT_EQ(alice_.get_outcome(Origin::kInside, make_packet("10.1.3.1", "10.1.2.1")),
            "source_not_owned");
  EXPECT_EQ(alice_.get_outcome(Origin::kInside, make_packet("198.51.100.1", "10.1.2.1")),
            "upstream");
  EXPECT_EQ(bob_.get_outcome(Origin::kInside, make_packet("10.1.2.2", "10.1.2.1")), "deliver");
  EXPECT_EQ(bob_.get_outcome(Origin::kOutside, make_packet("192.0.2.1", "10.1.2.1")), "deliver");
  EXPECT_EQ(bob_.get_outcome(Origin::kOutside, make_packet("10.1.1.1", "10.1.2.1")), "missing_tag");
}

}  // namespace
}  // namespace zanmere
