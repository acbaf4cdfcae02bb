// The command `prefix enforce`.

#include <nlohmann/json.hpp>

#include "base/search.h"
#include "cli/life_cycle_commands.h"
#include "cli/member_reports.h"
#include "cli/output.h"
#include "ledger/addresses/claims.h"
#include "procedures/enforcement.h"
#include "procedures/repetition.h"

namespace zanmere {
namespace {

struct EnforcementArguments {
  SetStage change;
  bool is_dry_run = false;
  bool is_forced = false;
};

LedgerRequest make_survey_request(const SetStage& change) {
  return {.address_scope = RangeSet(), .surveyed_change = change};
}

LedgerRequest make_preview_request(const SetStage& change) {
  return {.address_scope = RangeSet(), .previewed_changes = {change}};
}

/// Also warns of what the survey in `reply` lacks. A leader of release 0.4.0 makes none.
std::vector<TrafficDecision> evaluate_survey(const LedgerReply& reply) {
  const TrafficSurvey survey =
      reply.survey.value_or(TrafficSurvey{.silent_nodes = {"the registry"}});
  for (const std::string& name : survey.silent_nodes)
    report_progress(fmt::format("{} has not reported which traffic it passes", name));
  return decide_traffic(survey, reply.ledger.state);
}

Json format_decision(const TrafficDecision& decision) {
  const UnlistedTraffic& traffic = decision.traffic;
  const char* one_direction = traffic.is_source ? "outbound" : "inbound";
  return {{"prefix", to_string(traffic.prefix)},
          {"router", traffic.router},
          {"direction", traffic.is_source && traffic.is_destination ? "both" : one_direction},
          {"outcome", to_string(decision.outcome)}};
}

void print_unlisted_traffic(const RegistrySession& session, const SetStage& change) {
  const LedgerReply reply = session.read_ledger_for_dry_run(make_survey_request(change));
  const AllianceState& state = reply.ledger.state;
  authorize_request(state, session.get_signing_key().public_key, {"dry-run", {change}});
  if (change.participant) std::ignore = get_participant(state, *change.participant);
  // The list is of most use before the other conditions of an enforcement are met.
  if (const auto refusal = session.read_ledger_for_dry_run(make_preview_request(change)).refusal)
    report_progress("the registry would refuse the command: " + *refusal);
  print_records("traffic", transform_elements(evaluate_survey(reply), format_decision),
                state.version.revision, session.uses_json());
}

/// Saves the prefixes that stay native in a request of their own, so that a repetition of the
/// command sends the same enforcement although the routers report nothing any more.
void keep_unlisted_traffic(const RegistrySession& session, const SetStage& change) {
  const LedgerReply reply = session.read_before_update(make_survey_request(change));
  if (session.is_request_saved()) return;
  const std::vector<TrafficDecision> decisions = evaluate_survey(reply);
  std::vector<Change> changes = prepare_enforcement(decisions, "add --force");
  // A refused command must change nothing.
  if (changes.empty() || session.read_ledger(make_preview_request(change)).refusal) return;
  const ChangeResult result = session.submit_request({generate_idempotency_key(), changes});
  if (result.outcome == ChangeOutcome::kRefused) throw InputError("{}", describe_result(result));
  if (result.outcome == ChangeOutcome::kUnknown) throw_timeout(describe_result(result));
  for (const auto& [traffic, outcome, member] : decisions) {
    if (outcome != TrafficOutcome::kKeep) continue;
    report_progress(fmt::format("{} routes {}, which is not registered and stays native", member,
                                to_string(traffic.prefix)));
  }
}

void enforce_prefixes(const RegistrySession& session, const EnforcementArguments& arguments) {
  if (arguments.is_dry_run) return print_unlisted_traffic(session, arguments.change);
  if (!arguments.is_forced) keep_unlisted_traffic(session, arguments.change);
  session.submit_changes({arguments.change});
}

}  // namespace

void refuse_cut_traffic(const RegistrySession& session, const std::vector<Change>& changes,
                        std::string_view override_hint, const AllianceState* whole_state) {
  const RangeSet listed = find_change_scope(changes).value_or(RangeSet());
  AllianceState partial_state;
  if (whole_state == nullptr)
    partial_state = session.read_before_update({.address_scope = listed}).ledger.state;
  const AllianceState& state = whole_state != nullptr ? *whole_state : partial_state;
  if (session.is_request_saved()) return;
  for (const Participant* member : list_newly_enforced_members(state, changes)) {
    if (whole_state != nullptr && get_held_ranges(*member).empty()) continue;
    std::vector<TrafficDecision> decisions =
        evaluate_survey(session.read_ledger(make_survey_request({member->name})));
    std::erase_if(decisions, [&](const TrafficDecision& decision) {
      return decision.outcome == TrafficOutcome::kDrop || listed.contains(decision.traffic.prefix);
    });
    for (TrafficDecision& decision : decisions) decision.outcome = TrafficOutcome::kRefuse;
    std::ignore = prepare_enforcement(decisions, override_hint);
  }
}

void define_enforcement(const RegistryGroup& prefix_group) {
  auto [command, arguments] = prefix_group.add_update<EnforcementArguments>(
      "enforce", "End a trial, so that untagged packets are dropped", enforce_prefixes);
  add_stage_targets(command, arguments.change);
  command.add_flag("--dry-run", arguments.is_dry_run,
                   "List the unregistered prefixes that pass only on trial, and change nothing");
  command.add_flag("--force", arguments.is_forced, "Cut off the traffic of all such prefixes");
}

}  // namespace zanmere
