#include "router/trace_service.h"

#include <nlohmann/json.hpp>

#include "router/request_target.h"

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kResultTarget = "/v1/trace/result";

Json describe_text(const std::optional<std::string>& text) { return text ? Json(*text) : Json(); }

Json describe_path(const TracePath& path) {
  const HopReport& last = path.back().report;
  const bool is_dropped = last.verdict == "drop";
  Json document{{"result", is_dropped                  ? "dropped"
                           : last.verdict == "deliver" ? "delivered"
                                                       : "no_answer"},
                {"reason", is_dropped ? describe_text(last.reason) : Json()}};
  for (const auto& [report, round_trip] : path) {
    document["hops"].push_back(
        {{"role", report.is_border ? "border" : "member"},
         {"rtt_ms", static_cast<double>(round_trip / std::chrono::microseconds(1)) / 1000},
         {"verdict", report.verdict},
         {"ready", report.is_ready},
         {"contact", describe_text(report.contact)}});
  }
  return document;
}

}  // namespace

std::string format_trace_target(const FlowFields& flow) {
  return encode_target(kTraceTarget, flow);
}

HttpResponse answer_trace_request(std::string_view target, SignalService& signals,
                                  TraceAgent& agent) {
  if (target.starts_with(kResultTarget)) {
    const std::optional path = agent.take_path(decode_target<std::uint64_t>(kResultTarget, target));
    return {HttpStatus::kOk, (path ? describe_path(*path) : Json()).dump(), "application/json"};
  }
  const std::uint64_t number =
      agent.start_trace(signals.make_context(), decode_target<FlowFields>(kTraceTarget, target));
  return {.body = encode_target(kResultTarget, number)};
}

}  // namespace zanmere
