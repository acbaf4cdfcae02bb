#include <nlohmann/json.hpp>
#include <thread>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/flow_options.h"
#include "cli/output.h"
#include "cli/router_client.h"
#include "router/trace_service.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct TraceOptions {
  std::string config_file;
  Address source;
  Address destination;
  FilterConditions conditions;
  bool use_json = false;
};

Json run_trace(const TraceOptions& options) {
  const FilterConditions& conditions = options.conditions;
  validate_conditions(conditions, options.source.family);
  const FlowFields flow{{options.source, conditions.source_port.value_or(0)},
                        {options.destination, conditions.destination_port.value_or(0)},
                        conditions.protocol.value_or(IPPROTO_UDP)};
  const std::string result_target = query_router(options.config_file, format_trace_target(flow));
  for (Duration delay = 1ms;; delay = std::min<Duration>(delay * 3 / 2, 50ms)) {
    std::this_thread::sleep_for(delay);
    Json document = Json::parse(query_router(options.config_file, result_target));
    if (!document.is_null()) return document;
  }
}

void print_hops(const Json& hops) {
  Table table{{"HOP", "ROLE", "ROUND TRIP", "VERDICT", "READY", "CONTACT"}};
  for (const Json& hop : hops) {
    table.push_back({std::to_string(table.size()), format_cell(hop.at("role")),
                     fmt::format("{:.3f} ms", hop.at("rtt_ms").get<double>()),
                     format_cell(hop.at("verdict")), format_cell(hop.at("ready")),
                     format_cell(hop.at("contact"))});
  }
  print_table(table);
}

void print_trace(const TraceOptions& options) {
  const Json document = run_trace(options);
  const Json& hops = document.at("hops");
  options.use_json ? print_json(document) : print_hops(hops);
  std::fflush(stdout);
  if (document.at("result") == "delivered") return;
  if (document.at("result") == "dropped")
    throw InputError("hop {} drops the packet: {}", hops.size(),
                     format_cell(document.at("reason")));
  if (hops.back().at("verdict") == "upstream")
    throw InputError("the packet leaves without a tag, so only traceroute can follow it");
  throw InputError("no router answers after hop {}", hops.size());
}

}  // namespace

void add_trace_command(CLI::App& app) {
  auto [command, options] = add_command<TraceOptions>(
      app, "trace", "Show each router's verdict on a packet from the own member", print_trace);
  add_parsed_option(command, "SOURCE", options.source, parse_address, "An address of the member")
      ->required();
  add_parsed_option(command, "DESTINATION", options.destination, parse_address,
                    "Destination address")
      ->required();
  add_config_option(command, options.config_file);
  add_transport_options(command, options.conditions);
  command.add_flag("--json", options.use_json, "Print JSON");
}

}  // namespace zanmere
