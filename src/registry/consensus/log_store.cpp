#include "registry/consensus/log_store.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {

void create_group(LogStore& store, ByteView snapshot) {
  // libraft takes a snapshot at index 1 for a log entry, and never sends it to an empty follower.
  constexpr LogPosition kFirstPosition{.term = 1, .index = 2};

  const StoredLog log = store.load_log();
  if (log.snapshot_position.index != 0) {
    throw InputError("the data directory already holds a registry, with log index {}",
                     log.snapshot_position.index + log.entries.size());
  }
  store.save_update({.vote = {.term = std::max(log.vote.term, kFirstPosition.term)},
                     .snapshot_position = kFirstPosition,
                     .snapshot = snapshot,
                     .first_index = kFirstPosition.index + 1});
}

}  // namespace zanmere
