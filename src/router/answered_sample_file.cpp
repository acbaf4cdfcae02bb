#include "router/answered_sample_file.h"

#include <fmt/core.h>

#include <sstream>

namespace zanmere {

std::set<Address> AnsweredSampleFile::load_samples() try {
  if (!exists(path_)) return {};
  std::istringstream lines(read_file(path_));
  std::set<Address> samples;
  for (std::string line; lines >> line;) samples.insert(parse_address(line));
  return stored_samples_ = samples;
} catch (const std::runtime_error& error) {
  log_warning(fmt::format("ignored {}: {}", path_.string(), error.what()));
  return {};
}

void AnsweredSampleFile::store_samples(const std::set<Address>& samples) try {
  if (write_result_.valid()) {
    if (write_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    stored_samples_ = write_result_.get();
  }
  if (samples == stored_samples_) return;
  write_result_ = std::async(std::launch::async, [path = path_, samples] {
    std::string contents;
    for (const Address& sample : samples) contents += to_string(sample) + "\n";
    write_file(path, contents, Durability::kBuffered, FileAccess::kPrivate);
    return samples;
  });
} catch (const std::system_error& error) {
  log_.report_state(error.what(), /*is_healthy=*/false);
}

}  // namespace zanmere
