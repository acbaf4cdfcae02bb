#pragma once

#include "ledger/core/command.h"

// The commands that registries derive from each other. `apply_command` calls these.

namespace zanmere {

void apply_report(Ledger& ledger, const RecordReport& command);
void apply_grant(Ledger& ledger, const ApplyGrant& grant);

}  // namespace zanmere
