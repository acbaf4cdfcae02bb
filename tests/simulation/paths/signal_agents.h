#pragma once

#include "filter/filter_agent.h"
#include "simulation/paths/signal_network.h"
#include "trace/trace_agent.h"

namespace zanmere::simulation {

/// The filters and traces of one router. Its contact is "STAGE.INDEX".
struct SignalAgents {
  SignalAgents(PathRouter& router, SignalRouter& signals)
      : filter(signals, router.workers.size(),
               [&router](auto table) { router.snapshot.filters = std::move(table); }),
        trace(signals, router.inputs.signing_key) {
    trace.set_contact(fmt::format("{}.{}", router.stage, router.index));
  }

  /// Runs `network` until the trace from `router`, which has these agents, has ended.
  TracePath run_trace(SignalNetwork& network, PathRouter& router, const FlowFields& flow) {
    const std::uint64_t number = trace.start_trace(network.make_context(router), flow);
    while (true) {
      network.scheduler.run_for(10ms);
      if (std::optional path = trace.take_path(number)) return *path;
    }
  }

  FilterAgent filter;
  TraceAgent trace;
};

}  // namespace zanmere::simulation
