#include "platform/log.h"

#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

#include <climits>
#include <mutex>
#include <utility>

namespace zanmere {
namespace {

/// A writable pipe takes `PIPE_BUF` bytes without blocking. This leaves space for the other text.
constexpr std::size_t kMaxLogMessageSize = PIPE_BUF - 256;

spdlog::logger make_logger() {
  spdlog::logger logger("zanmere", std::make_shared<spdlog::sinks::stderr_sink_st>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  return logger;
}

// Setting O_NONBLOCK instead would affect every process that shares the descriptor.
bool is_output_writable() {
  pollfd descriptor{STDERR_FILENO, POLLOUT};
  return poll(&descriptor, 1, 0) == 1;
}

void write_line(spdlog::level::level_enum level, std::string_view message) {
  static spdlog::logger logger = make_logger();
  static std::mutex mutex;
  static std::uint64_t dropped_count = 0;
  const std::lock_guard lock(mutex);
  if (!is_output_writable()) {
    ++dropped_count;
    return;
  }
  if (dropped_count > 0) {
    logger.warn("dropped {} log lines while standard error was blocked",
                std::exchange(dropped_count, 0));
  }
  logger.log(level, spdlog::string_view_t(message.substr(0, kMaxLogMessageSize)));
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
