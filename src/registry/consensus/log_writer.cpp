#include "registry/consensus/log_writer.h"

#include <fmt/core.h>

namespace zanmere::consensus {

BootTime LogWriter::poll() {
  const BootTime now = timing_.get_time();
  collect_result();
  if (now >= retry_time_ && log_.start_write()) {
    start_time_ = now - timing_.get_stalled_time();
    collect_result();
  }
  return now < retry_time_ ? retry_time_ : BootTime::max();
}

void LogWriter::collect_result() try {
  const Duration duration = timing_.get_time() - timing_.get_stalled_time() - start_time_;
  if (log_.finish_write()) {
    timing_.record_write(std::min<Duration>(duration, kWriteTimeout));
    error_.clear();
  } else if (log_.is_writing() && duration >= kWriteTimeout) {
    error_ = fmt::format("a write to the log has taken more than {} s", kWriteTimeout.count());
  }
} catch (const StorageError& error) {
  error_ = error.what();
  retry_time_ = timing_.get_time() + kHeartbeatInterval;
}

}  // namespace zanmere::consensus
