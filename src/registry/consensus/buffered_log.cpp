#include "registry/consensus/buffered_log.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace zanmere::consensus {

BufferedLog::BufferedLog(LogStore& store)
    : store_(store),
      log_(store.load_log()),
      archive_(store, log_.snapshot_record_count),
      durable_(describe_write(0, log_.snapshot_record_count)),
      started_(durable_) {}

LogPosition BufferedLog::get_last_position() const {
  return get_position(log_.snapshot_position.index + log_.entries.size());
}

LogPosition BufferedLog::get_position(std::uint64_t index) const {
  const std::uint64_t offset = index - log_.snapshot_position.index;
  check_invariant(offset <= log_.entries.size(), "the index is inside the log");
  return offset == 0 ? log_.snapshot_position : LogPosition{log_.entries[offset - 1].term, index};
}

std::span<const LogEntry> BufferedLog::get_entries_after(std::uint64_t index) const {
  return std::span(log_.entries).subspan(index - log_.snapshot_position.index);
}

void BufferedLog::set_vote(const Vote& vote) {
  is_dirty_ |= std::exchange(log_.vote, vote) != vote;
}

void BufferedLog::replace_entries(std::uint64_t first_index, std::span<LogEntry> entries) {
  log_.entries.resize(first_index - 1 - log_.snapshot_position.index);
  std::ranges::move(entries, std::back_inserter(log_.entries));
  invalidate_entries(first_index - 1);
}

void BufferedLog::compact_entries(std::uint64_t index, Bytes snapshot) {
  const LogPosition position = get_position(index);
  log_.entries.erase(log_.entries.begin(), log_.entries.end() - get_entries_after(index).size());
  log_.snapshot_position = position;
  log_.snapshot = std::move(snapshot);
  log_.snapshot_record_count = archive_.get_record_count();
  is_dirty_ = true;
}

void BufferedLog::install_snapshot(LogPosition position, Bytes snapshot,
                                   std::uint64_t record_count) {
  log_ = {.vote = log_.vote,
          .snapshot_position = position,
          .snapshot = std::move(snapshot),
          .snapshot_record_count = record_count};
  invalidate_entries(0);
}

bool BufferedLog::add_records(ArchivePage page) {
  if (!archive_.add_page(std::move(page))) return false;
  received_record_count_ = archive_.get_available_count();
  is_dirty_ |= received_record_count_ > started_.record_count;
  return true;
}

void BufferedLog::discard_unconfirmed_records() {
  const std::uint64_t count = std::max(archive_.get_record_count(), log_.snapshot_record_count);
  archive_.truncate_records(count);
  for (std::uint64_t* value :
       {&received_record_count_, &durable_.record_count, &started_.record_count})
    *value = std::min(*value, count);
}

bool BufferedLog::start_write() {
  if (is_writing() || !std::exchange(is_dirty_, false)) return false;
  const std::uint64_t clean_index = std::max(durable_.matching_index, log_.snapshot_position.index);
  const auto entries = get_entries_after(clean_index);
  LogUpdate update{.vote = log_.vote,
                   .snapshot_position = log_.snapshot_position,
                   .first_index = clean_index + 1,
                   .entries = {entries.begin(), entries.end()},
                   .snapshot_record_count = log_.snapshot_record_count,
                   .archive_page = {durable_.record_count}};
  if (log_.snapshot_position != durable_.snapshot_position) update.snapshot = log_.snapshot;
  if (update.snapshot || received_record_count_ > durable_.record_count)
    update.archive_page = archive_.copy_unsaved_records();
  started_ = describe_write(started_.number + 1, update.archive_page.get_end_index());
  result_ = store_.start_update(std::move(update));
  return true;
}

bool BufferedLog::finish_write() {
  if (!is_writing() || result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return false;
  if (const std::string error = result_.get(); !error.empty()) {
    is_dirty_ = true;
    throw StorageError(error);
  }
  durable_ = started_;
  archive_.mark_saved(durable_.record_count);
  return true;
}

Bytes BufferedLog::read_snapshot() const {
  return durable_.snapshot_position == log_.snapshot_position ? store_.read_snapshot()
                                                              : log_.snapshot;
}

void BufferedLog::release_snapshot() {
  if (durable_.snapshot_position == log_.snapshot_position) log_.snapshot = Bytes();
}

BufferedLog::Write BufferedLog::describe_write(std::uint64_t number,
                                               std::uint64_t record_count) const {
  return {.number = number,
          .vote = log_.vote,
          .snapshot_position = log_.snapshot_position,
          .last_position = get_last_position(),
          .matching_index = get_last_position().index,
          .record_count = record_count};
}

void BufferedLog::invalidate_entries(std::uint64_t index) {
  for (Write* write : {&durable_, &started_})
    write->matching_index = std::min(write->matching_index, index);
  is_dirty_ = true;
}

}  // namespace zanmere::consensus
