#include "base/search.h"
#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/prefix_import.h"
#include "cli/registry_group.h"

namespace zanmere {
namespace {

struct UpdateArguments {
  std::string name;
  std::vector<std::string> prefixes;
  AdditionOptions options;
};

void define_update(const RegistryGroup& group, const std::string& name, PrefixAction action,
                   const std::string& description) {
  auto [command, arguments] =
      group.add_change<UpdateArguments>(name, description, [=](const UpdateArguments& update) {
        return UpdatePrefixes{update.name, action,
                              transform_elements(update.prefixes, parse_prefix), update.options};
      });
  command.add_option("NAME", arguments.name, "Name of the participant")->required();
  command.add_option("PREFIX", arguments.prefixes, "IPv4 or IPv6 prefixes")->required();
  if (action == PrefixAction::kAdd) add_addition_options(command, arguments.options);
  if (action == PrefixAction::kRemove) add_disconnection_option(command, arguments.options);
}

void define_release(const RegistryGroup& group) {
  auto [command, prefix] = group.add_change<std::string>(
      "release",
      "Return withdrawn addresses to their covering prefix or, at the root, stop protecting them",
      [](const std::string& text) { return ReleasePrefix{parse_prefix(text)}; });
  command.add_option("PREFIX", prefix, "IPv4 or IPv6 prefix")->required();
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
  define_life_cycle_commands(group);
  define_prefix_import(group);
  define_list(group);
}

}  // namespace zanmere
