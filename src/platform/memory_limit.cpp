#include "platform/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace zanmere {
namespace {

/// Returns the lowest number in `file_name` of the process's group for `controller` and of its
/// ancestors. The unified hierarchy has an empty `controller`.
std::uint64_t read_cgroup_limit(const std::string& controller, const char* file_name) {
  std::uint64_t limit = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  const std::string marker = ":" + controller + ":";
  for (std::string line; std::getline(groups, line);) {
    const std::size_t offset = line.find(marker);
    if (offset != line.find(':')) continue;
    const std::filesystem::path group = line.substr(offset + marker.size());
    std::filesystem::path directory = "/sys/fs/cgroup/" + controller;
    for (const std::filesystem::path& name : group) {
      directory /= name.relative_path();
      if (std::uint64_t value = 0; std::ifstream(directory / file_name) >> value)
        limit = std::min(limit, value);
    }
  }
  return limit;
}

}  // namespace

std::uint64_t read_memory_limit() {
  rlimit address_space{};
  rlimit data{};
  getrlimit(RLIMIT_AS, &address_space);
  getrlimit(RLIMIT_DATA, &data);
  const std::uint64_t host_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min({host_size, address_space.rlim_cur, data.rlim_cur,
                   read_cgroup_limit("", "memory.max"),
                   read_cgroup_limit("memory", "memory.limit_in_bytes")});
}

}  // namespace zanmere
