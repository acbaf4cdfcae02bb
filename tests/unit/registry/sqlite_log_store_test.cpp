#include "registry/consensus/sqlite_log_store.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "base/error.h"
#include "registry/consensus/archive.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

class SqliteLogStoreTest : public testing::Test {
 protected:
  SqliteLogStoreTest() { create_group(store.emplace(directory), as_bytes("initial")); }

  StoredLog reopen_store() { return store.emplace(directory).load_log(); }

  void save_entries(std::uint64_t first_index, const std::vector<LogEntry>& entries) {
    store->save_update({{3, 1}, {1, 2}, std::nullopt, first_index, entries});
  }

  /// Closes the store and changes the first byte of `text` in its file.
  void corrupt_text(std::string_view text) {
    store.reset();
    std::fstream file(directory / "log.sqlite");
    const std::string content(std::istreambuf_iterator<char>(file), {});
    file.seekp(content.find(text)).put('?');
  }

  TemporaryDirectory parent_directory;
  const std::filesystem::path directory = parent_directory.get_path() / "data";
  std::optional<SqliteLogStore> store;
};

TEST_F(SqliteLogStoreTest, CreatesPrivateDirectory) {
  EXPECT_EQ(status(directory).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(SqliteLogStoreTest, NewStoreIsEmpty) {
  EXPECT_EQ(SqliteLogStore(directory / "new").load_log(), StoredLog());
}

TEST_F(SqliteLogStoreTest, RefusesSecondGroup) {
  EXPECT_THROW(create_group(*store, as_bytes("other")), InputError);
  EXPECT_EQ(as_text(reopen_store().snapshot), "initial");
}

TEST_F(SqliteLogStoreTest, ReplacesSuffix) {
  save_entries(3, {{2}, {2, Bytes{1}}, {2, Bytes{2}}});
  save_entries(4, {{3, Bytes()}});
  const StoredLog log = reopen_store();
  EXPECT_EQ(log.vote, (Vote{3, 1}));
  EXPECT_EQ(log.entries, (std::vector<LogEntry>{{2}, {3, Bytes()}}));
}

TEST_F(SqliteLogStoreTest, CompactionKeepsLaterEntriesAndFreesSpace) {
  save_entries(3, {{2, Bytes(20 << 20)}, {2, Bytes{7}}});
  store->save_update({{3}, {2, 3}, Bytes{9}, 5});
  EXPECT_EQ(reopen_store(), (StoredLog{{3}, {2, 3}, {9}, {{2, Bytes{7}}}}));
  EXPECT_LT(std::filesystem::file_size(directory / "log.sqlite"), 64 << 10);
}

TEST_F(SqliteLogStoreTest, FindsArchiveRecordsAfterReopeningAndReportsCorruptOnes) {
  const ByteView value = as_bytes("second record");
  const std::vector<ArchiveRecord> expected{{{1}, {7}}, {{2}, {value.begin(), value.end()}}};
  store->save_update({.snapshot_position = {1, 2},
                      .first_index = 3,
                      .snapshot_record_count = 1,
                      .archive_page = {0, expected}});
  const StoredLog log = reopen_store();
  EXPECT_EQ(log.snapshot_record_count, 1);
  Archive archive(*store, expected.size());
  archive.restore_record_count(2);
  EXPECT_EQ(archive.read_page(0, SIZE_MAX).records, expected);
  EXPECT_EQ(archive.read_page(0, 0).records, std::vector{expected[0]});
  EXPECT_EQ(archive.find_record({2}), expected[1].value);
  EXPECT_EQ(store->find_record({2}, 1), std::nullopt);

  corrupt_text("second record");
  EXPECT_THAT([&] { return store.emplace(directory).find_record({2}, 2); },
              ThrowsMessage<StorageError>(HasSubstr("log.sqlite is corrupt")));
}

TEST_F(SqliteLogStoreTest, RefusesSecondUser) {
  store.emplace(directory);
  EXPECT_THAT([&] { SqliteLogStore second_store(directory); },
              ThrowsMessage<StorageError>(HasSubstr("another process is using the directory")));
}

TEST_F(SqliteLogStoreTest, ReportsCorruptRecord) {
  corrupt_text("initial");
  EXPECT_THAT([&] { reopen_store(); },
              ThrowsMessage<StorageError>(
                  AllOf(HasSubstr("log.sqlite is corrupt"), HasSubstr("checksum"))));
}

TEST_F(SqliteLogStoreTest, ReportsCorruptFileHeader) {
  corrupt_text("SQLite format");
  EXPECT_THAT([&] { reopen_store(); },
              ThrowsMessage<StorageError>(HasSubstr("log.sqlite is corrupt")));
}

TEST_F(SqliteLogStoreTest, FailedWriteNamesItsCauseChangesNothingAndCanBeRepeated) {
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit low_limit{1 << 10, original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);

  // A small write fails in COMMIT, and one that exceeds the page cache fails earlier.
  for (const std::size_t size : {1, 1 << 20}) {
    const std::vector<LogEntry> entries{{2, Bytes(size)}};
    const StoredLog original_log = store->load_log();
    std::string message;
    setrlimit(RLIMIT_FSIZE, &low_limit);
    try {
      save_entries(3, entries);
    } catch (const StorageError& error) {
      message = error.what();
    }
    setrlimit(RLIMIT_FSIZE, &original_limit);
    EXPECT_THAT(message, HasSubstr("log.sqlite: disk I/O error: File too large"));
    EXPECT_EQ(store->load_log(), original_log);

    save_entries(3, entries);
    EXPECT_EQ(reopen_store().entries, entries);
  }
}

}  // namespace
}  // namespace zanmere
