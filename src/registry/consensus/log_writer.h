#pragma once

#include <string>

#include "registry/consensus/buffered_log.h"
#include "registry/consensus/election_timing.h"

namespace zanmere::consensus {

/// Starts, times and repeats the writes of a log.
class LogWriter {
 public:
  LogWriter(BufferedLog& log, ElectionTiming& timing) : log_(log), timing_(timing) {}

  /// Takes the result of a finished write and starts the next. Returns the time of a retry.
  BootTime poll();
  /// Returns why the log cannot be written, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void collect_result();

  BufferedLog& log_;
  ElectionTiming& timing_;
  BootTime start_time_;
  BootTime retry_time_;
  std::string error_;
};

}  // namespace zanmere::consensus
