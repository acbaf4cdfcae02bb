#include <gtest/gtest.h>

#include <fstream>

#include "registry/consensus/sqlite_log_store.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

TEST(ArchiveIndexTest, DamagedEntryNeverHidesARecord) {
  constexpr std::size_t kRecordCount = 300;
  constexpr std::size_t kRowIdOffset = sizeof(Digest);
  const TemporaryDirectory parent_directory;
  const std::filesystem::path directory = parent_directory.get_path() / "data";
  std::vector<ArchiveRecord> records;
  while (records.size() < kRecordCount)
    records.push_back({compute_digest(as_bytes(std::to_string(records.size()))), {1}});
  {
    SqliteLogStore store(directory);
    create_group(store, as_bytes("state"),
                 [remaining = records]() mutable { return std::exchange(remaining, {}); });
  }
  std::fstream file(directory / "log.sqlite");
  const std::string content(std::istreambuf_iterator<char>(file), {});

  std::size_t error_count = 0;
  const auto check_lookup = [&](const ArchiveRecord& record, std::size_t offset) {
    file.seekp(offset).put(static_cast<char>(content[offset] ^ 0x40)).flush();
    try {
      EXPECT_EQ(SqliteLogStore(directory).find_record(record.key, kRecordCount), record.value);
    } catch (const StorageError&) {
      ++error_count;
    }
    file.seekp(offset).put(content[offset]).flush();
  };
  for (std::size_t index = 2; index < kRecordCount; index += 15) {
    const std::string_view key = as_text(records[index].key);
    for (const std::size_t key_offset : {content.find(key), content.rfind(key)}) {
      for (const std::size_t offset : {std::size_t{0}, std::size_t{20}, kRowIdOffset})
        check_lookup(records[index], key_offset + offset);
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace zanmere
