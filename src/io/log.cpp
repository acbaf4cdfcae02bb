#include "io/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace zanmere {
namespace {

spdlog::logger make_logger() {
  spdlog::logger logger("zanmere", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  return logger;
}

void write_line(spdlog::level::level_enum level, std::string_view message) {
  static spdlog::logger logger = make_logger();
  logger.log(level, spdlog::string_view_t(message));
}

}  // namespace

void log_info(std::string_view message) { write_line(spdlog::level::info, message); }

void log_warning(std::string_view message) { write_line(spdlog::level::warn, message); }

void TransitionLog::report_state(std::string_view message, bool is_healthy) {
  if (message == last_message_) return;
  last_message_ = message;
  is_healthy ? log_info(message) : log_warning(message);
}

}  // namespace zanmere
