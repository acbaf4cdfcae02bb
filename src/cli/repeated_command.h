#pragma once

#include "cli/registry_session.h"

namespace zanmere {

/// Returns the revision at which `request` is in force without being submitted, or `std::nullopt`
/// if it must be submitted. If the state has its changes, it waits for as long as the first command
/// would have, and for a second replica to agree. At the deadline, it fails with
/// `ExitStatus::kIncomplete`.
[[nodiscard]] std::optional<Revision> find_unchanged_revision(const RegistrySession& session,
                                                              const ChangeRequest& request);

/// Prints the result of a command that has saved nothing. `subject` may be empty.
void print_unchanged(std::string_view subject, Revision revision, bool use_json);

}  // namespace zanmere
