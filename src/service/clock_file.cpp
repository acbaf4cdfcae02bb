#include "service/clock_file.h"

#include <sstream>

#include "base/error.h"
#include "platform/random.h"

namespace zanmere {
namespace {

constexpr int kFormatVersion = 1;
/// Keeps all sums of times and offsets from overflowing.
constexpr Duration::rep kMaxStoredValue = Duration::max().count() / 2;

}  // namespace

ClockFile::ClockFile(const Path& data_directory, std::string boot_id, BootTime now)
    : path_(data_directory / "clock"), boot_id_(std::move(boot_id)) {
  try {
    if (!exists(path_)) return;
    std::istringstream fields(read_file(path_));
    int version = 0;
    std::string stored_boot_id;
    Duration::rep offset_ns = 0;
    Duration::rep repeated_end_ns = 0;
    Duration::rep limit_ns = 0;
    fields >> version >> stored_boot_id >> offset_ns >> repeated_end_ns >> limit_ns;
    const auto [lowest, highest] = std::minmax({offset_ns, repeated_end_ns, limit_ns});
    if (!fields || version != kFormatVersion || lowest < -kMaxStoredValue ||
        highest > kMaxStoredValue)
      throw InputError("it is damaged or has another format version");
    const Duration end_time = stored_boot_id == boot_id_
                                  ? now.time_since_epoch() + Duration(offset_ns)
                                  : Duration(limit_ns);
    previous_time_ = WallTime(std::max(end_time, Duration(repeated_end_ns)));
  } catch (const std::runtime_error& error) {
    log_warning(fmt::format("ignored {}: {}", path_.string(), error.what()));
  }
}

void ClockFile::store_reference(std::optional<Duration> offset, WallTime repeated_time_end,
                                BootTime now) try {
  if (!offset) return;
  if (write_result_.valid()) {
    if (write_result_.wait_for(Duration::zero()) != std::future_status::ready) return;
    write_result_.get();
  }
  const std::pair reference(*offset, repeated_time_end);
  if (std::exchange(stored_reference_, reference) == reference && now < next_write_time_) return;
  next_write_time_ = now + kLookahead / 2;
  const std::string contents =
      fmt::format("{} {} {} {} {}\n", kFormatVersion, boot_id_, offset->count(),
                  reference.second.time_since_epoch().count(),
                  (now.time_since_epoch() + *offset + kLookahead).count());
  write_result_ = std::async(std::launch::async, write_file, path_, contents, Durability::kBuffered,
                             FileAccess::kPrivate);
} catch (const std::system_error& error) {
  next_write_time_ = BootTime::min();
  log_.report_state(error.what(), /*is_healthy=*/false);
}

std::string read_boot_id() try {
  const std::string text = read_file("/proc/sys/kernel/random/boot_id");
  return text.substr(0, text.find('\n'));
} catch (const InputError&) {
  return std::to_string(generate_random<std::uint64_t>());
}

}  // namespace zanmere
