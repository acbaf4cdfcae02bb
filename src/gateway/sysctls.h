#pragma once

#include <functional>

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns IPv4, and IPv6 unless the kernel was booted without it.
[[nodiscard]] std::vector<Family> list_kernel_families();

/// Returns the range of ephemeral ports as "FIRST-LAST".
[[nodiscard]] std::string read_ephemeral_ports();

[[nodiscard]] bool has_tracked_connections();

/// Returns the inside and upstream links on which the kernel answers ARP for routed addresses.
/// Omits those whose reverse path filter would drop a marked request.
[[nodiscard]] std::set<std::string> list_proxy_arp_links(const Settings& settings);

/// Keeps the kernel from sending router solicitations into `device` when it comes up.
void disable_link_local_address(const std::string& device);

/// Sets the sysctls of a gateway. Before it first changes one, it adds the old value to `settings`
/// and saves them in `store`.
class SysctlEditor {
 public:
  SysctlEditor(const Links& links, Settings& settings, SettingsStore& store, Changes& changes);

  /// The kernel filters by the higher of a link's value and that of "all". The devices need 0,
  /// since the host's own packets pass them, so the value of "all" moves to the other links.
  void distribute_reverse_path_filter();
  /// A strict filter passes a marked ARP request only if its reverse lookup has the mark too. That
  /// would change the lookups of a host with `fwmark` rules, so such a host keeps its own value.
  /// So does an interior link, whose packets have `kRedirectMark`.
  void configure_source_marks(const std::function<bool()>& has_mark_rules);
  /// With forwarding on, a link accepts router advertisements, and keeps the routes from them, only
  /// if accept_ra is 2. A host that was already forwarding ignored them, and still does.
  void keep_router_advertisements();
  void configure_devices();
  /// Clears `disable_policy`, which releases up to 0.3.0 set on the devices.
  void remove_policy_exemptions();
  void enable_forwarding();

 private:
  /// Returns whether `settings_` has changed.
  bool record_original_value(const std::string& name);
  /// Saves the settings at most once, because their size grows with the number of links.
  void set_values(SysctlValues values);
  void set_value(const std::string& name, int value) { set_values({{name, value}}); }

  Settings& settings_;
  SettingsStore& store_;
  Changes& changes_;
  /// All links but the devices. "default" stands for those that appear later.
  std::vector<std::string> host_links_{"default"};
};

[[nodiscard]] bool is_forwarding_enabled();

/// Restores the global forwarding switches. It must precede `restore_sysctls`, since the kernel
/// overwrites other values with these.
void restore_forwarding(const SysctlValues& original_values);
void restore_sysctls(const SysctlValues& original_values);

}  // namespace zanmere::gateway
