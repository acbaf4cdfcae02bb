#include "ledger/audit/audit_log.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

class AuditLogTest : public testing::Test {
 protected:
  AuditLogTest() {
    for (const Revision revision : {1, 4, 5, 6, 7})
      records.push_back(extend_audit_chain(ledger.audit_head, {revision}));
    ledger.state.version.revision = 7;
  }

  std::vector<Revision> read_revisions(std::uint64_t first_index = 0) {
    AuditReader reader(ledger.audit_head, first_index, [&](std::uint64_t index) {
      return std::vector(records.begin() + index,
                         records.begin() + std::min(index + 2, records.size()));
    });
    std::vector<Revision> revisions;
    reader.visit_records([&](const auto& record) { revisions.push_back(record.entry.revision); });
    return revisions;
  }

  Ledger ledger;
  std::vector<Bytes> records;
};

TEST_F(AuditLogTest, ReaderStopsAtItsHeadWhileTheChainGrows) {
  AuditHead later_head = ledger.audit_head;
  records.push_back(extend_audit_chain(later_head, {8}));
  EXPECT_EQ(read_revisions(), (std::vector<Revision>{1, 4, 5, 6, 7}));
}

TEST_F(AuditLogTest, StartIndexSkipsOnlyEarlierRevisions) {
  EXPECT_EQ(read_revisions(find_audit_start(ledger, 6)), (std::vector<Revision>{6, 7}));
  EXPECT_EQ(find_audit_start(ledger, 0), 0);
  EXPECT_TRUE(read_revisions(find_audit_start(ledger, UINT64_MAX)).empty());
}

TEST_F(AuditLogTest, ReaderDetectsEveryAlteredOrMissingRecord) {
  const std::vector<Bytes> original = records;
  for (std::size_t index = 0; index < original.size(); ++index) {
    records = original;
    AuditHead head{index, index == 0 ? Digest() : compute_digest(records[index - 1])};
    records[index] = extend_audit_chain(head, {99});
    EXPECT_THROW(read_revisions(), InputError) << "altered index=" << index;
    records.erase(records.begin() + index);
    EXPECT_THROW(read_revisions(), InputError) << "missing index=" << index;
  }
}

TEST(FullAuditLogTest, Version1EntriesAreReplayedWithTheLimitOfThatVersion) {
  constexpr std::size_t kLimit = 100'000;
  TestAlliance alliance("root", {});
  alliance.ledger.audit_log.resize(kLimit);
  SubmitRequest command{get_key("admin"), {"unsigned", {RotateSeed{}}}};
  apply_command(alliance.ledger, command);
  EXPECT_EQ(alliance.ledger.audit_log.size(), kLimit);

  command.request.idempotency_key = "signed";
  command.signed_request.emplace();
  apply_command(alliance.ledger, command);
  EXPECT_EQ(alliance.ledger.audit_log.size(), kLimit + 1);
}

}  // namespace
}  // namespace zanmere
