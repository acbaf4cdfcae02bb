#pragma once

#include "alliance/state.h"
#include "platform/metrics.h"
#include "platform/tls_transport.h"

// The metrics that routers and replicas have in common.

namespace zanmere {

void add_transport_metrics(Metrics& metrics, const TransportStatistics& statistics);

/// Adds the version of `state` and the size of its protected set.
void add_alliance_state_metrics(Metrics& metrics, const AllianceState& state,
                                const Metrics::Labels& labels);

}  // namespace zanmere
