#pragma once

#include "lab/placement.h"

namespace zanmere {

struct LabSpecification {
  Topology topology;
  LabSettings settings;
};

/// Writes the identities, configuration and first ledgers of a lab on a loopback address of its
/// own, and starts nothing. If `directory` holds a lab with the same specification, returns that.
/// Throws `InputError` if it holds another lab or the machine is too small.
Lab create_lab(const Path& directory, const LabSpecification& specification);

/// Writes one lab directory per host, as `directory/ADDRESS`, with the nodes of that host.
/// Throws `InputError` if one of them exists.
void create_distributed_lab(const Path& directory, const LabSpecification& specification,
                            const LabHosts& hosts);

}  // namespace zanmere
