#pragma once

#include <string>
#include <string_view>

// The log of a router or replica: one line per event on standard error. Thread-safe.
// While its reader is stalled, lines are dropped and counted, so that lease renewals continue.

namespace zanmere {

void log_info(std::string_view message);
void log_warning(std::string_view message);

/// Logs one subject's state when it changes, so that a caller can report it as often as it likes.
/// Not thread-safe.
class TransitionLog {
 public:
  /// Returns whether `message` differs from the previous one.
  bool report_state(std::string_view message, bool is_healthy = true);

 private:
  std::string last_message_;
};

}  // namespace zanmere
