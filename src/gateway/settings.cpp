#include "gateway/settings.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "platform/log.h"

namespace zanmere::gateway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgramIds, object_digest, layout_version, programs, maps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, inside_links, upstream_links,
                                                interior_links, user_id, router, original_sysctls,
                                                routing_state, bgp_connection_count, customer_links,
                                                sibling_links, programs, is_converted)

constexpr const char* kSettingsFile = "settings.json";

Path get_runtime_directory() {
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // Unlike the inode number of a namespace, its cookie is never reused.
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  check_system_call(getsockopt(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size),
                    "cannot identify the network namespace");
  return Path("/run/zanmere-gateway") / std::to_string(cookie);
}

std::set<std::string> list_transit_links(const Settings& settings) {
  std::set<std::string> links = settings.inside_links;
  links.insert(settings.upstream_links.begin(), settings.upstream_links.end());
  return links;
}

bool has_previous_settings() {
  const Path path = get_runtime_directory() / kSettingsFile;
  if (!exists(path)) return false;
  const Settings settings = nlohmann::json::parse(read_file(path));
  return !settings.inside_links.empty() && settings.programs.programs.empty();
}

FileDescriptor open_lock_file(const char* name) {
  create_directories(get_runtime_directory());
  const Path path = get_runtime_directory() / name;
  return FileDescriptor(check_system_call(
      open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), path.c_str()));
}

void SettingsStore::lock() { check_system_call(flock(lock_file_.get(), LOCK_EX), "flock"); }

void SettingsStore::unlock() { flock(lock_file_.get(), LOCK_UN); }

Settings SettingsStore::load_settings() const {
  if (!exists(directory_ / kSettingsFile)) return {};
  Settings settings = nlohmann::json::parse(read_file(directory_ / kSettingsFile));
  if (retained_) {
    settings.router = retained_->router;
    settings.original_sysctls.merge(SysctlValues(retained_->original_sysctls));
    settings.routing_state = retained_->routing_state;
    settings.bgp_connection_count = retained_->bgp_connection_count;
    settings.programs = retained_->programs;
    settings.is_converted = retained_->is_converted;
  }
  return settings;
}

void SettingsStore::save_settings(const Settings& settings) {
  write_file(directory_ / kSettingsFile, nlohmann::json(settings).dump(2), Durability::kBuffered);
  retained_.reset();
}

void SettingsStore::save_or_retain_settings(const Settings& settings) try {
  save_settings(settings);
} catch (const std::system_error& error) {
  if (!std::exchange(retained_, settings)) log_warning(error.what());
}

void SettingsStore::dismiss_watcher() {
  // A watcher of any release exits once the file that it locks has been deleted.
  FileDescriptor replacement = open_lock_file("settings.lock.new");
  check_system_call(flock(replacement.get(), LOCK_EX), "flock");
  rename(directory_ / "settings.lock.new", directory_ / "settings.lock");
  for (const char* name : {"watcher.lock", "status.socket"}) remove(directory_ / name);
  lock_file_ = std::move(replacement);
}

void SettingsStore::remove_directory() { remove_all(directory_); }

bool SettingsStore::is_removed() const {
  struct stat status {};
  check_system_call(fstat(lock_file_.get(), &status), "fstat");
  return status.st_nlink == 0;
}

}  // namespace zanmere::gateway
