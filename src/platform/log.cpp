#include "platform/log.h"

#include <spdlog/pattern_formatter.h>

#include <climits>
#include <mutex>

#include "platform/log_writer.h"

namespace zanmere {
namespace {

/// A writable pipe takes `PIPE_BUF` bytes without blocking. This leaves space for the other text.
constexpr std::size_t kMaxLogMessageSize = PIPE_BUF - 256;

void write_line(spdlog::level::level_enum level, std::string_view message) {
  static spdlog::pattern_formatter formatter("%Y-%m-%dT%H:%M:%S.%eZ %l: %v",
                                             spdlog::pattern_time_type::utc);
  static std::mutex mutex;
  static std::uint64_t dropped_count = 0;
  const std::lock_guard lock(mutex);
  spdlog::memory_buf_t text;
  if (dropped_count > 0) {
    const std::string notice =
        fmt::format("dropped {} log lines while standard error was blocked", dropped_count);
    formatter.format({"", spdlog::level::warn, notice}, text);
  }
  formatter.format({"", level, message.substr(0, kMaxLogMessageSize)}, text);
  dropped_count = try_write_log({text.data(), text.size()}) ? 0 : dropped_count + 1;
}

}  // namespace

void log_info(std::string_view message) { write_line(spdlog::level::info, message); }

void log_warning(std::string_view message) { write_line(spdlog::level::warn, message); }

bool TransitionLog::report_state(std::string_view message, bool is_healthy) {
  if (message == last_message_) return false;
  last_message_ = message;
  is_healthy ? log_info(message) : log_warning(message);
  return true;
}

}  // namespace zanmere
