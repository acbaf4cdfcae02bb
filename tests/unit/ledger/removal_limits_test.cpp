#include "ledger/core/removal_limits.h"

#include "alliance/state_limits.h"
#include "support/input_error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

TEST(RemovalLimitsTest, UnconfirmedRemovalsBeyondTheLimitsBlockOnlyAdditions) {
  Ledger ledger = TestAlliance("root", {add_member("a", "10.0.0.0/24")}).ledger;
  const std::vector<Change> addition{AddParticipant{"b"}};
  ledger.removals.resize(kMaxParticipantCount - 1);
  EXPECT_NO_THROW(validate_removal_backlog(ledger, addition));

  ledger.removals.emplace_back();
  EXPECT_INPUT_ERROR(validate_removal_backlog(ledger, addition), "10001 participants");
  EXPECT_NO_THROW(validate_removal_backlog(ledger, {RemoveParticipant{"a"}}));

  const PrefixList prefixes(
      list_isolated_addresses("11.0.0.0/8", get_max_prefix_count(kNewestVersion) / 1'000));
  ledger.removals.assign(1'000, {.participant = {.prefixes = prefixes}});
  EXPECT_INPUT_ERROR(validate_removal_backlog(ledger, addition), "2000001 prefixes");
}

TEST(RemovalLimitsTest, HigherLimitsApplyFromTheirActivation) {
  AllianceState empty = TestAlliance("root", {add_member("a", "10.0.0.0/24")}).ledger.state;
  AllianceState state = empty;
  state.participants.back().prefixes = PrefixList(list_isolated_addresses("2400::/16", 750'001));
  state.participants.back().owned = RangeSet(state.participants.back().prefixes.to_vector());
  state.active_version = kLargeTableVersion;
  EXPECT_NO_THROW(validate_state(state));
  EXPECT_NO_THROW(validate_growth(empty, state));

  state.active_version = kProtocolVersion4;
  EXPECT_INPUT_ERROR(validate_state(state), "limit of 750000");
  EXPECT_INPUT_ERROR(validate_growth(empty, state), "limit of 33554432");
}

TEST(RemovalLimitsTest, UnconfirmedRemovalAtMostDoublesTheLedger) {
  const TestAlliance root("root", {add_child("east", "2a00::/16")});
  std::vector<Prefix> prefixes(1'000);
  for (int index = 0; Prefix & prefix : prefixes)
    prefix = parse_prefix(fmt::format("2a00:0:{:x}::/48", 2 * index++));
  TestAlliance east("east", {AddParticipant{"a", prefixes}}, &root);
  const std::size_t initial_size = encode_ledger(east.ledger).size();

  ASSERT_FALSE(east.submit_change(RemoveParticipant{"a"}).refusal);

  EXPECT_LT(encode_ledger(east.ledger).size(), 2 * initial_size);
}

TEST(RemovalLimitsTest, FullLedgerFitsIntoAMessageAfterTheLargestGrant) {
  // A thousandth of the most IPv6 prefixes that each of the two alliances accepts.
  constexpr std::size_t kScale = 1'000;
  const auto list_prefixes = [](int first_group, int count) {
    std::vector<Prefix> prefixes(count);
    for (int index = 0; Prefix & prefix : prefixes)
      prefix = parse_prefix(fmt::format("{}:1:{:x}::/48", first_group, 2 * index++));
    return prefixes;
  };
  std::vector<Prefix> delegated = list_prefixes(2600, 818);
  delegated.push_back(parse_prefix("2400::/16"));
  AddParticipant child = add_child("east", "2400::/16");
  child.prefixes = delegated;
  const TestAlliance root("root", {child});
  TestAlliance east("east", {AddParticipant{"a", list_prefixes(2400, 1'368)}}, &root);

  ASSERT_FALSE(east.submit_change(RemoveParticipant{"a"}).refusal);

  EXPECT_LT(kScale * encode_ledger(east.ledger).size(), kMaxMessageSize);
}

}  // namespace
}  // namespace zanmere
