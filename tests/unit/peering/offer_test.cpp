#include <gtest/gtest.h>

#include "peering/offer_checker.h"
#include "peering/offer_collector.h"
#include "peering/peer_config.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {
namespace {

/// Returns `ipv4_count` and `ipv6_count` ranges, whose sizes grow with their addresses.
RangeSet make_scattered_ranges(std::uint32_t ipv4_count, std::uint32_t ipv6_count) {
  std::vector<Ipv4Range> ipv4(ipv4_count);
  std::vector<Ipv6Range> ipv6(ipv6_count);
  for (std::uint32_t index = 0; index < ipv4_count; ++index)
    ipv4[index] = {index << 16, (index << 16) + index};
  for (Uint128 index = 0; index < ipv6_count; ++index)
    ipv6[index] = {index << 64, (index << 64) + index};
  return {ipv4, ipv6};
}

TEST(OfferTest, PartsKeepTheirContentAndFitASignal) {
  for (const auto& [ipv4_count, ipv6_count, expected_count] : {std::tuple(1, 0, 1),
                                                               {0, 1, 1},
                                                               {125, 1, 126},
                                                               {126, 40, 166},
                                                               {8000, 0, 8000},
                                                               {9000, 0, 8000},
                                                               {0, 3000, 1984},
                                                               {9000, 1, 7876},
                                                               {9000, 3000, 4992},
                                                               {1, 3000, 1954}}) {
    const RangeSet addresses = make_scattered_ranges(ipv4_count, ipv6_count);
    const std::vector<OfferPart> parts = split_addresses(addresses);
    for (const OfferPart& part : parts) {
      const Bytes body = encode_offer_answer(7, part);
      EXPECT_LE(body.size(), kMaxSignalBodySize);
      EXPECT_EQ(parse_offer_answer(body).part, part);
    }
    const RangeSet offered = join_addresses(parts);
    EXPECT_EQ(offered.get_range_count(), expected_count);
    EXPECT_TRUE((offered - addresses).empty());
  }
  EXPECT_TRUE(join_addresses(split_addresses(make_scattered_ranges(9000, 0)))
                  .contains(Address{Family::kIpv4, 8999 << 16}));
}

TEST(OfferTest, RefusesInvalidParts) {
  const OfferPart valid{.index = 1, .count = 2, .ipv4_ranges = {{1, 2}}};
  Bytes body = encode_offer_answer(7, valid);
  EXPECT_EQ(format_hex(body), "0000000000000007010201000000000100000002");
  EXPECT_THROW(std::ignore = parse_offer_answer(ByteView(body).first(body.size() - 1)), InputError);
  body.push_back(0);
  EXPECT_THROW(std::ignore = parse_offer_answer(body), InputError);
  for (const OfferPart& part : {OfferPart{.index = 2, .count = 2},
                                {.index = 1, .count = 65},
                                {.count = 1, .key = {.selector = 16}},
                                {.count = 1, .ipv4_ranges = {{2, 1}}},
                                {.count = 1, .ipv4_ranges = std::vector<Ipv4Range>(126)}})
    EXPECT_THROW(std::ignore = parse_offer_answer(encode_offer_answer(7, part)), InputError);
}

TEST(OfferTest, OfferableAddresses) {
  const Participant member{
      .owned = make_ranges({"10.1.1.0/24", "64:ff9b::/96", "2002:a01:100::/48"}),
      .sendable = make_ranges({"10.1.2.0/25"}),
      .receivable = make_ranges({"10.1.1.0/25", "10.1.2.0/26"})};
  EXPECT_EQ(get_offerable_addresses(member), make_ranges({"10.1.1.128/25"}));
}

class OfferCollectorTest : public testing::Test {
 protected:
  static constexpr ParticipantId kEdge{1};

  std::vector<OfferPart> make_offer(const SigningKey& sender, const PublicKey& receiver,
                                    std::uint8_t selector = 0) const {
    std::vector<OfferPart> parts = split_addresses(addresses_);
    parts[0].key = sign_offer(sender, receiver, selector, {selector}, compute_offer_digest(parts));
    return parts;
  }
  /// Waits for the next request.
  OfferRequest take_request() {
    const SecretSource draw_secret = [this] { return Secret{++request_count_}; };
    while (true) {
      now_ = std::max(now_, collector_.get_deadline());
      if (const std::optional request = collector_.poll(now_, draw_secret)) return *request;
    }
  }
  void answer_request(const OfferRequest& request, std::span<const OfferPart> parts,
                      ParticipantId voucher = kEdge) {
    for (const OfferPart& part : parts)
      collector_.handle_answer({request.challenge, part}, voucher, now_);
  }
  [[nodiscard]] BootTime get_offer_deadline() const {
    return collector_.get_offer() ? collector_.get_offer()->deadline->load() : BootTime::min();
  }

  const SigningKey own_ = make_signing_key({1});
  const SigningKey peer_ = make_signing_key({2});
  const RangeSet addresses_ = make_scattered_ranges(300, 0);
  const std::vector<OfferPart> parts_ = make_offer(peer_, own_.public_key);
  OfferCollector collector_{own_.public_key, peer_.public_key};
  BootTime now_{1h};
  std::uint8_t request_count_ = 0;
};

TEST_F(OfferCollectorTest, OfferEndsWithItsOldestChallenge) {
  const OfferRequest first = take_request();
  const BootTime first_time = now_;
  answer_request(first, std::span(parts_).first(2));
  EXPECT_EQ(collector_.get_offer(), nullptr);
  const OfferRequest second = take_request();
  EXPECT_EQ(now_, first_time + 250ms);
  EXPECT_EQ(second.required_parts & 7, 4);
  now_ += 500ms;
  answer_request(second, parts_);
  EXPECT_EQ(get_offer_deadline(), first_time + kOfferLifetime);
  EXPECT_EQ(collector_.get_offer()->addresses, addresses_);

  const std::shared_ptr<const Offer> offer = collector_.get_offer();
  const OfferRequest third = take_request();
  EXPECT_EQ(now_, first_time + 1s);
  answer_request(third, std::span(parts_).first(2));
  EXPECT_EQ(get_offer_deadline(), first_time + 250ms + kOfferLifetime);
  EXPECT_EQ(collector_.get_offer(), offer);
  while (collector_.get_offer()) std::ignore = take_request();
  EXPECT_EQ(now_, first_time + 250ms + kOfferLifetime);
}

TEST_F(OfferCollectorTest, IgnoresUnknownAndExpiredChallenges) {
  const OfferRequest request = take_request();
  answer_request({request.challenge + 1}, parts_);
  now_ += kOfferLifetime;
  answer_request(request, parts_);
  EXPECT_EQ(collector_.get_offer(), nullptr);
}

TEST_F(OfferCollectorTest, NeedsThePeersSignatureForThisRouterAndTheseRanges) {
  const SigningKey other = make_signing_key({3});
  std::vector<OfferPart> extended = parts_;
  extended.back().ipv4_ranges.push_back({~1U, ~0U});
  std::vector<OfferPart> rekeyed = parts_;
  rekeyed.front().key.exchange_key = {9};
  for (const auto& parts : {make_offer(other, own_.public_key), make_offer(peer_, other.public_key),
                            extended, rekeyed}) {
    answer_request(take_request(), parts);
    EXPECT_EQ(collector_.get_offer(), nullptr);
  }
  answer_request(take_request(), parts_);
  EXPECT_NE(collector_.get_offer(), nullptr);
}

TEST_F(OfferCollectorTest, OtherPartRenewsNothing) {
  // A border has checked only the ranges that the part has.
  std::vector<OfferPart> reduced = parts_;
  reduced.back().ipv4_ranges.pop_back();
  for (const auto& [parts, voucher] : {std::pair(reduced, kEdge), {parts_, ParticipantId{2}}}) {
    while (!collector_.get_offer()) answer_request(take_request(), parts_);
    const std::shared_ptr<OfferDeadline> deadline = collector_.get_offer()->deadline;
    const BootTime previous_deadline = *deadline;
    answer_request(take_request(), parts, voucher);
    EXPECT_EQ(deadline->load(), previous_deadline);
  }
}

TEST_F(OfferCollectorTest, DelayedPartDoesNotReplaceANewerOffer) {
  const OfferRequest first = take_request();
  answer_request(take_request(), make_offer(peer_, own_.public_key, 5));
  answer_request(first, parts_);
  ASSERT_NE(collector_.get_offer(), nullptr);
  EXPECT_EQ(collector_.get_offer()->key.selector, 5);
}

TEST_F(OfferCollectorTest, SilentPeerGetsOneRequestPerSecond) {
  for (int count = 0; count < 20; ++count) std::ignore = take_request();
  const BootTime time = now_;
  const std::uint8_t attempt = collector_.get_attempt();
  std::ignore = take_request();
  EXPECT_EQ(now_, time + 1s);
  EXPECT_NE(collector_.get_attempt(), attempt);
}

TEST(PeerConfigTest, RefusesDuplicatesAndExcess) {
  const auto make_peers = [](std::uint8_t peer_count, std::uint8_t router_count) {
    std::vector<PeerConfig> peers;
    for (std::uint8_t peer = 0; peer < peer_count; ++peer) {
      peers.push_back({fmt::format("peer{}", peer)});
      for (std::uint8_t router = 0; router < router_count; ++router)
        peers.back().routers.push_back({"router", {0, peer, router}});
    }
    return peers;
  };
  EXPECT_NO_THROW(validate_peers(make_peers(64, 2)));
  for (const auto& [peer_count, router_count] : {std::pair(65, 1), {43, 3}, {1, 0}, {1, 17}})
    EXPECT_THROW(validate_peers(make_peers(peer_count, router_count)), InputError);
  std::vector<PeerConfig> peers = make_peers(2, 1);
  peers[1].name = peers[0].name;
  EXPECT_THROW(validate_peers(peers), InputError);
  peers = make_peers(2, 1);
  peers[1].routers[0].signing_key = {0x80, 0, 0, 0, 1};
  EXPECT_THROW(validate_peers(peers), InputError);
}

}  // namespace
}  // namespace zanmere
