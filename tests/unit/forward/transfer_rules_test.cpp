#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

/// Bob's prefix has moved out of the region, whose switch time is now.
struct TransferRulesTest : RulesFixture {
  TransferRulesTest() {
    const RangeSet moved = make_ranges({"10.1.2.0/24"});
    for (Participant* party : {&bob, &edge, &parent.participants[1], &remote})
      party->sendable = party->receivable = moved;
    bob.owned = {};
    remote.owned = remote.owned | moved;
    region.delegation->ranges = region.delegation->ranges - moved;
    region.transitions = {{.end = TransitionEnd::kGracePeriod,
                           .ranges = moved,
                           .participant = bob.id,
                           .switch_time = now.wall}};
  }

  [[nodiscard]] Stamp make_stamp(TimeSlot offset) const {
    return {Stamp::make_stamp(compute_time_slot(now.wall) + offset, 0, 0).bits | Stamp::kResent};
  }

  std::string classify_copy(std::string_view previous_name, Stamp stamp) {
    const Rules rules = make_rules();
    OwnerIndex previous_owner = kNoOwner;
    for (std::size_t index = 0; index < table->get_owners().size(); ++index) {
      if (table->get_owners()[index].participant->name == previous_name) previous_owner = index;
    }
    return describe_verdict(
        rules.classify_retained_packet(previous_owner, is_border, packet, stamp));
  }

  const Bytes packet = make_packet("10.1.1.1", "10.1.2.1");
};

TEST_F(TransferRulesTest, StampSelectsTheOwner) {
  EXPECT_EQ(classify_copy("", make_stamp(-1)), "tag bob");
  EXPECT_EQ(classify_copy("", make_stamp(0)), "tag edge");
  EXPECT_EQ(classify_inside(packet), "tag edge");
}

TEST_F(TransferRulesTest, PreviousOwnerGetsEveryPacketUntilThereIsASwitchTime) {
  region.transitions[0].end = TransitionEnd::kSwitchTime;
  region.transitions[0].switch_time.reset();
  EXPECT_EQ(classify_inside(packet), "tag bob");
  EXPECT_EQ(classify_copy("", make_stamp(100)), "tag bob");
}

TEST_F(TransferRulesTest, CopyFollowsAnOriginalThatPrecededALateSwitchTime) {
  EXPECT_EQ(classify_copy("bob", make_stamp(0)), "tag bob");
}

TEST_F(TransferRulesTest, BorderReversesNoCopyWhoseSourceIsValidOnBothSides) {
  is_border = true;
  EXPECT_TRUE(make_rules().may_relay_packet(Side::kUpper, packet, make_stamp(-1)));
  EXPECT_EQ(classify_copy("bob", make_stamp(-1)), "tag remote");

  remote.sendable = remote.sendable | alice.owned;
  for (const TimeSlot offset : {-1, 0}) {
    const Stamp stamp = make_stamp(offset);
    EXPECT_EQ(classify_copy("bob", stamp), "tag bob");
    EXPECT_EQ(classify_copy("remote", stamp), "tag remote");
    EXPECT_EQ(make_rules().may_relay_packet(Side::kLower, packet, stamp), offset < 0);
    EXPECT_EQ(make_rules().may_relay_packet(Side::kUpper, packet, stamp), offset >= 0);
  }
}

TEST_F(TransferRulesTest, BorderRelaysNoFirstTransmissionThatItsSiblingWouldReverse) {
  is_border = true;
  remote.sendable = remote.sendable | alice.owned;
  const Stamp stamp{make_stamp(0).bits & ~Stamp::kResent};
  EXPECT_FALSE(make_rules().may_relay_packet(Side::kLower, packet, stamp));
  EXPECT_TRUE(make_rules().may_relay_packet(Side::kUpper, packet, stamp));
}

TEST_F(TransferRulesTest, SiblingKeepsThePreviousDirectionUntilBothAlliancesHaveSwitched) {
  is_border = true;
  remote.sendable = remote.sendable | alice.owned;
  parent.transitions = {{.end = TransitionEnd::kSwitchTime,
                         .ranges = bob.receivable,
                         .participant = parent.participants[1].id}};
  EXPECT_EQ(classify_copy("", make_stamp(0)), "tag bob");

  parent.transitions[0].end = TransitionEnd::kGracePeriod;
  parent.transitions[0].switch_time = now.wall;
  EXPECT_EQ(classify_copy("", make_stamp(0)), "tag remote");

  // The region has not learned of the move yet.
  region.transitions.clear();
  bob.owned = bob.receivable;
  EXPECT_EQ(classify_copy("", make_stamp(0)), "tag bob");
}

}  // namespace
}  // namespace zanmere
