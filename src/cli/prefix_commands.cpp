#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/registry_group.h"

namespace zanmere {
namespace {

constexpr std::string_view kEnforcementHint = "first run `prefix enforce`";

void update_prefixes(const RegistrySession& session, const UpdatePrefixes& change) {
  using enum PrefixAction;
  // `--force` clears `refuses_takeover`.
  if (change.action == kAdd && !change.options.is_trial && change.options.refuses_takeover)
    refuse_cut_traffic(session, {change}, "add --trial");
  if (change.action == kInclude || change.action == kPrepareTransfer || change.action == kTransfer)
    refuse_cut_traffic(session, {change}, kEnforcementHint);
  session.submit_changes({change});
}

void release_addresses(const RegistrySession& session, const ReleasePrefix& change) {
  refuse_cut_traffic(session, {change}, kEnforcementHint);
  session.submit_changes({change});
}

void define_update(const RegistryGroup& group, const std::string& name, PrefixAction action,
                   const std::string& description) {
  auto [command, change] = group.add_update<UpdatePrefixes>(name, description, update_prefixes);
  change.action = action;
  const bool is_transfer = action == PrefixAction::kTransfer;
  command
      .add_option("NAME", change.participant,
                  is_transfer ? "The new owner, or the child alliance that leads to it"
                              : "Name of the participant")
      ->required();
  add_list_option(command, "PREFIX", change.prefixes, parse_prefix, "IPv4 or IPv6 prefixes")
      ->required();
  if (action == PrefixAction::kAdd) add_addition_options(command, change.options);
  if (action == PrefixAction::kRemove || action == PrefixAction::kExclude)
    add_disconnection_option(command, change.options);
  if (!is_transfer) return;
  command.add_flag_callback(
      "--prepare", [&target = change.action] { target = PrefixAction::kPrepareTransfer; },
      "Let both owners send and receive until the command is repeated without this");
}

void define_release(const RegistryGroup& group) {
  auto [command, change] = group.add_update<ReleasePrefix>(
      "release",
      "Return withdrawn addresses to their covering prefix or, at the root, stop protecting them",
      release_addresses);
  add_parsed_option(command, "PREFIX", change.prefix, parse_prefix, "IPv4 or IPv6 prefix")
      ->required();
}

void list_prefixes(const RegistrySession& session, const std::optional<std::string>& name) {
  const AllianceState state = session.read_ledger().ledger.state;
  print_prefixes(state, name ? &get_participant(state, *name) : nullptr, session.uses_json());
}

void define_list(const RegistryGroup& group) {
  auto [command, name] = group.add_query<std::optional<std::string>>(
      "list", "List registered, excluded and withdrawn prefixes", list_prefixes);
  command.add_option("NAME", name, "List only this participant's prefixes");
}

}  // namespace

void add_prefix_commands(CLI::App& app, RegistryOptions& options) {
  const RegistryGroup group(add_group(app, "prefix", "Delegate and withdraw address space"),
                            options);
  define_update(group, "add", PrefixAction::kAdd, "Delegate prefixes to a participant");
  define_update(group, "remove", PrefixAction::kRemove,
                "Withdraw prefixes; their addresses stay protected");
  define_release(group);
  define_update(group, "exclude", PrefixAction::kExclude,
                "Leave more-specific prefixes of a member to non-members");
  define_update(group, "include", PrefixAction::kInclude, "End exclusions");
  define_update(group, "share", PrefixAction::kShare,
                "Let a participant also send from addresses that another owns");
  define_update(group, "unshare", PrefixAction::kUnshare, "Withdraw a right to send");
  define_stage_changes(group);
  define_update(group, "transfer", PrefixAction::kTransfer,
                "Move prefixes that are in use to another participant, without loss");
  add_import_command(group);
  add_sync_command(group);
  define_list(group);
}

}  // namespace zanmere
