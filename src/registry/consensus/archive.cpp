#include "registry/consensus/archive.h"

#include <algorithm>

namespace zanmere {

void Archive::append_record(ArchiveRecord record) {
  if (record_count_++ == get_available_count()) unsaved_.push_back(std::move(record));
}

std::optional<Bytes> Archive::find_record(const Digest& key) const {
  if (auto value = store_.find_record(key, std::min(record_count_, stored_count_))) return value;
  const auto match = std::ranges::find(unsaved_, key, &ArchiveRecord::key);
  if (stored_count_ + (match - unsaved_.begin()) >= record_count_) return std::nullopt;
  return match->value;
}

ArchivePage Archive::read_page(std::uint64_t first_index, std::size_t max_size) const {
  ArchivePage page{std::min(first_index, record_count_)};
  std::size_t size = 0;
  const auto add_record = [&](ArchiveRecord record) {
    size += record.value.size();
    if (size <= max_size || page.records.empty()) page.records.push_back(std::move(record));
    return size <= max_size;
  };
  store_.read_records(page.first_index, std::min(record_count_, stored_count_), add_record);
  while (size <= max_size && page.get_end_index() < record_count_)
    add_record(unsaved_[page.get_end_index() - stored_count_]);
  return page;
}

bool Archive::add_page(ArchivePage page) {
  if (page.first_index > get_available_count()) return false;
  while (get_available_count() < page.get_end_index())
    unsaved_.push_back(std::move(page.records[get_available_count() - page.first_index]));
  return true;
}

void Archive::truncate_records(std::uint64_t count) {
  stored_count_ = std::min(stored_count_, count);
  unsaved_.resize(count - stored_count_);
}

ArchiveEnd Archive::read_end(std::uint64_t count) const {
  if (count > stored_count_)
    return {count, compute_digest(unsaved_[count - 1 - stored_count_].value)};
  ArchiveEnd end{count};
  if (count == 0) return end;
  store_.read_records(count - 1, count, [&](const ArchiveRecord& record) {
    end.digest = compute_digest(record.value);
    return true;
  });
  return end;
}

ArchivePage Archive::copy_unsaved_records() const {
  return {stored_count_, {unsaved_.begin(), unsaved_.end()}};
}

void Archive::mark_saved(std::uint64_t stored_count) {
  unsaved_.erase(unsaved_.begin(), unsaved_.begin() + (stored_count - stored_count_));
  stored_count_ = stored_count;
}

}  // namespace zanmere
