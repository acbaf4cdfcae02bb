#pragma once

#include <optional>
#include <set>
#include <string>

// The commands of `zanmere-gateway`. One that throws leaves the configuration as it was.

namespace zanmere::gateway {

struct LinkLists {
  std::set<std::string> inside;
  std::set<std::string> upstream;
  /// Those of `upstream` that are interior links.
  std::set<std::string> interior;
};

/// Adds links to the gateway, or changes their roles, and starts the watcher. Without
/// `user`, the devices keep their owner, which at first is "zanmere".
void add_links(const LinkLists& names, const std::optional<std::string>& user);

/// Makes `link` an unlisted link.
void remove_link(const std::string& link);

void undo_set_up();

/// Prints the links and any fault. Returns whether there is none.
bool print_status();

}  // namespace zanmere::gateway
