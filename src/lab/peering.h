#pragma once

#include "lab/registries.h"

// These functions edit the configurations of two members' routers, which must be on this host, and
// reload neither. They require the lab's lock, are idempotent, and throw `InputError`.

namespace zanmere {

/// Lists each member, with its registered routers, as a direct peer of the other.
void add_peering(const Lab& lab, const Registries& registries, const std::string& first,
                 const std::string& second);
void remove_peering(const Lab& lab, const std::string& first, const std::string& second);

}  // namespace zanmere
