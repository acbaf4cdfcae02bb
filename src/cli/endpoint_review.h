#pragma once

#include "cli/registry_session.h"

namespace zanmere {

/// Throws `InputError` if the audit log shows that the last key to set an endpoint of a border is
/// no administrator's of the whole alliance. Before `kProtocolVersion4`, the state does not
/// record that, so the activation would turn the endpoint into an approved one.
void require_approved_endpoints(const RegistrySession& session);

}  // namespace zanmere
