#pragma once

#include "lab/manifest.h"

namespace zanmere {

/// Prints the status of `nodes` as a table or as JSON.
void print_lab_status(const Lab& lab, const std::vector<LabNode>& nodes, bool use_json);

[[nodiscard]] std::string describe_member(const LabNode& member);

}  // namespace zanmere
