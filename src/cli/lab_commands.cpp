#include <fmt/core.h>
#include <unistd.h>

#include "base/error.h"
#include "cli/command_line.h"
#include "cli/lab_reports.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "lab/activation.h"
#include "lab/attachment.h"
#include "lab/creation.h"
#include "lab/join.h"
#include "lab/life_cycle.h"
#include "lab/placement.h"
#include "lab/processes.h"
#include "lab/registries.h"
#include "lab/status.h"
#include "ledger/addresses/prefix_editor.h"
#include "router/router_config.h"

namespace zanmere {
namespace {

constexpr double kStartTimeoutSeconds = 180;

/// Each command uses some of the fields.
struct LabArguments {
  Path directory;
  std::optional<std::string> shape;
  std::optional<Path> members_file;
  std::optional<Path> hosts_file;
  LabSettings settings;
  std::string name;
  std::string alliance;
  Prefix prefix;
  std::vector<Prefix> prefixes;
  bool include_all_hosts = false;
  bool is_trial = false;
  RegistryOptions options;
};

/// Adds a command whose first argument is the lab directory.
std::pair<CLI::App&, LabArguments&> add_lab_command(
    CLI::App& group, const std::string& name, const std::string& description,
    const std::function<void(const LabArguments&)>& run) {
  auto result =
      add_command<LabArguments>(group, name, description, [run](const LabArguments& arguments) {
        try {
          run(arguments);
        } catch (const IncompleteError& error) {
          throw_timeout(error.what());
        }
      });
  result.first.add_option("DIR", result.second.directory, "The lab's directory")->required();
  return result;
}

void add_specification_options(CLI::App& command, LabArguments& arguments) {
  CLI::Option* shape =
      command
          .add_option("--shape", arguments.shape,
                      "T top-level alliances, R regions in each and M members in each")
          ->type_name("TxRxM");
  command
      .add_option("--members", arguments.members_file,
                  "CSV file with the columns alliance, member and prefix")
      ->type_name("FILE")
      ->excludes(shape);
  const auto add_setting = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)->type_name("N")->capture_default_str();
  };
  LabSettings& settings = arguments.settings;
  add_setting("--borders", settings.border_count, "Border routers per alliance")
      ->check(CLI::Range(std::size_t{1}, kMaxRoutersPerParticipant));
  add_setting("--workers", settings.worker_count, "Packet workers per router")
      ->check(CLI::Range(std::int64_t{1}, kMaxConfiguredWorkerCount));
  add_setting("--skew-ms", settings.skew_ms, "Spread clock offsets from -N/2 to +N/2")
      ->check(CLI::Range(0, 3'600'000));
  add_setting("--seed", settings.random_seed, "Decides which node gets which clock offset");
  add_setting("--first-port", settings.first_port, "Lowest port to use")
      ->check(CLI::Range(1024, 65'535));
  command.add_flag("--tun", settings.use_tun,
                   "Give each member a network namespace behind a TUN device (needs root)");
  command.add_flag("--dpdk", settings.use_dpdk,
                   "Forward through DPDK, on shared-memory links (needs zanmere-dpdk)");
}

LabSpecification read_specification(const LabArguments& arguments) {
  if (arguments.shape) return {generate_topology(*arguments.shape), arguments.settings};
  if (arguments.members_file) return {read_topology(*arguments.members_file), arguments.settings};
  throw CommandError(ExitStatus::kUsageError, "--shape or --members is required to create a lab");
}

void run_create_command(const LabArguments& arguments) {
  const LabSpecification specification = read_specification(arguments);
  const std::string directory = arguments.directory;
  if (arguments.hosts_file) {
    create_distributed_lab(directory, specification,
                           read_hosts_file(*arguments.hosts_file, specification.topology));
    fmt::print("Copy {}/ADDRESS to each host, and start it there with `zanmere lab up`\n",
               directory);
  } else {
    create_lab(directory, specification);
    fmt::print("Start the lab with `zanmere lab up {}`\n", directory);
  }
}

void define_create(CLI::App& group) {
  auto [command, arguments] =
      add_lab_command(group, "create", "Write a lab, for one host or several, and start nothing",
                      run_create_command);
  add_specification_options(command, arguments);
  command
      .add_option("--hosts", arguments.hosts_file,
                  "Lines of ADDRESS, or of ADDRESS ALLIANCE for a border's own host; writes "
                  "DIR/ADDRESS for each")
      ->type_name("FILE");
}

void run_up_command(const LabArguments& arguments) {
  if (arguments.settings.use_tun && geteuid() != 0) throw InputError("--tun needs root");
  const bool is_resumption =
      !arguments.shape && !arguments.members_file && arguments.settings == LabSettings();
  Lab lab = is_resumption ? locate_lab(arguments.directory)
                          : create_lab(arguments.directory, read_specification(arguments));
  bool was_down = false;
  {
    const FileDescriptor lock = lock_lab(lab);
    was_down = std::ranges::none_of(lab.list_local_nodes(), [&](const LabNode& node) {
      return find_process(lab, node).has_value();
    });
    start_nodes(lab, lab.list_local_nodes());
  }
  const std::vector<LabNode> nodes = lab.list_local_nodes();
  wait_until_ready(lab, nodes, arguments.options.get_timeout(), report_progress);
  // A running lab, or one on several hosts, is upgraded in steps, and must stay able to go back.
  if (was_down && nodes.size() == lab.manifest.nodes.size())
    activate_lab(lab, arguments.options.get_timeout(), report_progress);
  fmt::print("{} is up: {} nodes on {}\n", arguments.directory.string(), nodes.size(),
             to_string(lab.manifest.local_host));
}

void define_up(CLI::App& group) {
  auto [command, arguments] = add_lab_command(
      group, "up", "Create or resume a lab, and wait until every node is ready", run_up_command);
  add_specification_options(command, arguments);
  arguments.options.timeout_seconds = kStartTimeoutSeconds;
  add_timeout_option(command, arguments.options);
}

void run_status_command(const LabArguments& arguments) {
  const Lab lab = read_lab(arguments.directory);
  print_lab_status(lab, arguments.include_all_hosts ? lab.manifest.nodes : lab.list_local_nodes(),
                   arguments.options.use_json);
}

void define_status(CLI::App& group) {
  auto [command, arguments] =
      add_lab_command(group, "status", "Show every node", run_status_command);
  command.add_flag("--json", arguments.options.use_json, "Print the result as JSON");
  command.add_flag("--all-hosts", arguments.include_all_hosts, "Include the nodes of other hosts");
}

void run_start_command(const LabArguments& arguments) {
  Lab lab = locate_lab(arguments.directory);
  const FileDescriptor lock = lock_lab(lab);
  restart_node(lab, lab.get_local_node(arguments.name));
}

void define_start(CLI::App& group) {
  auto [command, arguments] = add_lab_command(
      group, "start", "Start a dead node, without waiting for readiness", run_start_command);
  command.add_option("NODE", arguments.name, "Name of the node")->required();
}

void run_join_command(const LabArguments& arguments) {
  const MemberRecord member{.alliance = parse_alliance_path(arguments.alliance),
                            .name = arguments.name,
                            .prefixes = sort_prefixes(arguments.prefixes).to_vector()};
  fmt::print("Added {}\n",
             describe_member(join_member(arguments.directory, member, arguments.is_trial,
                                         arguments.options.get_timeout())));
}

void define_join(CLI::App& group) {
  auto [command, arguments] =
      add_lab_command(group, "join", "Add a member and start its router", run_join_command);
  command.add_option("MEMBER", arguments.name, "Name of the member")->required();
  command.add_option("--alliance", arguments.alliance, "Such as /t0/r1")
      ->type_name("PATH")
      ->required();
  add_list_option(command, "--prefix", arguments.prefixes, parse_prefix,
                  "A prefix to delegate and register (default: free address space)")
      ->type_name("PREFIX");
  command.add_flag("--trial", arguments.is_trial, "Put its new address space on trial");
  add_timeout_option(command, arguments.options);
}

void define_member_step(CLI::App& group, const std::string& name, const std::string& description,
                        decltype(&enforce_member) perform_step) {
  auto [command, arguments] =
      add_lab_command(group, name, description, [=](const LabArguments& values) {
        const Lab lab = read_lab(values.directory);
        perform_step(lab, Registries(lab, values.options.get_timeout()), values.name);
        fmt::print("{} {}: complete\n", name, values.name);
      });
  command.add_option("MEMBER", arguments.name, "Name of the member")->required();
  add_timeout_option(command, arguments.options);
}

void define_prefix_step(CLI::App& group, const std::string& name, const std::string& description,
                        const std::string& member_option, decltype(&share_prefix) perform_step) {
  auto [command,
        arguments] = add_lab_command(group, name, description, [=](const LabArguments& values) {
    const Lab lab = read_lab(values.directory);

    perform_step(lab, Registries(lab, values.options.get_timeout()), values.prefix, values.name);
    fmt::print("{} {} {} {}: complete\n", name, to_string(values.prefix), member_option,
               values.name);
  });
  add_parsed_option(command, "PREFIX", arguments.prefix, parse_prefix, "IPv4 or IPv6 prefix")
      ->required();
  command.add_option(member_option, arguments.name, "Name of the member")
      ->type_name("MEMBER")
      ->required();
  add_timeout_option(command, arguments.options);
}

void run_attach_command(const LabArguments& arguments) {
  const std::string alliance = parse_alliance_path(arguments.alliance);
  if (arguments.members_file) {
    create_alliance(arguments.directory, alliance, *arguments.members_file,
                    arguments.options.get_timeout());
  }
  attach_alliance(arguments.directory, alliance, arguments.options.get_timeout());
  fmt::print("Attached alliance {}\n", alliance);
}

void define_attach(CLI::App& group) {
  auto [command, arguments] =
      add_lab_command(group, "attach", "Attach a new or removed alliance to the running federation",
                      run_attach_command);
  command.add_option("PATH", arguments.alliance, "The alliance, such as /t0/r2")->required();
  command
      .add_option("--members", arguments.members_file,
                  "First create the alliance from this CSV file")
      ->type_name("FILE");
  add_timeout_option(command, arguments.options);
}

/// Adds the identities that `registry recover` can sign with to its `arguments`.
void add_recovery_signers(const Lab& lab, const std::string& alliance,
                          std::vector<std::string>& arguments) {
  std::vector directories{lab.get_recovery_directory()};
  for (const LabNode& node : lab.list_local_nodes()) {
    if (node.kind == NodeKind::kReplica && node.alliance == alliance)
      directories.push_back(lab.get_identity_directory(node));
  }
  for (const Path& directory : directories) {
    if (exists(directory)) arguments.push_back("--sign-with=" + directory.string());
  }
}

void define_admin(CLI::App& group) {
  const auto run_admin = [&group](const LabArguments& arguments) {
    const Lab lab = locate_lab(arguments.directory);
    const std::string alliance = parse_alliance_path(arguments.alliance);
    lab.require_alliance(alliance);
    std::vector<std::string> command = group.get_subcommand("admin")->remaining();
    const std::array words{"registry", "recover"};
    if (std::search(command.begin(), command.end(), words.begin(), words.end()) != command.end())
      add_recovery_signers(read_lab(arguments.directory), alliance, command);
    run_administration_command(lab.get_alliance_file(alliance), lab.get_administrator_directory(),
                               command);
  };
  auto [command, arguments] =
      add_lab_command(group, "admin", "Run an administration command in one alliance", run_admin);
  command.add_option("PATH", arguments.alliance, "The alliance, followed by the command")
      ->required();
  command.prefix_command()->footer("Example: zanmere lab admin DIR /t0/r1 member list --json");
}

void run_down_command(const LabArguments& arguments) {
  Lab lab = locate_lab(arguments.directory);
  const FileDescriptor lock = lock_lab(lab);
  stop_nodes(lab, lab.list_local_nodes());
}

}  // namespace

void add_lab_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "lab", "Run a federation of real processes for tests");
  define_up(group);
  define_create(group);
  define_status(group);
  define_start(group);
  define_join(group);
  define_member_step(group, "enforce", "End a member's trial", enforce_member);
  define_member_step(group, "leave", "Take a member out without loss; its router keeps running",
                     release_member);
  define_prefix_step(group, "share", "Let a member also send from another's prefix", "--with",
                     share_prefix);
  define_prefix_step(group, "unshare", "End a member's right to send from another's prefix",
                     "--with", unshare_prefix);
  define_prefix_step(group, "transfer", "Give a registered prefix to another member, without loss",
                     "--to", transfer_prefix);
  define_attach(group);
  define_admin(group);
  add_load_commands(group);
  add_lab_command(group, "down", "Stop every process of the lab and keep its data",
                  run_down_command);
}

}  // namespace zanmere
