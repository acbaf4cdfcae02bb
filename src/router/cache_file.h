#pragma once

#include <future>

#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// A small file that a router can do without, and for which its control thread never waits.
class CacheFile {
 public:
  explicit CacheFile(Path path) : path_(std::move(path)) {}

  /// Passes the contents to `parse`, if the file exists. A damaged file is logged and ignored.
  void load_contents(const std::function<void(const std::string&)>& parse);
  /// Call it every few seconds, which also repeats a failed write.
  void store_contents(const std::string& contents);

 private:
  Path path_;
  std::string stored_contents_;
  TransitionLog log_;
  /// The contents that a write has stored.
  std::future<std::string> write_result_;
};

}  // namespace zanmere
