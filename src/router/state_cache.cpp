#include "router/state_cache.h"

#include <malloc.h>

#include <fstream>
#include <functional>

#include "base/error.h"
#include "platform/log.h"

namespace zanmere {
namespace {

/// Returns free heap memory to the kernel. If a sanitizer or a preloaded library replaces `malloc`,
/// the first `malloc_trim` initializes glibc's allocator, which two threads must not do at once.
void trim_heap() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  malloc_trim(0);
}

}  // namespace

StateCache::StateCache(Path path, Duration write_interval)
    : path_(std::move(path)),
      write_interval_(write_interval),
      writer_(std::bind_front(&StateCache::run_writer, this)) {}

SignedStatePointer StateCache::read_state(const AllianceId& alliance) const {
  try {
    if (!exists(path_)) return nullptr;
    SignedStatePointer state = decode_state_file(as_bytes(read_file(path_)));
    if (state->state.id != alliance) throw InputError("it belongs to another alliance");
    return state;
  } catch (const std::runtime_error& error) {
    log_warning(fmt::format("ignored the stored state {}: {}", path_.string(), error.what()));
    return nullptr;
  }
}

void StateCache::store_state(SignedStatePointer state) {
  const std::lock_guard lock(mutex_);
  unsaved_state_ = std::move(state);
  if (!is_pausing_) condition_.notify_one();
}

void StateCache::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto has_unsaved_state = [this] { return unsaved_state_ != nullptr; };
  while (condition_.wait(lock, stop_token, has_unsaved_state) && !stop_token.stop_requested()) {
    write_unsaved_state(lock);
    is_pausing_ = true;
    condition_.wait_for(lock, stop_token, write_interval_, [] { return false; });
    is_pausing_ = false;
  }
  if (has_unsaved_state()) write_unsaved_state(lock);
}

bool StateCache::append_state(const SignedState& state) {
  if (saved_size_ == 0) return false;
  const Bytes record = encode_state_file(state, saved_lists_);
  const std::size_t size = state.get_size();
  if (saved_size_ + record.size() > size + std::max(size / 2, kMinStateFileSlack)) return false;
  std::ofstream file(path_, std::ios::in | std::ios::ate);
  if (file.tellp() != static_cast<std::streamoff>(saved_size_)) return false;
  if (!(file << as_text(record) << std::flush)) return false;
  saved_size_ += record.size();
  return true;
}

void StateCache::replace_file(const SignedState& state) {
  const Bytes contents = encode_state_file(state);
  create_private_directory(path_.parent_path(), Durability::kBuffered);
  write_file(path_, as_text(contents), Durability::kBuffered, FileAccess::kPrivate);
  saved_size_ = contents.size();
}

void StateCache::write_unsaved_state(std::unique_lock<std::mutex>& lock) {
  const SignedStatePointer state = unsaved_state_;
  lock.unlock();
  try {
    if (!append_state(*state)) {
      const bool is_first_write = saved_size_ == 0;
      replace_file(*state);
      // Receiving, indexing and writing a whole state takes several times its size for a moment.
      if (is_first_write || saved_size_ > kMinStateFileSlack) trim_heap();
    }
    saved_lists_ = state->lists;
    if (has_write_failed_.exchange(false)) log_info("resumed writing " + path_.string());
  } catch (const std::system_error& error) {
    if (!has_write_failed_.exchange(true)) log_warning(error.what());
  }
  lock.lock();
  if (!has_write_failed_ && unsaved_state_ == state) unsaved_state_.reset();
}

}  // namespace zanmere
