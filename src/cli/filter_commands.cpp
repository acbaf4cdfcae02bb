#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/flow_options.h"
#include "cli/output.h"
#include "cli/router_client.h"
#include "router/filter_service.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct FilterOptions {
  std::string config_file;
  FilterRequest request;
  bool use_json = false;
};

/// Each sibling sends its list every second, so this allows for the loss of several.
constexpr Duration kSiblingTimeout = 5s;

void wait_for_siblings(const std::string& config_file) {
  const auto deadline = std::chrono::steady_clock::now() + kSiblingTimeout;
  while (true) {
    std::vector<std::string> names;
    try {
      Json::parse(query_router(config_file, kFiltersTarget))
          .at("unconfirmed_routers")
          .get_to(names);
    } catch (const InputError& error) {
      throw CommandError(ExitStatus::kIncomplete, error.what());
    }
    if (names.empty()) return;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw CommandError(
          ExitStatus::kIncomplete,
          fmt::format("the command is in force at this router, but {} has not confirmed it; "
                      "run it there too, or repeat it later",
                      fmt::join(names, ", ")));
    }
    std::this_thread::sleep_for(10ms);
  }
}

void add_filter(const FilterOptions& options) {
  std::ignore = query_router(options.config_file, options.request.format_target());
  wait_for_siblings(options.config_file);
  fmt::print("filtering {} for {} s\n", to_string(options.request.destination),
             *options.request.duration_s);
}

void remove_filters(const FilterOptions& options) {
  const std::string count = query_router(options.config_file, options.request.format_target());
  wait_for_siblings(options.config_file);
  const std::string destination = to_string(options.request.destination);
  if (count == "0") return fmt::print("unchanged: no such filter for {}\n", destination);
  // The withdrawal takes one trip, but only the end of the leases is certain.
  std::this_thread::sleep_for(kRuleLeaseDuration);
  fmt::print("removed {} for {}\n", count == "1" ? "1 filter" : count + " filters", destination);
}

void list_filters(const FilterOptions& options) {
  const Json document = Json::parse(query_router(options.config_file, kFiltersTarget));
  if (options.use_json) return print_json(document);
  if (document.at("filters").empty()) fmt::print("no filters\n");
  print_table(tabulate_records(document.at("filters")));
  if (document.at("peer_rules").empty()) return;
  fmt::print("\nRules for other networks' addresses: {}\n",
             format_cell(document.at("peer_rule_count")));
  print_table(tabulate_records(document.at("peer_rules")));
}

void add_request_options(CLI::App& command, FilterOptions& options) {
  FilterConditions& conditions = options.request.conditions;
  add_config_option(command, options.config_file);
  add_parsed_option(command, "--destination", options.request.destination, parse_prefix,
                    "A prefix of the router's member, or a part of one")
      ->type_name("PREFIX")
      ->required();
  add_parsed_option(command, "--source", conditions.source, parse_prefix, "Source prefix")
      ->type_name("PREFIX");
  add_transport_options(command, conditions);
}

}  // namespace

void add_filter_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "filter", "Have member traffic to the own addresses dropped");
  auto [add, add_options] = add_command<FilterOptions>(
      group, "add", "Drop matching member traffic at its source", add_filter);
  add_request_options(add, add_options);
  add_number_option(add, "--for", add_options.request.duration_s, "Duration, up to 604800")
      ->type_name("SECONDS")
      ->required();

  auto [list, list_options] = add_command<FilterOptions>(
      group, "list", "Show a running router's filters and their drops", list_filters);
  add_config_option(list, list_options.config_file);
  list.add_flag("--json", list_options.use_json, "Print JSON");

  auto [remove, remove_options] = add_command<FilterOptions>(
      group, "remove", "End the filters for a destination, or those with the given conditions",
      remove_filters);
  add_request_options(remove, remove_options);
}

}  // namespace zanmere
