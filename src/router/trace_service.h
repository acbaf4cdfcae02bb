#pragma once

#include "platform/http.h"
#include "router/signal_service.h"
#include "trace/trace_agent.h"

namespace zanmere {

/// With an encoded `FlowFields`, it starts a trace, and returns the target of the result. That
/// answers "null" while the trace runs, and then once with the document of `zanmere trace`.
constexpr std::string_view kTraceTarget = "/v1/trace";

[[nodiscard]] std::string format_trace_target(const FlowFields& flow);

/// For a `target` that starts with `kTraceTarget`. Throws `InputError` for a refusal.
[[nodiscard]] HttpResponse answer_trace_request(std::string_view target, SignalService& signals,
                                                TraceAgent& agent);

}  // namespace zanmere
