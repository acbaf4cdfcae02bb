#pragma once

#include <span>
#include <string>
#include <vector>

#include "lab/load/statistics.h"
#include "net/address.h"
#include "platform/files.h"

namespace zanmere {

/// What all hosts of one run of `lab load` have in common.
struct LoadRun {
  std::uint64_t random_seed = 0;
  /// The options that determine the traffic, as command-line text.
  std::string parameters;
  /// By index of `LoadStatistics::destinations`.
  std::vector<std::string> member_names;
  std::vector<Address> member_hosts;

  bool operator==(const LoadRun&) const = default;
};

/// What `hosts` have counted in `run`.
struct LoadResult {
  LoadRun run;
  std::vector<Address> hosts;
  std::int64_t duration_ns = 0;
  LoadStatistics statistics;
};

/// Throws `InputError` if `path` holds anything but a result.
void require_replaceable_result(const Path& path);
void write_load_result(const Path& path, const LoadResult& result);

/// Requires at least one file. Throws `InputError` unless the files are from one run, and include
/// each host of its members exactly once.
[[nodiscard]] LoadResult merge_load_results(std::span<const Path> files);

/// Prints `result`, and then throws if it breaks a promise. The loss is known only if `result`
/// covers all hosts of the members.
void score_load_result(const LoadResult& result, bool use_json);

}  // namespace zanmere
