#include "base/error.h"
#include "base/search.h"
#include "cli/command_line.h"
#include "cli/difference.h"
#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "config/public_files.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/core/preview.h"

namespace zanmere {
namespace {

std::vector<PublicKey> read_replica_keys(const Path& alliance_file) {
  return list_replica_keys(read_alliance_file(alliance_file).replicas);
}

void define_add(const RegistryGroup& group) {
  auto [command, change] =
      group.add_change<AddParticipant>("add", "Add a member or a child alliance");
  add_parsed_option(command, "NAME", change.name, parse_name, "Name of the new participant")
      ->required();
  add_list_option(command, "--prefix", change.prefixes, parse_prefix, "Address space to delegate")
      ->type_name("PREFIX");
  add_list_option(command, "--router", change.routers, read_router_file,
                  "Public file of a member router, or of a child's border")
      ->type_name("FILE");
  add_parsed_option(command, "--child", change.replica_keys, read_replica_keys,
                    "Public file of the child alliance")
      ->type_name("FILE");
  add_addition_options(command, change.options);
}

struct UpdateArguments {
  std::string name;
  AllianceDescriptor descriptor;
};

void update_child(const RegistrySession& session, const UpdateArguments& arguments) {
  const auto& [name, descriptor] = arguments;
  const std::vector<PublicKey> keys = list_replica_keys(descriptor.replicas);
  const Ledger ledger = session.read_ledger({.address_scope = RangeSet()}).ledger;
  const Participant* child = ledger.state.find_participant(name);
  if (child != nullptr && keys != child->replica_keys &&
      descriptor.version < get_or_default(ledger.children, child->id).child_version) {
    throw InputError(
        "the file of --child is older than the replicas that alliance {} has reported; export its "
        "descriptor again",
        name);
  }
  UpdateChild change{name};
  std::ranges::copy(keys, change.replica_keys.begin());
  session.submit_changes({change});
}

void define_update(const RegistryGroup& group) {
  auto [command, arguments] = group.add_update<UpdateArguments>(
      "update", "Trust the new replicas of a recovered child alliance", update_child);
  command.add_option("NAME", arguments.name, "Name of the child alliance")->required();
  add_parsed_option(command, "--child", arguments.descriptor, read_alliance_file,
                    "The child's new public file")
      ->type_name("FILE")
      ->required();
}

void define_remove(const RegistryGroup& group) {
  auto [command, change] = group.add_change<RemoveParticipant>(
      "remove", "Remove a participant; its addresses stay protected");
  command.add_option("NAME", change.name, "Name of the participant")->required();
}

void list_members(const RegistrySession& session, bool is_verbose) {
  const Ledger ledger = session.read_ledger().ledger;
  if (session.uses_json()) return print_members_json(ledger, is_verbose);
  print_members_table(ledger, is_verbose);
}

void define_list(const RegistryGroup& group) {
  auto [command, is_verbose] = group.add_query<bool>("list", "List the participants", list_members);
  command.add_flag("--verbose", is_verbose,
                   "Show every prefix; with --json, also routers, public keys and salts");
}

struct ApplyArguments {
  Path members_file;
  std::string alliance;
  bool is_dry_run = false;
  bool allows_withdrawals = false;
  bool is_forced = false;
  AdditionOptions options{.refuses_short_prefix = true};
};

std::vector<MemberRecord> read_alliance_members(const Path& path, const std::string& alliance) {
  std::vector<MemberRecord> members = read_members_file(path);
  const MemberRecord first = members.front();
  std::erase_if(members, [&](const MemberRecord& member) { return member.alliance != alliance; });
  if (members.empty()) {
    throw InputError("{}:{}: this row is for alliance {} and none is for {}; see --alliance",
                     path.string(), first.line, first.alliance, alliance);
  }
  return members;
}

void refuse_withdrawals(const Path& path, const Difference& difference) {
  for (const MemberDifference& member : difference) {
    const bool is_removal = member.action == MemberAction::kRemove;
    if (!is_removal && member.withdrawn.empty()) continue;
    throw InputError(
        "{} lacks {}member {}. Nothing has changed: check the difference with --dry-run, and "
        "withdraw what the file lacks with --prune",
        path.string(), is_removal ? "" : to_string(member.withdrawn.front()) + " of ", member.name);
  }
}

/// A file that is truncated between two rows is valid, so only its size can reveal the damage.
void check_remaining_counts(const ApplyArguments& arguments, const Ledger& ledger,
                            const std::vector<MemberRecord>& members,
                            const Difference& difference) {
  const auto check_count = [&](std::size_t listed_count, std::size_t registered_count,
                               std::string_view subject) {
    if (2 * listed_count >= registered_count) return;
    const std::string message = fmt::format(
        "--prune would reduce the {} from {} to {}, which is less than half; check that {} is "
        "complete, and then pass --force",
        subject, registered_count, listed_count, arguments.members_file.string());
    if (arguments.is_dry_run) return report_progress(message);
    // A refusal that --force cannot override takes precedence.
    preview_changes(ledger, make_changes(difference, arguments.options));
    throw InputError("{}", message);
  };
  std::size_t listed_prefix_count = 0;
  for (const MemberRecord& member : members) listed_prefix_count += member.prefixes.size();
  std::size_t member_count = 0;
  std::size_t prefix_count = 0;
  for (const Participant& participant : ledger.state.participants) {
    if (participant.kind != ParticipantKind::kMember &&
        find_by(members, &MemberRecord::name, participant.name) == nullptr)
      continue;
    ++member_count;
    prefix_count += participant.prefixes.size();
  }
  check_count(members.size(), member_count, "members");
  check_count(listed_prefix_count, prefix_count, "prefixes");
}

/// The file states who owns a nested prefix, so a takeover is reported and not refused.
void report_takeovers(const AllianceState& state, const Difference& difference) {
  std::vector<Prefix> added;
  for (const MemberDifference& member : difference)
    std::ranges::copy(member.added, std::back_inserter(added));
  const RangeSet claimed = predict_claim(state, sort_prefixes(std::move(added)));
  for (const Participant& owner : state.participants) {
    RangeSet taken = owner.owned & claimed;
    if (taken.empty()) continue;
    if (const auto* own = find_by(difference, &MemberDifference::name, owner.name))
      taken = taken - RangeSet(own->added);
    if (!taken.empty())
      report_progress(fmt::format("the file takes {} from {}", describe_ranges(taken), owner.name));
  }
}

void apply_members(const RegistrySession& session, const ApplyArguments& arguments) {
  const std::string alliance = parse_alliance_path(
      arguments.alliance.empty() ? session.get_descriptor().name : arguments.alliance);
  const auto members = read_alliance_members(arguments.members_file, alliance);
  const Ledger ledger = session.read_ledger_for_update(arguments.is_dry_run);
  const Difference difference = compare_members(ledger.state, members);
  report_takeovers(ledger.state, difference);
  if (arguments.allows_withdrawals && !arguments.is_forced)
    check_remaining_counts(arguments, ledger, members, difference);
  std::vector<Change> changes = make_changes(difference, arguments.options);
  if (!arguments.is_forced)
    refuse_cut_traffic(session, changes, "add --trial or --force", &ledger.state);
  if (arguments.is_dry_run) {
    check_changes(session, changes, ledger);
    return print_difference(difference, session.uses_json());
  }
  if (!arguments.allows_withdrawals) refuse_withdrawals(arguments.members_file, difference);
  std::vector<RangeSet> scopes;
  for (const MemberRecord& member : members) {
    scopes.emplace_back(member.prefixes);
    if (arguments.allows_withdrawals)
      scopes.push_back(collect_unsettled_withdrawals(ledger.state, member.name));
  }
  apply_difference(session, difference, std::move(changes), ledger, merge_sets(scopes));
}

void define_apply(const RegistryGroup& group) {
  auto [command, arguments] = group.add_update<ApplyArguments>(
      "apply", "Make members and prefixes match a CSV file, in one revision", apply_members);
  command.add_option("FILE", arguments.members_file, "CSV with columns alliance, member, prefix")
      ->required();
  command
      .add_option("--alliance", arguments.alliance,
                  "Use the rows of this alliance (default: the name in the descriptor)")
      ->type_name("PATH");
  command.add_flag("--dry-run", arguments.is_dry_run, "Print the difference and change nothing");
  command.add_flag("--prune", arguments.allows_withdrawals,
                   "Remove the members and prefixes that the file lacks");
  command.add_flag("--force", arguments.is_forced,
                   "Let --prune leave fewer than half as many members or prefixes, and cut off the "
                   "unregistered prefixes of a member on trial");
  add_trial_option(command, arguments.options);
  add_disconnection_option(command, arguments.options);
}

struct RotateArguments {
  std::optional<std::string> name;
  bool includes_all = false;
};

Change make_seed_rotation(const RotateArguments& arguments) {
  if (arguments.name.has_value() != arguments.includes_all) return RotateSeed{arguments.name};
  throw CommandError(ExitStatus::kUsageError, "exactly one of NAME and --all is required");
}

void define_seed_rotation(const RegistryGroup& group) {
  auto [command, arguments] = group.add_change<RotateArguments>(
      "rotate", "Replace seeds without losing a packet", make_seed_rotation);
  command.add_option("NAME", arguments.name, "Name of the participant");
  command.add_flag("--all", arguments.includes_all, "Rotate the seed of every participant");
  command.footer(
      "This changes only public salts, so it does not help after a key is stolen.\n"
      "After a stolen exchange key, run `router rotate-key` on that router.\n"
      "After a stolen signing key or identity, run `router revoke`, and `router add` a new "
      "one.\n\n" +
      command.get_footer());
}

}  // namespace

void add_member_commands(CLI::App& app, RegistryOptions& options) {
  const RegistryGroup group(add_group(app, "member", "Add, remove and list participants"), options);
  define_add(group);
  define_update(group);
  define_remove(group);
  define_leave(group);
  define_list(group);
  define_apply(group);
  define_seed_rotation({add_group(app, "seed", "Replace the seeds of tag keys"), options});
}

}  // namespace zanmere
