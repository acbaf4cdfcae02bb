#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "registry/consensus/sqlite_log_store.h"

namespace zanmere {

/// Writes on a thread of its own, so that a slow disk delays changes, but no heartbeat and no
/// lease.
class BackgroundLogStore final : public SqliteLogStore {
 public:
  /// That thread calls `notify_completion` whenever the result of `start_update` has become ready.
  BackgroundLogStore(const Path& data_directory, std::function<void()> notify_completion)
      : SqliteLogStore(data_directory), notify_completion_(std::move(notify_completion)) {}

 private:
  void run_write(WriteTask write) override {
    boost::asio::post(writer_, [this, write = std::move(write)]() mutable {
      write();
      notify_completion_();
    });
  }

  std::function<void()> notify_completion_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace zanmere
