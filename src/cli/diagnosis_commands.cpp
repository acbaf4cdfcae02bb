#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/router_client.h"
#include "router/diagnosis.h"

namespace zanmere {
namespace {

struct DiagnosisOptions {
  std::string config_file;
  bool use_json = false;
  std::string source;
  std::string destination;
  std::string output_file;
  std::size_t row_limit = 10;
  bool should_reset = false;
};

std::string format_lease(const Json& alliance) {
  if (alliance.at("removed")) return "none: removed";
  if (alliance.at("lease_source").is_null()) return "none";
  return fmt::format("{:.1f} s from {}", alliance.at("lease_remaining_seconds").get<double>(),
                     format_cell(alliance.at("lease_source")));
}

Table tabulate_alliances(const Json& alliances) {
  Table table{{"ALLIANCE", "SIDE", "PARTICIPANT", "ENDPOINT", "REVISION", "LEASE", "REGISTRY",
               "WITNESS", "LAST ERROR"}};
  for (const Json& alliance : alliances) {
    const auto get_cell = [&](const char* key) { return format_cell(alliance.at(key)); };
    table.push_back({get_cell("name"), get_cell("side"), get_cell("participant"),
                     get_cell("endpoint"), get_cell("revision"), format_lease(alliance),
                     alliance.at("registry_connected") ? "connected" : "not connected",
                     get_cell("attesting"), get_cell("last_error")});
  }
  return table;
}

Table tabulate_peers(const Json& peers) {
  Table table{{"PEER", "SIDE", "PARTICIPANT", "ENDPOINT", "LIVE", "CLOCK OFFSET", "SENT PACKETS",
               "SENT BYTES", "RECEIVED PACKETS", "RECEIVED BYTES"}};
  for (const Json& peer : peers) {
    const auto get_cell = [&](const char* key) { return format_cell(peer.at(key)); };
    const Json& offset = peer.at("clock_offset_seconds");
    table.push_back({get_cell("name"), get_cell("side"), get_cell("participant"),
                     get_cell("endpoint"), get_cell("live"),
                     offset.is_null() ? "-" : fmt::format("{:+.3f} s", offset.get<double>()),
                     get_cell("sent_packet_count"), get_cell("sent_byte_count"),
                     get_cell("received_packet_count"), get_cell("received_byte_count")});
  }
  return table;
}

Table tabulate_counters(const Json& status) {
  Table table;
  table.push_back({"OUTCOME", "COUNT"});
  table.push_back({"forwarded", format_cell(status.at("forwarded_count"))});
  table.push_back({"lost in socket queues", format_cell(status.at("socket_drop_count"))});
  table.push_back({"lost in TUN queues", format_cell(status.at("device_drop_count"))});
  for (const auto& [reason, count] : status.at("drop_counts").items()) {
    if (count != 0) table.push_back({"dropped: " + reason, format_cell(count)});
  }
  for (const auto& [reason, count] : status.at("would_drop_counts").items()) {
    if (count != 0) table.push_back({"passed only on trial: " + reason, format_cell(count)});
  }
  return table;
}

void print_status(const DiagnosisOptions& options) {
  const Json status = Json::parse(query_router(options.config_file, kStatusTarget));
  if (options.use_json) return print_json(status);
  fmt::print("{}{}\n", status.at("ready") ? "ready" : "not ready: ",
             format_cell(status.at("unready_reason")));
  if (status.value("passes_natively", false))
    fmt::print("not a member: all traffic passes untagged and unchecked\n");
  if (const Json& stage = status.at("stage"); !stage.is_null())
    fmt::print("stage: {}\n", format_cell(stage));
  for (const Table& table : {tabulate_alliances(status.at("alliances")), tabulate_counters(status),
                             tabulate_peers(status.at("peers"))}) {
    fmt::print("\n");
    print_table(table);
  }
}

std::string format_verdict(const Json& arrival) {
  std::string text = format_cell(arrival.at("action"));
  if (const Json& reason = arrival.at("drop_reason"); !reason.is_null()) {
    text += ": " + format_cell(reason);
  }
  return text;
}

void print_explanation(const DiagnosisOptions& options) {
  const std::string source = to_string(parse_address(options.source));
  const std::string destination = to_string(parse_address(options.destination));
  const Json explanation = Json::parse(query_router(
      options.config_file, fmt::format("{}{}/{}", kExplainTarget, source, destination)));
  if (options.use_json) return print_json(explanation);
  fmt::print("Owner of {}: {}\nOwner of {}: {}\n\n", source,
             format_cell(explanation.at("source_owner")), destination,
             format_cell(explanation.at("destination_owner")));
  Table table{{"ARRIVAL", "VERDICT", "RULE"}};
  for (const auto& [name, arrival] : explanation.at("arrivals").items()) {
    table.push_back({name, format_verdict(arrival), format_cell(arrival.at("rule"))});
    for (const Json& hop : arrival.at("next_hops")) {
      const std::string text = fmt::format("next hop {} at {}", format_cell(hop.at("router")),
                                           format_cell(hop.at("endpoint")));
      table.push_back({"", "", text});
    }
  }
  print_table(table);
}

void save_drop_samples(const DiagnosisOptions& options) {
  const std::string capture = query_router(options.config_file, kDropsTarget);
  if (options.output_file == "-") return fmt::print("{}", capture);
  constexpr std::size_t kMagicNumberSize = 4;
  require_replaceable(options.output_file, "a pcapng file", [&] {
    return read_file(options.output_file).starts_with(capture.substr(0, kMagicNumberSize));
  });
  write_file(options.output_file, capture, Durability::kBuffered, FileAccess::kPrivate);
}

void print_top(const DiagnosisOptions& options) {
  const std::string_view target = options.should_reset ? kTopResetTarget : kTopTarget;
  const Json top = Json::parse(
      query_router(options.config_file, fmt::format("{}{}", target, options.row_limit)));
  if (options.use_json) return print_json(top);
  for (const auto& [key, title] :
       {std::pair("dropped", "Dropped"), std::pair("would_drop", "Passed only on trial")}) {
    if (top.at(key).at("reasons").empty()) fmt::print("{}: no packets\n", title);
    for (const auto& [name, rows] : top.at(key).items()) {
      if (rows.empty()) continue;
      std::string grouping = name;
      std::ranges::replace(grouping, '_', ' ');
      fmt::print("{}: {}\n", title, grouping);
      print_table(tabulate_records(rows));
      fmt::print("\n");
    }
  }
}

void add_status_command(CLI::App& router) {
  auto [command, options] = add_command<DiagnosisOptions>(
      router, "status", "Show a running router's leases, revisions, counters and peers",
      print_status);
  add_config_option(command, options.config_file);
  command.add_flag("--json", options.use_json, "Print JSON");
}

void add_drops_command(CLI::App& router) {
  auto [command, options] = add_command<DiagnosisOptions>(
      router, "drops", "Save samples of a running router's recent drops as a capture",
      save_drop_samples);
  add_config_option(command, options.config_file);
  command
      .add_option("-o,--output", options.output_file, "The pcapng file, or - for standard output")
      ->required();
}

void add_top_command(CLI::App& router) {
  auto [command, options] = add_command<DiagnosisOptions>(
      router, "top",
      "Show the sources, destinations and reasons of most of a running router's drops", print_top);
  add_config_option(command, options.config_file);
  command.add_option("--limit", options.row_limit, "Rows in each list of prefixes")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command.add_flag("--reset", options.should_reset, "Afterwards, count from zero");
  command.add_flag("--json", options.use_json, "Print JSON");
}

void add_explain_command(CLI::App& app) {
  auto [command, options] = add_command<DiagnosisOptions>(
      app, "explain", "Show what a running router would do with a packet, and why",
      print_explanation);
  command.add_option("SOURCE", options.source, "Source address")->required();
  command.add_option("DESTINATION", options.destination, "Destination address")->required();
  add_config_option(command, options.config_file);
  command.add_flag("--json", options.use_json, "Print JSON");
}

}  // namespace

void add_diagnosis_commands(CLI::App& app) {
  add_status_command(*app.get_subcommand("router"));
  add_drops_command(*app.get_subcommand("router"));
  add_top_command(*app.get_subcommand("router"));
  add_explain_command(app);
}

}  // namespace zanmere
