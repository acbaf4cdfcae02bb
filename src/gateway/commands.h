#pragma once

#include <optional>
#include <set>
#include <string>

#include "gateway/settings.h"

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

/// Makes `link` an inside link, and a member of `role`.
void add_inside_link(const std::string& link, std::set<std::string> Settings::*role);

/// Makes `link` an unlisted link.
void remove_link(const std::string& link);

/// Ends the watcher and removes the programs. The host stays closed until a set-up command of this
/// release or of the previous one runs.
void suspend_set_up();

void undo_set_up();

/// Prints the links and any fault. Returns whether there is none.
bool print_status();

}  // namespace zanmere::gateway
