#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands.h"
#include "cli/node_reload.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "cli/router_client.h"
#include "lab/peering.h"
#include "lab/processes.h"
#include "platform/clock.h"
#include "router/diagnosis.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

struct StatusOptions {
  std::string config_file;
  bool use_json = false;
};

struct PeerOptions {
  std::string directory;
  std::array<std::string, 2> members;
  RegistryOptions options;
};

Json fetch_peers(const std::string& config_file) {
  return Json::parse(query_router(config_file, kPeersTarget));
}

void print_peers(const StatusOptions& options) {
  const Json document = fetch_peers(options.config_file);
  if (options.use_json) return print_json(document);
  if (document.at("peers").empty()) return fmt::print("The router has no direct peers\n");
  print_table(tabulate_records(document.at("peers")));
}

/// A router that does not run reads its configuration when it starts.
void reload_members(const Lab& lab, std::span<const std::string> members) {
  for (const std::string& member : members) {
    const LabNode& node = lab.get_local_node(member);
    if (const std::optional<pid_t> process_id = find_process(lab, node))
      reload_node(*process_id, node.get_endpoint(NodePort::kMetrics), lab.get_config_file(node));
  }
}

/// Returns why the packets from `member` to `peer` pass a border, or an empty string.
std::string describe_fallback(const Lab& lab, const std::string& member, const std::string& peer) {
  const LabNode& node = lab.get_local_node(member);
  if (!find_process(lab, node)) return "the router does not run";
  const Json document = fetch_peers(lab.get_config_file(node));
  for (const Json& status : document.at("peers")) {
    const Json& cause = status.at("cause");
    if (status.at("name") == peer)
      return cause.is_null() || cause == "same_region" ? "" : cause.get<std::string>();
  }
  return "the router does not list that peer";
}

void peer_members(const PeerOptions& arguments) try {
  const auto& [first, second] = arguments.members;
  Lab lab = read_lab(arguments.directory);
  const Registries registries(lab, arguments.options.get_timeout());
  {
    const FileDescriptor lock = lock_lab(lab);
    add_peering(lab, registries, first, second);
    reload_members(lab, arguments.members);
  }
  for (const auto& [member, peer] : {std::pair(first, second), {second, first}}) {
    for (std::string cause; !(cause = describe_fallback(lab, member, peer)).empty();
         std::this_thread::sleep_for(kPollInterval)) {
      if (registries.get_remaining_time() > Duration::zero()) continue;
      throw IncompleteError(fmt::format("the direct path from {} to {} ({})", member, peer, cause));
    }
  }
  fmt::print("peer {} {}: complete\n", first, second);
} catch (const IncompleteError& error) {
  throw_timeout(error.what());
}

void unpeer_members(const PeerOptions& arguments) {
  const auto& [first, second] = arguments.members;
  Lab lab = locate_lab(arguments.directory);
  const FileDescriptor lock = lock_lab(lab);
  remove_peering(lab, first, second);
  reload_members(lab, arguments.members);
  fmt::print("unpeer {} {}: complete\n", first, second);
}

void add_lab_step(CLI::App& lab, const std::string& name, const std::string& description,
                  decltype(&peer_members) perform_step) {
  auto [command, arguments] = add_command<PeerOptions>(lab, name, description, perform_step);
  command.add_option("DIR", arguments.directory, "The lab's directory")->required();
  command.add_option("MEMBER", arguments.members[0], "Name of one member")->required();
  command.add_option("OTHER", arguments.members[1], "Name of the other member")->required();
  add_timeout_option(command, arguments.options);
}

}  // namespace

void add_peering_commands(CLI::App& app) {
  auto [command, options] = add_command<StatusOptions>(
      *app.get_subcommand("router"), "peers",
      "Show whether a running router reaches each direct peer directly", print_peers);
  add_config_option(command, options.config_file);
  command.add_flag("--json", options.use_json, "Print JSON");
  CLI::App& lab = *app.get_subcommand("lab");
  add_lab_step(lab, "peer", "Make two members direct peers", peer_members);
  add_lab_step(lab, "unpeer", "End the direct peering of two members", unpeer_members);
}

}  // namespace zanmere
