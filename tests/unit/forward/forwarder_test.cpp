#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using enum Origin;

struct BareCase {
  const char* name;
  Origin origin;
  const char* source;
  const char* destination;
  const char* expected;
  const char* expected_without_lease;
};

constexpr BareCase kBareCases[] = {
    {"ToMember", kInside, "10.1.1.255", "10.1.2.0", "tag", "no_lease"},
    {"ToMemberIpv6", kInside, "2001:db8:1::1", "2001:db8:2::1", "tag", "no_lease"},
    {"ToOtherAlliance", kInside, "10.1.1.1", "10.2.0.1", "tag", "no_lease"},
    {"ToUnowned", kInside, "10.1.1.1", "10.1.3.0", "no_route", "no_lease"},
    {"ToNonMember", kInside, "10.1.1.1", "192.0.2.1", "upstream", "upstream"},
    {"FromCustomer", kInside, "198.51.100.1", "10.1.2.1", "upstream", "upstream"},
    {"FromOtherMember", kInside, "10.1.2.0", "10.2.0.1", "source_not_owned", "source_not_owned"},
    {"FromNonMember", kOutside, "192.0.2.1", "10.1.1.1", "deliver", "no_lease"},
    {"ToCustomer", kOutside, "10.1.2.1", "198.51.100.1", "deliver", "no_lease"},
    {"SpoofedMember", kOutside, "10.1.2.1", "10.1.1.1", "missing_tag", "missing_tag"},
    {"SpoofedReceiver", kOutside, "10.1.1.2", "10.1.1.1", "missing_tag", "missing_tag"},
    {"SpoofedUnowned", kOutside, "10.1.3.1", "10.1.1.1", "missing_tag", "missing_tag"},
    {"SpoofedIpv4Mapped", kOutside, "::ffff:10.1.2.1", "2001:db8:1::1", "missing_tag",
     "missing_tag"},
    {"Transit", kOutside, "192.0.2.1", "10.1.2.1", "no_route", "no_route"},
};

class BarePacketTest : public testing::TestWithParam<BareCase> {};

TEST_P(BarePacketTest, HasExpectedOutcome) {
  const BareCase& row = GetParam();
  const Bytes packet = make_packet(row.source, row.destination);
  TestRouter router(kAlice);
  EXPECT_EQ(router.get_outcome(row.origin, packet), row.expected);
  router.snapshot.authorization.lease_deadline = router.now.boot;
  EXPECT_EQ(router.get_outcome(row.origin, packet), row.expected_without_lease);
  EXPECT_EQ(TestRouter(kBorders[0]).get_outcome(kOutside, packet), "missing_tag");
}

INSTANTIATE_TEST_SUITE_P(Rules, BarePacketTest, testing::ValuesIn(kBareCases),
                         [](const auto& entry) { return entry.param.name; });

struct TaggedDatagramTest : testing::Test {
  TaggedDatagramTest() {
    alice.forward_datagrams(kInside, {packet});
    bob.forward_datagrams(kOutside, {alice.exchange_control_datagrams(bob).at(0).bytes});
  }

  Bytes send_packet() { return sealer.seal_packet(0, alice.now.wall, packet); }

  Bytes packet = make_packet("10.1.1.1", "10.1.2.1");
  TestRouter alice{kAlice};
  TestRouter bob{kBob};
  DatagramSealer sealer = alice.make_sealer(kBob);
};

TEST_F(TaggedDatagramTest, MatchesDocumentedTestVector) {
  const std::string payload = "8037bd00000000014500001400000000001100000a0101010a010201";
  Bytes bytes(payload.size() / 2);
  parse_hex(payload, bytes);
  const Link& link = sealer.get_link(alice.now.wall);
  const Bytes datagram = DatagramSealer(link, 0x0100030405060708)
                             .seal_payload(DatagramType::kData, 0, alice.now.wall, bytes);

  EXPECT_EQ(format_hex(link.seeds.at(0).secret),
            "be00946d6f3324cab4c999fd4892d31e8679b5e8b101aaa08a41efeadcef0ec9");
  EXPECT_EQ(format_hex(datagram),
            "200000000000000218fae277bdb9f200010003040506070800000000"
            "4d20630789386196b6184d0f" +
                payload);
}

TEST_F(TaggedDatagramTest, DeliversOnce) {
  const Bytes datagram = send_packet();
  EXPECT_EQ(bob.forward_datagrams(kOutside, {datagram}).at(0).bytes, packet);
  EXPECT_EQ(bob.get_outcome(kOutside, datagram), "replay");
  EXPECT_EQ(alice.get_outcome(kOutside, datagram), "unknown_peer");
}

TEST_F(TaggedDatagramTest, PassesNoSiblingOfTheReceiver) {
  const Bytes datagram = alice.make_sealer(kBorders[0])
                             .seal_packet(0, alice.now.wall, make_packet("10.1.1.1", "10.2.0.1"));
  EXPECT_EQ(TestRouter(kBorders[0]).get_outcome(kOutside, datagram), "tag");
  EXPECT_EQ(TestRouter(kBorders[1]).get_outcome(kOutside, datagram), "tag_mismatch");
}

TEST(SiblingTest, CannotSendThroughAnotherRouterOfItsMember) {
  constexpr std::uint8_t kSibling = 0;
  AllianceState region = make_region();
  region.participants[1].routers.push_back(
      make_participant(Side::kLower, ParticipantKind::kMember, {{kSibling}}).routers[0]);
  TestRouter alice(kAlice);
  TestRouter sibling(kSibling);
  alice.install_state(Side::kUpper, region);
  sibling.install_state(Side::kUpper, region);
  DatagramSealer sealer = sibling.make_sealer(kAlice);
  const auto relay_packet = [&](std::string_view source, std::string_view destination) {
    return alice.get_outcome(
        kOutside, sealer.seal_packet(0, alice.now.wall, make_packet(source, destination)));
  };
  EXPECT_EQ(relay_packet("10.1.2.1", "10.1.1.1"), "deliver");
  EXPECT_EQ(relay_packet("10.1.1.1", "10.1.2.1"), "source_not_owned");
}

TEST_F(TaggedDatagramTest, DropsEveryFlippedBitAndTruncation) {
  // The stream is then known and busy, so its datagrams take the shortest way.
  bob.forward_datagrams(kOutside, {send_packet()});
  bob.forward_datagrams(kOutside, {send_packet()});
  const Bytes datagram = send_packet();
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes flipped = datagram;
    flipped[bit / 8] ^= 1 << bit % 8;
    const Bytes truncated(datagram.begin(), datagram.begin() + bit / 8);
    EXPECT_TRUE(bob.forward_datagrams(kOutside, {flipped, truncated}).empty()) << "bit=" << bit;
  }
  EXPECT_EQ(bob.forward_datagrams(kOutside, {datagram}).size(), 1);
}

TEST_F(TaggedDatagramTest, SkipsOptionalRecordsAndAcknowledgesNothingThatItCannotParse) {
  const auto take_acknowledgement_count = [&] {
    alice.now = bob.now = {bob.now.boot + 50ms, bob.now.wall + 50ms};
    bob.forward_datagrams(kOutside, {});
    return std::ranges::count_if(
        std::exchange(bob.control_outputs, {}), [](const PortOutput& output) {
          return load_tag_header(output.bytes).type == DatagramType::kAcknowledgement &&
                 output.bytes.size() > kTagHeaderSize;
        });
  };
  const auto send_behind_record = [&](Bytes payload) {
    const Bytes datagram = send_packet();
    payload.insert(payload.end(), datagram.begin() + kTagHeaderSize, datagram.end());
    take_acknowledgement_count();
    const std::string outcome = bob.get_outcome(
        kOutside, sealer.seal_payload(DatagramType::kData, 0, alice.now.wall, payload));
    return outcome + (take_acknowledgement_count() > 0 ? " acknowledged" : "");
  };
  EXPECT_EQ(send_behind_record({0x3f, 0, 2, 0xff, 0xff}), "deliver acknowledged");
  EXPECT_EQ(send_behind_record({0x40, 0, 2, 0xff, 0xff}), "malformed");
  EXPECT_EQ(send_behind_record({0x02, 1, 0}), "malformed");
}

TEST_F(TaggedDatagramTest, RejectsReplaysOfMoreStreamsThanTheIndexHadSpaceFor) {
  std::vector<Bytes> datagrams(30);
  for (Bytes& datagram : datagrams)
    datagram = alice.make_sealer(kBob).seal_packet(0, alice.now.wall, packet);
  EXPECT_EQ(bob.forward_datagrams(kOutside, datagrams).size(), datagrams.size());
  for (int round = 0; round < 4; ++round)
    EXPECT_TRUE(bob.forward_datagrams(kOutside, datagrams).empty());
}

TEST_F(TaggedDatagramTest, RejectsAFloodOfReplaysBeforeTheTagAndStillVerifiesTheOthers) {
  const Bytes replayed = send_packet();
  EXPECT_EQ(bob.forward_datagrams(kOutside, std::vector(64, replayed)).size(), 1);
  Bytes altered_replay = replayed;
  altered_replay.back() ^= 1;
  const Bytes genuine = send_packet();
  // It has the sequence number of `genuine`, which must stay acceptable.
  Bytes forged = genuine;
  forged.back() ^= 1;

  EXPECT_EQ(bob.forward_datagrams(kOutside, {altered_replay, forged, replayed, genuine}).size(), 1);

  EXPECT_EQ(bob.counters.drop_counts[static_cast<int>(DropReason::kTagMismatch)].get_value(), 1);
  EXPECT_EQ(bob.counters.drop_counts[static_cast<int>(DropReason::kReplay)].get_value(), 65);
}

TEST_F(TaggedDatagramTest, VerifiesEachDatagramOfGroup) {
  Bytes forged = send_packet();
  forged.back() ^= 1;
  const Bytes replayed = send_packet();
  std::vector<Bytes> datagrams{replayed, forged, replayed, send_packet()};
  // This one has a valid tag under the same key, and only its timestamp sets it apart.
  alice.now = make_instant(3s);
  datagrams.push_back(send_packet());
  alice.now = bob.now;
  EXPECT_EQ(bob.forward_datagrams(kOutside, datagrams).size(), 2);
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()),
            std::string("deliver") + "expired_timestamp" + "tag_mismatch" + "replay");
}

TEST_F(TaggedDatagramTest, AcceptsTimestampsWithinToleranceAcrossRotation) {
  const std::pair<Duration, const char*> rows[] = {{-1500ms - 1ns, "expired_timestamp"},
                                                   {-1500ms, "deliver"},
                                                   {1500ms, "deliver"},
                                                   {1500ms + 1ns, "future_timestamp"}};
  bob.now = make_instant(10s);
  for (const auto& [offset, expected] : rows) {
    alice.now = make_instant(10s + offset);
    EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), expected) << "offset=" << offset.count();
  }
}

TEST_F(TaggedDatagramTest, RequiresLeaseAndValidClock) {
  bob.now = make_instant(5s, 1min);
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), "clock_invalid");
  bob.now = make_instant(5s);
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), "deliver");
  bob.snapshot.authorization.lease_deadline = bob.now.boot;
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), "no_lease");
}

TEST_F(TaggedDatagramTest, RejectsWhatPreviousProcessCouldHaveAccepted) {
  alice.now = make_instant(0s, 1500ms);
  const Bytes captured = send_packet();
  for (const Duration clock_error : {0ms, 400ms, -1400ms}) {
    bob.now = make_instant(2s, clock_error);
    EXPECT_EQ(bob.get_outcome(kOutside, captured), "before_restart") << clock_error.count();
  }
}

TEST_F(TaggedDatagramTest, RejectsEvictedStreamAfterClockStepsBack) {
  const Bytes captured = send_packet();
  ASSERT_EQ(bob.get_outcome(kOutside, captured), "deliver");
  sealer = alice.make_sealer(kBob);
  alice.now = bob.now = make_instant(7s);
  // The window of the new stream must not contain the captured sequence number by chance.
  std::ignore = send_packet();
  ASSERT_EQ(bob.get_outcome(kOutside, send_packet()), "deliver");
  bob.now = make_instant(7s, -1s);
  bob.snapshot.authorization.reference_wall_offset = bob.now.get_wall_offset();
  EXPECT_EQ(bob.get_outcome(kOutside, captured), "replay");
}

TEST_F(TaggedDatagramTest, RejectsPacketsThatWereDividedByAnotherWorkerCount) {
  const Bytes datagram = alice.forward_datagrams(kInside, {packet}).at(0).bytes;
  EXPECT_EQ(TestRouter(kBob, {.worker_count = 2}).get_outcome(kOutside, datagram), "wrong_queue");
  EXPECT_EQ(TestRouter(kBob).get_outcome(kOutside, datagram), "deliver");
}

TEST_F(TaggedDatagramTest, BorderMarksEveryResentPacketAsDiverted) {
  const Bytes original = sealer.seal_packet(0, alice.now.wall, make_packet("10.1.1.1", "10.2.0.1"));
  Bytes payload(original.begin() + kTagHeaderSize, original.end());
  payload[0] |= Stamp::kResent >> 56;
  TestRouter border(kBorders[0]);
  TestRouter remote_border(kRemoteBorder);
  border.forward_datagrams(kOutside,
                           {alice.make_sealer(kBorders[0])
                                .seal_payload(DatagramType::kData, 0, alice.now.wall, payload)});

  const Bytes output = border.exchange_control_datagrams(remote_border).at(0).bytes;
  EXPECT_TRUE(
      Stamp{boost::endian::load_big_u64(&output[kTagHeaderSize])}.has_flag(Stamp::kDiverted));
}

TEST_F(TaggedDatagramTest, ResendsWithATagAfterTheDestinationStopsNeedingOne) {
  alice.forward_datagrams(kInside, {packet});
  AllianceState region = make_region();
  region.stages.unenforced = region.stages.untagged = make_ranges({"10.1.2.0/24"});
  for (TestRouter* router : {&alice, &bob}) {
    router->install_state(Side::kUpper, region);
    router->now = make_instant(5s + 70ms);
  }
  ASSERT_EQ(alice.get_outcome(kInside, packet), "upstreamtag");

  const std::vector outputs = alice.exchange_control_datagrams(bob);
  EXPECT_EQ(bob.get_outcome(kOutside, outputs.at(0).bytes), "deliver");
}

TEST_F(TaggedDatagramTest, TakesBackOnlyOwnPacketsFromTheirNextAlliance) {
  const auto return_packet = [&](std::uint8_t sender, const char* source, const char* destination) {
    DatagramSealer reflector = TestRouter(sender).make_sealer(kAlice);
    const Bytes datagram =
        reflector.seal_packet(0, alice.now.wall, make_packet(source, destination));
    Bytes payload(datagram.begin() + kTagHeaderSize, datagram.end());
    Stamp stamp{boost::endian::load_big_u64(payload.data())};
    stamp.mark_returning();
    boost::endian::store_big_u64(payload.data(), stamp.bits);
    return TestRouter(kAlice).get_outcome(
        kOutside, reflector.seal_payload(DatagramType::kData, 0, alice.now.wall, payload));
  };
  EXPECT_EQ(return_packet(kBorders[0], "10.1.1.1", "10.2.0.1"), "tag");
  EXPECT_EQ(return_packet(kBorders[0], "10.1.1.1", "10.1.2.1"), "source_not_owned");
  EXPECT_EQ(return_packet(kBorders[0], "10.1.2.1", "10.2.0.1"), "source_not_owned");
  EXPECT_EQ(return_packet(kBob, "10.1.1.1", "10.2.0.1"), "source_not_owned");
  EXPECT_EQ(return_packet(kBob, "10.1.1.1", "10.1.2.1"), "source_not_owned");
}

TEST_F(TaggedDatagramTest, BindsKeyToSourceAndSide) {
  struct Row {
    std::uint8_t sender;
    const char* source;
    const char* destination;
    const char* expected;
  };
  const Row rows[] = {{kBob, "10.1.2.1", "10.2.0.1", "tag"},
                      {kBob, "10.1.1.1", "10.2.0.1", "source_not_owned"},
                      {kBob, "10.2.0.1", "10.1.1.1", "source_not_owned"},
                      {kBob, "192.0.2.1", "10.2.0.1", "source_not_owned"},
                      {kBob, "10.1.2.1", "10.1.1.1", "no_route"},
                      {kBob, "10.1.2.1", "192.0.2.1", "no_route"},
                      {kRemoteBorder, "10.2.0.1", "10.1.1.1", "tag"},
                      {kRemoteBorder, "10.1.2.1", "10.1.1.1", "source_not_owned"},
                      {kBorders[1], "10.1.2.1", "10.1.1.1", "no_route"},
                      {kBorders[1], "10.1.3.1", "10.1.1.1", "source_not_owned"}};
  for (const auto& [sender, source, destination, expected] : rows) {
    const Bytes datagram = TestRouter(sender)
                               .make_sealer(kBorders[0])
                               .seal_packet(0, alice.now.wall, make_packet(source, destination));
    EXPECT_EQ(TestRouter(kBorders[0]).get_outcome(kOutside, datagram), expected)
        << "sender=" << int{sender} << " source=" << source << " destination=" << destination;
  }
}

TEST_F(TaggedDatagramTest, ClassifiesEachPacketOfBundle) {
  Bytes payload;
  for (const Bytes& bundled : {make_packet("10.2.0.1", "10.1.2.1"), packet}) {
    const Bytes datagram = sealer.seal_packet(0, alice.now.wall, bundled);
    payload.insert(payload.end(), datagram.begin() + kTagHeaderSize, datagram.end());
  }
  EXPECT_EQ(bob.get_outcome(kOutside,
                            sealer.seal_payload(DatagramType::kData, 0, alice.now.wall, payload)),
            std::string("deliver") + "source_not_owned");
}

TEST_F(TaggedDatagramTest, AcceptsOldSeedUntilRemovedAndThenMemberUntilRemoved) {
  const Bytes old_seed_datagram = send_packet();
  AllianceState state = make_region();
  std::vector<Seed>& seeds = state.participants[1].routers[0].seeds;
  seeds.push_back({1, seeds[0].exchange_key, {42}, SeedPhase::kPending});
  bob.install_state(Side::kUpper, state);
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), "deliver");

  seeds.erase(seeds.begin());
  alice.install_state(Side::kUpper, state);
  sealer = alice.make_sealer(kBob);
  const Bytes new_seed_datagram = send_packet();
  EXPECT_EQ(bob.get_outcome(kOutside, new_seed_datagram), "deliver");
  bob.install_state(Side::kUpper, state);
  EXPECT_EQ(bob.get_outcome(kOutside, old_seed_datagram), "unknown_seed");
  EXPECT_EQ(bob.get_outcome(kOutside, new_seed_datagram), "replay");

  state.participants.erase(state.participants.begin() + 1);
  bob.install_state(Side::kUpper, state);
  EXPECT_EQ(bob.get_outcome(kOutside, send_packet()), "unknown_peer");
  EXPECT_EQ(bob.get_outcome(kOutside, packet), "missing_tag");
}

RC_GTEST_FIXTURE_PROP(TaggedDatagramTest, KeepsFlowsIntactAndInOrderWithinMtu, ()) {
  constexpr std::size_t kFlowOffset = kIpv4HeaderSize + 1;
  const auto sizes = *rc::gen::scale(
      5, rc::gen::container<std::vector<int>>(rc::gen::element(64, 65, 576, 1400, 1432)));
  std::vector<Bytes> packets;
  std::map<int, std::vector<Bytes>> expected_flows;
  for (const int size : sizes) {
    Bytes& added =
        packets.emplace_back(make_packet("10.1.1.1", "10.1.2.1", *rc::gen::inRange(0, 9), size));
    boost::endian::store_big_u16(&added[size - 2], packets.size());
    expected_flows[added[kFlowOffset]].push_back(added);
  }
  std::vector<Bytes> datagrams;
  for (const PortOutput& output : alice.forward_datagrams(kInside, packets)) {
    RC_ASSERT(kIpv4HeaderSize + kUdpHeaderSize + output.bytes.size() <= 1280U);
    datagrams.push_back(output.bytes);
  }
  std::map<int, std::vector<Bytes>> flows;
  for (const PortOutput& output : bob.forward_datagrams(kOutside, datagrams)) {
    flows[output.bytes[kFlowOffset]].push_back(output.bytes);
  }
  RC_ASSERT(flows == expected_flows);
}

}  // namespace
}  // namespace zanmere
