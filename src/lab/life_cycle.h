#pragma once

#include "lab/registries.h"

// The steps in the life of a lab member's addresses, across all the alliances that they concern.
// Each function returns once its effect is in force. It throws `InputError` for a refusal, and
// `IncompleteError` at the deadline of `registries`, after which a repeated call resumes.

namespace zanmere {

void enforce_member(const Lab& lab, const Registries& registries, const std::string& member);

/// Makes the member's traffic native, removes it, and releases its portable prefixes. A prefix
/// inside another's block stays announced.
void release_member(const Lab& lab, const Registries& registries, const std::string& member);

/// `prefix` must lie in the prefixes of another member than `sender`.
void share_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                  const std::string& sender);
void unshare_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                    const std::string& sender);

/// Gives a member's registered `prefix` to `receiver`. Prefixes nested in it keep their owners.
void transfer_prefix(const Lab& lab, const Registries& registries, const Prefix& prefix,
                     const std::string& receiver);

}  // namespace zanmere
