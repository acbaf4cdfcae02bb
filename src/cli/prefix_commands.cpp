#include <set>

#include "base/error.h"
#include "base/search.h"
#include "cli/command_line.h"
#include "cli/difference.h"
#include "cli/member_reports.h"
#include "cli/registry_group.h"
#include "config/rpki_export.h"

namespace zanmere {
namespace {

const Participant& get_participant(const AllianceState& state, const std::string& name) {
  if (const Participant* participant = state.find_participant(name)) return *participant;
  throw InputError("alliance {} has no participant {}", state.name, quote_text(name));
}

struct UpdateArguments {
  std::string name;
  std::vector<std::string> prefixes;
};

void define_update(const RegistryGroup& group, const std::string& name, PrefixAction action,
                   const std::string& description) {
  auto [command, arguments] = group.add_change<
      UpdateArguments>(name, description, [=](const UpdateArguments& update) {
    return UpdatePrefixes{update.name, action, convert_arguments(update.prefixes, parse_prefix)};
  });
  command.add_option("NAME", arguments.name, "Name of the participant")->required();
  command.add_option("PREFIX", arguments.prefixes, "IPv4 or IPv6 prefixes")->required();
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

struct ImportArguments {
  std::string name;
  Path export_file;
  std::vector<std::string> asns;
  std::vector<std::string> ignored_prefixes;
  bool is_dry_run = false;
  bool allows_withdrawals = false;
};

std::vector<std::uint32_t> select_asns(const ImportArguments& arguments) {
  if (!arguments.asns.empty()) return convert_arguments(arguments.asns, parse_asn);
  try {
    return {parse_asn(arguments.name)};
  } catch (const InputError&) {
    throw CommandError(ExitStatus::kUsageError, "--asn is required unless NAME is an AS number");
  }
}

/// Requires a row for every AS number, so that an empty export withdraws nothing.
std::set<Prefix> read_exported_prefixes(const ImportArguments& arguments) {
  const auto asns = select_asns(arguments);
  const auto origins = read_rpki_export(arguments.export_file);
  std::set<Prefix> prefixes;
  for (const std::uint32_t asn : asns) {
    if (asn == 0) throw InputError("AS0 marks prefixes that no network may originate");
    if (!find_by(origins, &RouteOrigin::asn, asn)) {
      throw InputError("{}: none of the {} rows is for AS{}", arguments.export_file.string(),
                       origins.size(), asn);
    }
    for (const RouteOrigin& origin : origins) {
      if (origin.asn == asn) prefixes.insert(origin.prefix);
    }
  }
  for (const std::string& text : arguments.ignored_prefixes) prefixes.erase(parse_prefix(text));
  return prefixes;
}

void import_prefixes(const RegistrySession& session, const ImportArguments& arguments) {
  std::set<Prefix> prefixes = read_exported_prefixes(arguments);
  const Ledger ledger = session.read_ledger().ledger;
  const Participant& participant = get_participant(ledger.state, arguments.name);
  if (!arguments.allows_withdrawals) {
    prefixes.insert(participant.prefixes.begin(), participant.prefixes.end());
  }
  const Difference difference = compare_prefixes(participant, {prefixes.begin(), prefixes.end()});
  if (arguments.is_dry_run) return preview_difference(session, difference, ledger);
  apply_difference(session, difference, ledger);
}

void define_import(const RegistryGroup& group) {
  auto [command, arguments] = group.add_update<ImportArguments>(
      "import", "Register prefixes from an RPKI validator's export", import_prefixes);
  command.add_option("NAME", arguments.name, "Name of the participant")->required();
  command.add_option("FILE", arguments.export_file, "Validated ROA payloads as CSV or JSON")
      ->required();
  add_list_option(command, "--asn", arguments.asns, "Origin AS (default: NAME, such as as64500)")
      ->type_name("ASN");
  add_list_option(command, "--ignore", arguments.ignored_prefixes,
                  "Treat a prefix as absent from the file")
      ->type_name("PREFIX");
  command.add_flag("--dry-run", arguments.is_dry_run, "Print the difference and change nothing");
  command.add_flag("--prune", arguments.allows_withdrawals,
                   "Also withdraw the prefixes that the file lacks");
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
  define_import(group);
  define_list(group);
}

}  // namespace zanmere
