#include "lease/position_query.h"

#include <gtest/gtest.h>

#include "control/messages.h"
#include "control/transport.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

class PositionQueryTest : public testing::Test {
 protected:
  static constexpr AllianceId kAllianceId{1};
  static constexpr Digest kChallenge{2};
  static constexpr int kContext = 3;

  PositionQueryTest() {
    queries.insert_query({.challenge = kChallenge, .routers = {key.public_key}}, kContext, {});
  }

  const SigningKey key = make_named_key("a");
  const PositionReport report = sign_position({.challenge = kChallenge}, kAllianceId, key);
  PendingPositionQueries<int> queries;
};

TEST_F(PositionQueryTest, MatchesOnlyTheFirstAnswerOfAListedRouter) {
  for (const PositionReport& unrequested :
       {sign_position({.challenge = {9}}, kAllianceId, key),
        sign_position(report, kAllianceId, make_named_key("b"))})
    EXPECT_TRUE(queries.match_report(unrequested, kAllianceId).empty());
  EXPECT_EQ(queries.match_report(report, kAllianceId), std::vector{kContext});
  EXPECT_TRUE(queries.match_report(report, kAllianceId).empty());
}

TEST_F(PositionQueryTest, RelayCannotAlterOrReuseAReport) {
  std::vector forgeries(3, report);
  ++forgeries[0].version.revision;
  ++forgeries[1].process_id;
  ++forgeries[2].digest[0];
  forgeries.push_back(sign_position(report, AllianceId{9}, key));
  forgeries.emplace_back(sign_position({}, kAllianceId, key)).challenge = kChallenge;
  for (const PositionReport& forgery : forgeries)
    EXPECT_THROW(queries.match_report(forgery, kAllianceId), InputError);
  EXPECT_EQ(queries.match_report(report, kAllianceId), std::vector{kContext});
}

TEST_F(PositionQueryTest, LargestQueryFitsARoutersMessage) {
  PositionQuery query{.challenge = kChallenge,
                      .routers = std::vector(kMaxQueriedRouterCount, key.public_key)};
  EXPECT_LE(encode_message(query).size(), kMaxUnadmittedMessageSize);
  query.routers.emplace_back();
  EXPECT_THROW(queries.insert_query(query, kContext, {}), InputError);
}

}  // namespace
}  // namespace zanmere
