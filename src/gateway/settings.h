#pragma once

#include <map>
#include <optional>

#include "gateway/messages.h"
#include "gateway/programs.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace zanmere::gateway {

/// Paths below /proc/sys/net with their values.
using SysctlValues = std::map<std::string, int>;

/// See `Withdrawal`. In `kRestoring` the sessions may start again, and the copied routes remain.
enum class RoutingState : std::uint8_t { kAnnounced, kWithdrawn, kRestoring };

/// Everything from which the kernel's configuration is derived, and what undoing it restores.
struct Settings {
  std::set<std::string> inside_links;
  std::set<std::string> upstream_links;
  /// The upstream links that lead into the network of a provider that is a member.
  std::set<std::string> interior_links;
  /// The inside links that lead to another network, and to another gateway of the member.
  std::set<std::string> customer_links;
  std::set<std::string> sibling_links;
  /// The owner of the TUN devices.
  std::uint32_t user_id = 0;
  /// The last report, which stays in force while no router runs.
  RouterReport router;
  SysctlValues original_sysctls;
  RoutingState routing_state = RoutingState::kAnnounced;
  /// How many the host had before its last withdrawal.
  std::size_t bgp_connection_count = 0;
  /// Empty before the first set-up, and in the settings of release 0.4.0.
  ProgramIds programs;
  /// The programs have taken over from whatever has kept the host closed before them.
  bool is_converted = false;

  bool operator==(const Settings&) const = default;
};

/// Returns the names of the inside and upstream links.
[[nodiscard]] std::set<std::string> list_transit_links(const Settings& settings);

/// Returns whether the host forwards with the set-up of release 0.4.0, or is ready to. It needs no
/// privilege.
[[nodiscard]] bool has_previous_settings();

/// Returns the directory in /run that belongs to the calling thread's network namespace. Like the
/// kernel's configuration, it lasts until the next boot.
[[nodiscard]] Path get_runtime_directory();

/// Opens a file in the runtime directory, for `flock`. Creates both if they are absent.
[[nodiscard]] FileDescriptor open_lock_file(const char* name);

/// The settings in the runtime directory. A process holds the lock from loading them until it has
/// finished changing the kernel.
class SettingsStore {
 public:
  void lock();
  void unlock();

  /// Returns the defaults if nothing has been saved.
  [[nodiscard]] Settings load_settings() const;
  void save_settings(const Settings& settings);
  /// For a change of the fields from `router` on, which must take effect even if /run is full. If
  /// the write fails, this object retains them, and its `load_settings` returns them.
  void save_or_retain_settings(const Settings& settings);
  [[nodiscard]] bool has_retained_settings() const { return retained_.has_value(); }

  /// Makes a running watcher exit, and lets another one start. Requires the lock, and keeps it.
  void dismiss_watcher();
  void remove_directory();
  /// Returns whether any process has called either of them on another object since this one was
  /// created, or `remove_directory` on this one.
  [[nodiscard]] bool is_removed() const;

 private:
  Path directory_ = get_runtime_directory();
  FileDescriptor lock_file_ = open_lock_file("settings.lock");
  std::optional<Settings> retained_;
};

}  // namespace zanmere::gateway
