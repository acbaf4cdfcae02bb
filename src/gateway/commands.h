#pragma once

#include "gateway/settings.h"

// The commands of `zanmere-gateway`. One that throws leaves the configuration as it was.

namespace zanmere::gateway {

/// Adds the links of `names` to the gateway, or changes their roles, and starts the watcher.
/// Without `user`, the devices keep their owner, which at first is "zanmere".
void add_links(const Settings& names, const std::optional<std::string>& user);

/// Makes `link` an unlisted link.
void remove_link(const std::string& link);

/// Ends the watcher and removes the programs. The host stays closed until a set-up command of this
/// release or of the previous one runs.
void suspend_set_up();

void undo_set_up();

/// Prints the links and any fault. Returns whether there is none.
bool print_status();

}  // namespace zanmere::gateway
