#include <gtest/gtest.h>

#include "control/messages.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

TEST(LargeLedgerTest, SnapshotAndReplyDecodeWithAnyNumberOfUnconfirmedRemovals) {
  constexpr std::size_t kRemovalCount = 100'000;
  Ledger ledger = TestAlliance("root", {}).ledger;
  // An empty removal has the shortest encoding, and so needs the most memory per byte.
  ledger.removals.resize(kRemovalCount);

  EXPECT_EQ(decode_ledger(encode_ledger(ledger)).removals.size(), kRemovalCount);
  const auto reply = decode_known_reply(encode_message(LedgerReply{std::move(ledger)}));
  EXPECT_EQ(std::get<LedgerReply>(reply.value()).ledger.removals.size(), kRemovalCount);
}

}  // namespace
}  // namespace zanmere
