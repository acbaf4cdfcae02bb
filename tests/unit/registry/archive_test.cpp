#include "registry/consensus/archive.h"

#include <gtest/gtest.h>

#include "support/memory_log_store.h"

namespace zanmere {
namespace {

TEST(ArchiveTest, RecordsOfUnfinishedTransferAppearOnceAndOnlyWithTheirCommands) {
  const std::vector<ArchiveRecord> records{{{1}, {1}}, {{2}, {2}}, {{3}, {3}}};
  MemoryLogStore store;
  store.log.records = {records[0]};
  Archive archive(store, 1);
  EXPECT_FALSE(archive.add_page({2, {records[2]}}));
  EXPECT_TRUE(archive.add_page({0, {records[0], records[1]}}));

  for (const ArchiveRecord& record : records) {
    EXPECT_EQ(archive.find_record(record.key), std::nullopt);
    archive.append_record(record);
    EXPECT_EQ(archive.find_record(record.key), record.value);
  }
  EXPECT_EQ(archive.read_page(0, SIZE_MAX).records, records);
}

}  // namespace
}  // namespace zanmere
