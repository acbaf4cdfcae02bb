#include "registry/consensus/log_applier.h"

#include <algorithm>

#include "alliance/state_limits.h"

namespace zanmere::consensus {
namespace {

/// The log is compacted when its applied entries reach either limit. Both grow with the snapshot,
/// so that its share in the cost of an entry does not.
constexpr std::size_t kCompactionEntryCount = 128;
constexpr std::size_t kCompactionSize = std::size_t{2} << 20;
constexpr std::size_t kSnapshotSizePerEntry = std::size_t{4} << 10;
/// Multiplies both constant limits at a leader while a follower still needs the entries.
constexpr std::size_t kCatchUpFactor = 8;
/// A replica that replays a long log sends heartbeats between batches of this many entries.
constexpr std::size_t kMaxBatchEntryCount = 64;
constexpr std::size_t kTransferPageSize = std::size_t{2} << 20;

}  // namespace

void LogApplier::apply_log(std::uint64_t commit_index) {
  if (position_.index < log_.get_snapshot_position().index) {
    log_.get_archive().restore_record_count(log_.get_snapshot_record_count());
    host_.restore_snapshot(log_.get_snapshot());
    position_ = log_.get_snapshot_position();
    snapshot_size_ = log_.get_snapshot().size();
    applied_size_ = 0;
  }
  log_.release_snapshot();
  const std::uint64_t last_index = std::min(commit_index, position_.index + kMaxBatchEntryCount);
  // No snapshot has verified the records of an unfinished transfer, so the commands derive them.
  if (position_.index < last_index) log_.discard_unconfirmed_records();
  while (position_.index < last_index) {
    const LogEntry& entry = log_.get_entries_after(position_.index).front();
    if (entry.command) host_.apply_command(*entry.command, log_.get_archive());
    applied_size_ += entry.get_size();
    position_ = {entry.term, position_.index + 1};
  }
}

bool LogApplier::needs_compaction(std::size_t limit_factor) const {
  const std::uint64_t entry_count = position_.index - log_.get_snapshot_position().index;
  return (is_snapshot_requested_ && entry_count > 0) ||
         entry_count >= std::max(limit_factor * kCompactionEntryCount,
                                 snapshot_size_ / kSnapshotSizePerEntry) ||
         applied_size_ >= std::max(limit_factor * kCompactionSize, snapshot_size_);
}

bool LogApplier::is_compaction_due(bool is_follower_behind) const {
  return host_.is_snapshot_usable() && needs_compaction(is_follower_behind ? kCatchUpFactor : 1);
}

bool LogApplier::is_compaction_blocked() const {
  return !host_.is_snapshot_usable() && needs_compaction(kCatchUpFactor);
}

Bytes LogApplier::start_compaction() {
  Bytes snapshot = host_.save_snapshot();
  snapshot_size_ = snapshot.size();
  applied_size_ = 0;
  is_snapshot_requested_ = false;
  return snapshot;
}

PeerMessage LogApplier::make_transfer_message(std::uint64_t record_count) {
  // No message can carry this snapshot, but a later one may be smaller.
  if (snapshot_size_ + kTransferPageSize > kMaxMessageSize) request_snapshot();
  // The stored snapshot was usable when it was taken, which the current state may not be.
  const std::uint64_t end_index = log_.get_snapshot_record_count();
  ArchivePage page =
      log_.get_archive().read_page(std::min(record_count, end_index), kTransferPageSize);
  page.records.resize(std::min(page.get_end_index(), end_index) - page.first_index);
  const bool is_oversized =
      !page.records.empty() && page.records.front().value.size() > kTransferPageSize;
  if (is_oversized || page.get_end_index() < end_index)
    return {log_.get_vote().term, ArchiveRequest{std::move(page)}};
  return {log_.get_vote().term,
          SnapshotRequest{log_.get_snapshot_position(), log_.read_snapshot(), std::move(page)}};
}

}  // namespace zanmere::consensus
