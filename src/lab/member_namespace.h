#pragma once

#include <string>
#include <vector>

#include "lab/manifest.h"

// With `lab up --tun`, each member is a network namespace whose only link is its router's TUN
// device. The namespace outlives the router's process. These functions run `ip` from iproute2.

namespace zanmere {

constexpr const char* kLabDeviceName = "zm-inside";

[[nodiscard]] bool has_namespace(const Lab& lab, const LabNode& node);

/// Returns the name for `ip netns exec`.
[[nodiscard]] std::string get_namespace_name(const LabNode& member);

/// Returns one address that `member` owns in each family in which it has any, IPv4 first.
[[nodiscard]] std::vector<Address> select_host_addresses(const Lab& lab, const LabNode& member);

/// Creates the namespace and its device unless they exist. Throws `std::runtime_error`.
void create_namespace(const Lab& lab, const LabNode& member);

/// Deletes the namespace if it exists. Throws `std::runtime_error`.
void delete_namespace(const LabNode& member);

}  // namespace zanmere
