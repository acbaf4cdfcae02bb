// The commands that change the stage of addresses.

#include "cli/life_cycle_commands.h"

#include "base/search.h"

namespace zanmere {
namespace {

/// The first of `targets` is a participant unless it is a prefix; a name has no slash.
void assign_targets(SetStage& change, std::span<const std::string> targets) {
  if (targets.front().find('/') == std::string::npos) change.participant = targets.front();
  change.prefixes = transform_elements(targets.subspan(change.participant ? 1 : 0), parse_prefix);
}

void leave_alliance(const RegistrySession& session, const std::string& member) {
  session.submit_changes({StartDeparture{.name = member}});
}

}  // namespace

void add_addition_options(CLI::App& command, AdditionOptions& options) {
  options = {.refuses_takeover = true, .refuses_short_prefix = true};
  add_trial_option(command, options);
  command.add_flag_callback(
      "--force", [&options] { options.refuses_takeover = options.refuses_short_prefix = false; },
      "Allow a prefix that takes another participant's addresses, or is shorter than /8");
  add_disconnection_option(command, options);
}

void add_disconnection_option(CLI::App& command, AdditionOptions& options) {
  options.refuses_disconnection = true;
  command.add_flag_callback(
      "--disconnect-members", [&options] { options.refuses_disconnection = false; },
      "Take addresses from a child alliance even if its members own them");
}

void add_trial_option(CLI::App& command, AdditionOptions& options) {
  command.add_flag("--trial", options.is_trial,
                   "Drop no packet of new address space until `prefix enforce`");
}

void add_stage_targets(CLI::App& command, SetStage& change) {
  command
      .add_option_function<std::vector<std::string>>(
          "TARGET", std::bind_front(assign_targets, std::ref(change)),
          "NAME for all addresses of a participant, NAME PREFIX... for some of them, or "
          "PREFIX... for those of any participant")
      ->required();
}

void define_stage_changes(const RegistryGroup& prefix_group) {
  define_enforcement(prefix_group);
  auto [command, change] = prefix_group.add_change<SetStage>(
      "relax", "Put enforced addresses on trial, so that untagged packets are only counted");
  change.stage = Stage::kTrial;
  add_stage_targets(command, change);
  command.add_flag_callback(
      "--announced", [&target_stage = change.stage] { target_stage = Stage::kAnnounced; },
      "Also stop tagging, so that the traffic is native and needs no router");
}

void define_leave(const RegistryGroup& member_group) {
  auto [command, name] = member_group.add_update<std::string>(
      "leave", "Make a member's traffic native and remove it, without loss", leave_alliance);
  command.add_option("NAME", name, "Name of the member")->required();
}

}  // namespace zanmere
