#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns IPv4, and IPv6 unless the kernel was booted without it.
[[nodiscard]] std::vector<Family> list_kernel_families();

/// Returns the range of ephemeral ports as "FIRST-LAST".
[[nodiscard]] std::string read_ephemeral_ports();

/// Keeps the kernel from sending router solicitations into `device` when it comes up.
void disable_link_local_address(const std::string& device);

/// Sets the sysctls of a gateway, except those of the next two functions. Before it first changes
/// one, it adds the old value to `settings` and saves them in `store`.
void configure_sysctls(const Links& links, Settings& settings, SettingsStore& store,
                       Changes& changes);
/// Sets `disable_policy`, which no listed link may have.
void configure_policy_exemptions(const Links& links, bool are_devices_exempt, Settings& settings,
                                 SettingsStore& store, Changes& changes);
void enable_forwarding(const Links& links, Settings& settings, SettingsStore& store,
                       Changes& changes);
[[nodiscard]] bool is_forwarding_enabled();

/// Must precede `restore_sysctls`, since the kernel overwrites other values with these.
void restore_forwarding(const SysctlValues& original_values);
void restore_sysctls(const SysctlValues& original_values);

}  // namespace zanmere::gateway
