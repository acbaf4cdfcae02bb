#pragma once

#include <fmt/format.h>

#include <map>
#include <set>

#include "alliance/stage_lookup.h"
#include "ledger/progress/progress.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {

/// Ledgers that exchange grants and reports directly. Timers elapse at once.
struct TestFederation {
  std::map<std::string, TestAlliance> alliances;

  /// The root is named "root". `parents` has the parent of each other alliance, top down.
  explicit TestFederation(const std::vector<std::pair<std::string, std::string>>& parents,
                          ProtocolVersion version = kNewestVersion) {
    alliances.try_emplace("root", "root", std::vector<Change>{});
    get_ledger("root").state.active_version = version;
    for (const auto& [name, parent] : parents) {
      alliances.at(parent).submit_change(AddParticipant{name, {}, {}, list_replica_keys(name)});
      alliances.try_emplace(name, name, std::vector<Change>{}, &alliances.at(parent));
      get_ledger(name).state.active_version = version;
    }
    settle_changes();
  }

  Ledger& get_ledger(const std::string& name) { return alliances.at(name).ledger; }
  [[nodiscard]] const AllianceState& get_state(const std::string& name) const {
    return alliances.at(name).ledger.state;
  }

  /// Runs until no ledger changes.
  void settle_changes() {
    for (int round = 0; round < 200; ++round) {
      const auto progress = list_progress();
      for (auto& [name, alliance] : alliances) advance_alliance(alliance.ledger);
      if (list_progress() == progress) return;
    }
    throw std::runtime_error("the ledgers still change after 200 rounds");
  }

  /// Exchanges one grant and one report with the parent, and settles the current revision.
  void advance_alliance(const std::string& name) { advance_alliance(get_ledger(name)); }

  [[nodiscard]] bool is_complete(const std::string& name, const RequestOutcome& outcome) const {
    return !describe_wait(alliances.at(name).ledger, {}, outcome.revision, outcome.completion);
  }

  /// Returns the exit status of the command, after everything that can settle has settled.
  int run_command(const std::string& name, const Change& change) {
    const RequestOutcome outcome = alliances.at(name).submit_change(change);
    if (outcome.refusal) return 1;
    settle_changes();
    return is_complete(name, outcome) ? 0 : 3;
  }

  /// Returns the sorted names of the members that have `address` in one of `sets`.
  [[nodiscard]] std::string list_members(
      const Address& address, std::initializer_list<RangeSet Participant::*> sets) const {
    std::set<std::string> names;
    for (const auto& [name, alliance] : alliances) {
      for (const Participant& member : alliance.ledger.state.participants) {
        for (const auto set : sets) {
          if (member.kind == ParticipantKind::kMember && (member.*set).contains(address))
            names.insert(member.name);
        }
      }
    }
    return fmt::format("{}", fmt::join(names, ","));
  }

  /// Returns a text such as "owner=a senders=a,b enforced", or "unprotected".
  [[nodiscard]] std::string describe_address(const Address& address) const {
    const auto stage = find_lowest_stage(get_state("root"), RangeSet(make_prefix(address, 32)));
    const std::string senders =
        list_members(address, {&Participant::owned, &Participant::sendable});
    if (!stage && senders.empty()) return "unprotected";
    return fmt::format("owner={} senders={} {}", list_members(address, {&Participant::owned}),
                       senders, stage ? to_string(*stage) : "unprotected");
  }

 private:
  [[nodiscard]] std::vector<std::pair<Version, Version>> list_progress() const {
    std::vector<std::pair<Version, Version>> progress;
    progress.reserve(alliances.size());
    for (const auto& [name, alliance] : alliances) {
      progress.emplace_back(alliance.ledger.state.version, alliance.ledger.settled_grant);
      for (const auto& [id, child] : alliance.ledger.children)
        progress.emplace_back(child.child_version, Version{0, child.settled_grant});
    }
    return progress;
  }

  void advance_alliance(Ledger& ledger) {
    if (ledger.state.parent) {
      Ledger& parent = get_ledger(ledger.state.parent->name);
      if (const Participant* child = parent.state.find_participant(ledger.state.name)) {
        if (Version{parent.state.version.incarnation, child->grant_revision} >
            ledger.state.get_grant_version())
          apply_command(ledger, make_grant(ledger.state, parent.state,
                                           derive_delegation(parent.state, *child)));
        if (ledger.state.delegation != derive_delegation(parent.state, *child))
          throw std::runtime_error("a delegation has changed without a new grant_revision");
        apply_command(parent, RecordReport{child->id, make_report(ledger)});
      }
    }
    const Revision revision = ledger.state.version.revision;
    apply_command(ledger, RecordProgress{revision, revision, {}, revision});
    RecordObservations observations;
    for (const Transition& transition : ledger.state.transitions)
      observations.elapsed_transitions.push_back(transition.get_key());
    apply_command(ledger, observations);
  }
};

}  // namespace zanmere
