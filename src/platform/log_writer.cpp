#include "platform/log_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <string>
#include <thread>
#include <tuple>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

void write_text(std::string_view text) {
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
}

/// Writes on a thread of its own, because no call tells whether a write to a file would block.
class FileWriter {
 public:
  /// The instance is never destroyed, because its thread may be blocked when the process exits.
  static FileWriter& get_instance() {
    static auto* const instance = new FileWriter;
    return *instance;
  }

  bool try_write(std::string_view text) {
    constexpr std::size_t kMaxPendingSize = 256 << 10;
    std::unique_lock lock(mutex_);
    if (pending_text_.size() > kMaxPendingSize) return false;
    const bool is_stalled = !pending_text_.empty();
    pending_text_ += text;
    has_changed_.notify_all();
    // The line is then in the file even if the process crashes next.
    if (!is_stalled) wait_until_written(lock, 20ms);
    return true;
  }

 private:
  FileWriter() {
    // The thread must not receive the signals that the process reads from a descriptor.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    std::thread(&FileWriter::write_pending_text, this).detach();
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    std::ignore = std::atexit([] {
      std::unique_lock lock(get_instance().mutex_);
      get_instance().wait_until_written(lock, 1s);
    });
  }

  void wait_until_written(std::unique_lock<std::mutex>& lock, std::chrono::milliseconds timeout) {
    has_changed_.wait_for(lock, timeout, [this] { return pending_text_.empty(); });
  }

  [[noreturn]] void write_pending_text() {
    pthread_setname_np(pthread_self(), "log-writer");
    // The thread allocates nothing, and so needs no heap of its own.
    std::array<char, PIPE_BUF> buffer{};
    for (std::unique_lock lock(mutex_);;) {
      has_changed_.wait(lock, [this] { return !pending_text_.empty(); });
      const std::size_t size = pending_text_.copy(buffer.data(), buffer.size());
      lock.unlock();
      write_text({buffer.data(), size});
      lock.lock();
      pending_text_.erase(0, size);
      has_changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable has_changed_;
  /// Includes the text that is being written.
  std::string pending_text_;
};

bool is_output_regular_file() {
  // Unlike `fstat`, this does not wait for a network file system.
  struct statx status {};
  return statx(STDERR_FILENO, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISREG(status.stx_mode);
}

}  // namespace

bool try_write_log(std::string_view text) {
  if (is_output_regular_file()) return FileWriter::get_instance().try_write(text);
  // Setting O_NONBLOCK instead would affect every process that shares the descriptor.
  pollfd descriptor{STDERR_FILENO, POLLOUT};
  if (poll(&descriptor, 1, 0) != 1) return false;
  write_text(text);
  return true;
}

}  // namespace zanmere
