#include "registry/consensus/buffered_log.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace zanmere::consensus {

BufferedLog::BufferedLog(LogStore& store) : store_(store), log_(store.load_log()) {
  mark_durable();
}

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

void BufferedLog::replace_entries(std::uint64_t first_index, std::span<LogEntry> entries) {
  log_.entries.resize(first_index - 1 - log_.snapshot_position.index);
  std::ranges::move(entries, std::back_inserter(log_.entries));
  clean_index_ = std::min(clean_index_, first_index - 1);
}

void BufferedLog::compact_entries(std::uint64_t index, Bytes snapshot) {
  const LogPosition position = get_position(index);
  log_.entries.erase(log_.entries.begin(), log_.entries.end() - get_entries_after(index).size());
  log_.snapshot_position = position;
  log_.snapshot = std::move(snapshot);
  clean_index_ = std::max(clean_index_, index);
}

void BufferedLog::install_snapshot(LogPosition position, Bytes snapshot) {
  log_ = {.vote = log_.vote, .snapshot_position = position, .snapshot = std::move(snapshot)};
  clean_index_ = position.index;
}

void BufferedLog::flush_changes() {
  LogUpdate update{.vote = log_.vote,
                   .snapshot_position = log_.snapshot_position,
                   .first_index = clean_index_ + 1,
                   .entries = get_entries_after(clean_index_)};
  if (log_.snapshot_position != durable_snapshot_position_) update.snapshot = log_.snapshot;
  if (update.vote == durable_vote_ && !update.snapshot && update.entries.empty()) return;
  store_.save_update(update);
  mark_durable();
}

Bytes BufferedLog::release_snapshot() { return std::exchange(log_.snapshot, Bytes()); }

void BufferedLog::mark_durable() {
  durable_vote_ = log_.vote;
  durable_position_ = get_last_position();
  durable_snapshot_position_ = log_.snapshot_position;
  clean_index_ = durable_position_.index;
}

}  // namespace zanmere::consensus
