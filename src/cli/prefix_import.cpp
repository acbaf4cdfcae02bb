#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/search.h"
#include "cli/command_line.h"
#include "cli/difference.h"
#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "platform/clock.h"
#include "procedures/import_plan.h"

namespace zanmere {
namespace {

struct ImportArguments {
  std::string name;
  Path file;

  ImportOptions options;
  bool is_dry_run = false;
  bool is_forced = false;
  AdditionOptions addition;
};

/// Returns the options with the default of `--asn`, which depends on the file's `format`.
ImportOptions complete_options(const ImportArguments& arguments, PrefixFileFormat format) try {
  ImportOptions options = arguments.options;
  options.allows_takeover = arguments.is_forced;
  if (format == PrefixFileFormat::kRpkiExport) {
    if (options.asns.empty()) options.asns = {parse_asn(arguments.name)};
  } else if (!options.asns.empty()) {
    report_progress("--asn has no effect, because the file has no AS numbers");
  }
  return options;
} catch (const InputError&) {
  throw CommandError(ExitStatus::kUsageError,
                     "--asn is required for an RPKI export unless NAME is an AS number");
}

/// A valid export can lack a whole trust anchor.
void check_withdrawal_count(const ImportArguments& arguments, const Participant& participant,
                            const ImportPlan& plan) {
  const std::size_t withdrawal_count = plan.withdrawn.size();
  if (arguments.is_forced || 2 * withdrawal_count <= participant.prefixes.size()) return;
  const std::string message = fmt::format(
      "--prune would withdraw {} of the {} prefixes of {}, which is more than half; check that {} "
      "is complete, and then pass --force",
      withdrawal_count, participant.prefixes.size(), participant.name, arguments.file.string());
  if (!arguments.is_dry_run) throw InputError("{}", message);
  report_progress(message);
}

ImportSource select_source(const Path& path, const PrefixFile& file,
                           const ImportOptions& options) try {
  return select_import_source(file, options,
                              std::chrono::floor<std::chrono::seconds>(read_clocks().wall));
} catch (const InputError& error) {
  throw InputError("{}: {}", path.string(), error.what());
}

/// The parent may have delegated a moment ago what `plan` takes for another alliance's. A preview
/// of such an addition makes the leader fetch the newest grant. Returns whether it has asked.
bool fetch_newest_grant(const RegistrySession& session, const std::string& name,
                        const ImportPlan& plan) {
  std::vector<Prefix> prefixes;
  for (const ImportNote& note : plan.notes) {
    if (note.reason == ImportReason::kOtherAlliance) prefixes.push_back(note.prefix);
  }
  if (prefixes.empty()) return false;
  std::ignore = session.read_ledger(
      {.address_scope = RangeSet(),
       .previewed_changes = {UpdatePrefixes{name, PrefixAction::kAdd, std::move(prefixes)}}});
  return true;
}

void print_dry_run(const Difference& difference, const ImportPlan& plan, bool use_json) {
  if (!use_json) return print_difference(difference, false);
  Json document = format_difference(difference);
  document["notes"] = transform_elements(plan.notes, [](const ImportNote& note) {
    return Json{{"prefix", to_string(note.prefix)},
                {"reason", to_string(note.reason)},
                {"detail", note.text}};
  });
  print_json(document);
}

void import_prefixes(const RegistrySession& session, const ImportArguments& arguments) {
  const PrefixFile file = read_prefix_file(arguments.file);
  const ImportOptions options = complete_options(arguments, file.format);
  Ledger ledger = session.read_ledger_for_update(arguments.is_dry_run);
  const ImportSource source = select_source(arguments.file, file, options);
  const auto make_plan = [&] {
    return plan_import(source, ledger.state, get_participant(ledger.state, arguments.name),
                       options);
  };
  ImportPlan plan = make_plan();
  if (fetch_newest_grant(session, arguments.name, plan)) {
    ledger = session.read_ledger_for_update(arguments.is_dry_run);
    plan = make_plan();
  }
  const Participant& participant = get_participant(ledger.state, arguments.name);
  for (const ImportNote& note : plan.notes) report_progress(note.text);
  check_withdrawal_count(arguments, participant, plan);

  AdditionOptions addition = arguments.addition;
  addition.refuses_takeover = addition.refuses_short_prefix = !arguments.is_forced;
  std::vector<Change> changes = make_changes(plan, ledger.state, participant, addition);
  if (!arguments.is_forced)
    refuse_cut_traffic(session, changes, "add --trial or --force", &ledger.state);
  Difference difference;
  if (!changes.empty()) {
    difference.push_back({.name = participant.name,
                          .added = plan.added,
                          .withdrawn = plan.withdrawn,
                          .excluded = plan.excluded,
                          .included = plan.included,
                          .native = plan.native});
  }
  if (arguments.is_dry_run) {
    check_changes(session, changes, ledger);
    return print_dry_run(difference, plan, session.uses_json());
  }
  if (options.allows_withdrawals)
    plan.ranges = plan.ranges | collect_unsettled_withdrawals(ledger.state, participant.name);
  apply_difference(session, difference, std::move(changes), ledger, plan.ranges);
}

}  // namespace

void add_import_command(const RegistryGroup& group) {
  auto [command, arguments] = group.add_update<ImportArguments>(
      "import", "Register prefixes from an RPKI export or a list", import_prefixes);
  command.add_option("NAME", arguments.name, "Name of the participant")->required();
  command
      .add_option("FILE", arguments.file,
                  "Validated ROA payloads as CSV or JSON, the JSON of bgpq4, or a list of prefixes")
      ->required();
  add_list_option(command, "--asn", arguments.options.asns, parse_asn,
                  "Origin AS (default: NAME, such as as64500)")
      ->type_name("ASN");
  add_list_option(command, "--ignore", arguments.options.ignored_prefixes, parse_prefix,
                  "Treat a prefix as absent from the file")
      ->type_name("PREFIX");
  command.add_flag("--keep-nested", arguments.options.keeps_nested,
                   "Do not exclude the ranges for which another AS has a more-specific ROA");
  command.add_flag("--keep-multi-origin", arguments.options.keeps_multi_origin,
                   "Also register the prefixes for which another AS has a ROA too");
  command.add_flag("--allow-stale", arguments.options.allows_stale,
                   "Accept a stale export, and use its expired rows");
  command.add_flag("--dry-run", arguments.is_dry_run, "Print the difference and change nothing");
  command.add_flag("--prune", arguments.options.allows_withdrawals,
                   "Also return the prefixes that the file lacks to native traffic, and end the "
                   "exclusions of earlier imports whose cause it lacks");
  command.add_flag("--force", arguments.is_forced,
                   "Let --prune withdraw more than half of the participant's prefixes, and allow "
                   "one that takes another's addresses or is shorter than /8");
  add_trial_option(command, arguments.addition);
  add_disconnection_option(command, arguments.addition);
}

}  // namespace zanmere
