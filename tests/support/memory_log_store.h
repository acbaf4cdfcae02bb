#pragma once

#include <algorithm>

#include "registry/consensus/log_store.h"

namespace zanmere {

struct DiskImage : StoredLog {
  std::vector<ArchiveRecord> records;
};

/// A simulated disk. Assigning to `log` wipes or restores it.
struct MemoryLogStore final : LogStore {
  DiskImage log;
  bool is_full = false;
  std::size_t write_count = 0;
  /// If set, takes each write, and completes it by calling it. Destroying it instead loses it.
  std::function<void(WriteTask)> defer_write;

  StoredLog load_log() override { return log; }
  Bytes read_snapshot() override { return log.snapshot; }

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
    if (update.snapshot) log.snapshot = *update.snapshot;
    log.records.resize(update.archive_page.first_index);
    std::ranges::copy(update.archive_page.records, std::back_inserter(log.records));
    log.snapshot_record_count = update.snapshot_record_count;
  }

  void run_write(WriteTask write) override {
    defer_write ? defer_write(std::move(write)) : write();
  }

  std::optional<Bytes> find_record(const Digest& key, std::uint64_t end_index) override {
    const auto records = std::span(log.records).first(end_index);
    const auto match = std::ranges::find(records, key, &ArchiveRecord::key);
    return match == records.end() ? std::nullopt : std::optional(match->value);
  }

  void read_records(std::uint64_t first_index, std::uint64_t end_index,
                    const RecordVisitor& visit) override {
    while (first_index < end_index && visit(log.records.at(first_index))) ++first_index;
  }
};

}  // namespace zanmere
