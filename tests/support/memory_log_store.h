#pragma once

#include <algorithm>

#include "registry/consensus/log_store.h"

namespace zanmere {

/// A simulated disk. Assigning to `log` wipes or restores it.
struct MemoryLogStore final : LogStore {
  StoredLog log;
  bool is_full = false;
  std::size_t write_count = 0;

  StoredLog load_log() override { return log; }

  void save_update(const LogUpdate& update) override {
    if (is_full) throw StorageError("the disk is full");
    ++write_count;
    const auto find_entry = [&](std::uint64_t index) {
      const std::size_t offset = index - log.snapshot_position.index - 1;
      return log.entries.begin() + std::min(offset, log.entries.size());
    };
    log.entries.erase(find_entry(update.first_index), log.entries.end());
    log.entries.erase(log.entries.begin(), find_entry(update.snapshot_position.index + 1));
    log.entries.insert(log.entries.end(), update.entries.begin(), update.entries.end());
    log.vote = update.vote;
    log.snapshot_position = update.snapshot_position;
    if (update.snapshot) log.snapshot.assign(update.snapshot->begin(), update.snapshot->end());
  }
};

}  // namespace zanmere
