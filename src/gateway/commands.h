#pragma once

#include <optional>
#include <string>
#include <vector>

// The commands of `zanmere-gateway`. One that throws leaves the configuration as it was.

namespace zanmere::gateway {

/// Adds links to the gateway, or moves them to the other side, and starts the watcher. Without
/// `user`, the devices keep their owner, which at first is "zanmere".
void add_links(const std::vector<std::string>& inside_links,
               const std::vector<std::string>& upstream_links,
               const std::optional<std::string>& user);

/// Makes `link` an unlisted link.
void remove_link(const std::string& link);

void undo_set_up();

/// Prints the links and any fault. Returns whether there is none.
bool print_status();

}  // namespace zanmere::gateway
