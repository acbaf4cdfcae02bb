#include "router/cache_file.h"

#include <fmt/core.h>

namespace zanmere {

void CacheFile::load_contents(const std::function<void(const std::string&)>& parse) try {
  if (!exists(path_)) return;
  stored_contents_ = read_file(path_);
  parse(stored_contents_);
} catch (const std::runtime_error& error) {
  log_warning(fmt::format("ignored {}: {}", path_.string(), error.what()));
}

void CacheFile::store_contents(const std::string& contents) try {
  if (write_result_.valid()) {
    if (write_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    stored_contents_ = write_result_.get();
  }
  if (contents == stored_contents_) return;
  write_result_ = std::async(std::launch::async, [path = path_, contents] {
    write_file(path, contents, Durability::kBuffered, FileAccess::kPrivate);
    return contents;
  });
} catch (const std::system_error& error) {
  log_.report_state(error.what(), /*is_healthy=*/false);
}

}  // namespace zanmere
