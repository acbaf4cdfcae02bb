#include "base/error.h"
#include "cli/command_line.h"
#include "cli/import_plan.h"
#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "ledger/addresses/claims.h"
#include "platform/clock.h"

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
                            const Difference& difference) {
  const std::size_t withdrawal_count = difference.empty() ? 0 : difference[0].withdrawn.size();
  if (arguments.is_forced || 2 * withdrawal_count <= participant.prefixes.size()) return;
  const std::string message = fmt::format(
      "--prune would withdraw {} of the {} prefixes of {}, which is more than half; check that {} "
      "is complete, and then pass --force",
      withdrawal_count, participant.prefixes.size(), participant.name, arguments.file.string());
  if (!arguments.is_dry_run) throw InputError("{}", message);
  report_progress(message);
}

void import_prefixes(const RegistrySession& session, const ImportArguments& arguments) {
  PrefixFile file = read_prefix_file(arguments.file);
  ImportOptions options = complete_options(arguments, file.format);
  const Ledger ledger = session.read_ledger_for_update(arguments.is_dry_run);
  const Participant& participant = get_participant(ledger.state, arguments.name);
  options.shared_ranges = merge_field(ledger.state.participants, &Participant::sendable);
  ImportPlan plan;
  try {
    plan = plan_import(std::move(file), participant, options,
                       std::chrono::floor<std::chrono::seconds>(read_clocks().wall));
  } catch (const InputError& error) {
    throw InputError("{}: {}", arguments.file.string(), error.what());
  }
  for (const std::string& note : plan.notes) report_progress(note);
  check_withdrawal_count(arguments, participant, plan.difference);
  AdditionOptions addition = arguments.addition;
  addition.refuses_takeover = addition.refuses_short_prefix = !arguments.is_forced;
  if (arguments.is_dry_run) return preview_difference(session, plan.difference, addition, ledger);
  if (options.allows_withdrawals)
    plan.ranges = plan.ranges | collect_unsettled_withdrawals(ledger.state, participant.name);
  apply_difference(session, plan.difference, addition, ledger, plan.ranges);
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
  command.add_flag("--allow-stale", arguments.options.allows_stale,
                   "Accept a stale export, and use its expired rows");
  command.add_flag("--dry-run", arguments.is_dry_run, "Print the difference and change nothing");
  command.add_flag("--prune", arguments.options.allows_withdrawals,
                   "Also withdraw the prefixes that the file lacks");
  command.add_flag("--force", arguments.is_forced,
                   "Let --prune withdraw more than half of the participant's prefixes, and allow "
                   "one that takes another's addresses or is shorter than /8");
  add_trial_option(command, arguments.addition);
  add_disconnection_option(command, arguments.addition);
}

}  // namespace zanmere
