#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns IPv4, and IPv6 unless the kernel was booted without it.
[[nodiscard]] std::vector<Family> list_kernel_families();

[[nodiscard]] bool has_ipv6(const std::string& link);

/// Keeps the kernel from sending router solicitations into `device` when it comes up.
void disable_link_local_address(const std::string& device);

/// Sets the sysctls of a gateway. Before it first changes one, it adds the old value to `settings`
/// and saves them in `store`.
class SysctlEditor {
 public:
  SysctlEditor(const Links& links, Settings& settings, SettingsStore& store, Changes& changes);

  /// Packets from all members enter on one link for each IP version. If the route to a member
  /// can use another link, a strict reverse path filter of that link therefore becomes loose.
  void relax_reverse_path_filter(const std::string& delivery_link);
  /// Restores the values that only release 0.4.0 needs.
  void restore_previous_values();
  /// With forwarding on, a link accepts router advertisements, and keeps the routes from them, only
  /// if accept_ra is 2. A host that was already forwarding ignored them, and still does.
  void keep_router_advertisements();
  /// A packet for a member reaches the egress program only if the next hop of its route has a MAC
  /// address. Upstream links therefore keep their neighbor entries when they lose their carrier,
  /// which leaves the routing daemon at least the 8 s of an unreachability detection.
  void configure_links();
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
