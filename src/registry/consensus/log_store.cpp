#include "registry/consensus/log_store.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {

std::future<std::string> LogStore::start_update(LogUpdate update) {
  WriteTask task([this, update = std::move(update)]() -> std::string {
    try {
      save_update(update);
      return {};
    } catch (const StorageError& error) {
      return error.what();
    }
  });
  std::future<std::string> result = task.get_future();
  run_write(std::move(task));
  return result;
}

void create_group(LogStore& store, ByteView snapshot, const ArchiveSource& read_records) {
  // libraft takes a snapshot at index 1 for a log entry, and never sends it to an empty follower.
  constexpr LogPosition kFirstPosition{.term = 1, .index = 2};

  const StoredLog log = store.load_log();
  if (log.snapshot_position.index != 0) {
    throw InputError("the data directory already holds a registry, with log index {}",
                     log.snapshot_position.index + log.entries.size());
  }
  ArchivePage page;
  while (read_records && !(page.records = read_records()).empty()) {
    store.save_update({.vote = log.vote,
                       .first_index = 1,
                       .archive_page = std::exchange(page, {page.get_end_index()})});
  }
  store.save_update({.vote = {.term = std::max(log.vote.term, kFirstPosition.term)},
                     .snapshot_position = kFirstPosition,
                     .snapshot = Bytes(snapshot.begin(), snapshot.end()),
                     .first_index = kFirstPosition.index + 1,
                     .snapshot_record_count = page.first_index,
                     .archive_page = page});
}

}  // namespace zanmere
