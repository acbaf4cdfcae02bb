#include "registry/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/search.h"
#include "ledger/editor.h"
#include "registry/query.h"

namespace zanmere {
namespace {

/// Whether each witness that has been asked has answered, by signing key.
using WitnessAnswers = std::map<PublicKey, bool>;

RecoveredState select_newest_state(const RecoverySources& sources) {
  RecoveredState newest;
  AllianceDescriptor trusted = sources.descriptor;
  const auto consider_state = [&](const std::string& origin, const AllianceState& state,
                                  bool is_trusted) {
    if (state.id != trusted.id) {
      throw InputError("{} is of another alliance, {}", origin, quote_text(state.name));
    }
    if (!is_trusted) return;
    if (state.version > trusted.version) trusted = state.get_descriptor();
    if (state.version > newest.state.version) newest = {origin, state};
  };

  if (sources.backup) consider_state("the backup", *sources.backup, true);
  std::vector<StateCandidate> candidates = sources.signed_states;
  const auto get_version = [](const StateCandidate& entry) { return entry.state->state.version; };
  std::ranges::stable_sort(candidates, {}, get_version);
  for (const auto& [origin, state] : candidates) {
    consider_state(origin, state->state,
                   find_replica_slot(trusted.replicas, state->certificate.signer).has_value());
  }

  if (!candidates.empty() && get_version(candidates.back()) > newest.state.version) {
    throw InputError(
        "{} has the newest state, but no trusted replica signed it: use a newer descriptor",
        candidates.back().origin);
  }
  if (newest.origin.empty()) throw InputError("recovery needs a backup or a router's state file");
  return newest;
}

/// Asks the witnesses of `state` that are not in `answers`. Returns the states that they send.
std::vector<StateCandidate> ask_new_witnesses(const AllianceState& state,
                                              const WitnessQuery& query_witnesses,
                                              WitnessAnswers& answers) {
  std::vector<std::string> names;
  std::vector<ServerAddress> addresses;
  for (const Router* witness : state.list_witnesses()) {
    const RouterDescriptor& router = witness->descriptor;
    if (answers.contains(router.signing_key)) continue;
    names.push_back(router.name);
    addresses.push_back({router.signing_key, router.control.value()});
  }
  const std::vector<SignedStatePointer> states = query_witnesses(addresses);
  std::vector<StateCandidate> candidates;
  for (std::size_t index = 0; index < states.size(); ++index) {
    answers[addresses[index].key] = states[index] != nullptr;
    if (states[index]) candidates.push_back({"witness " + names[index], states[index]});
  }
  return candidates;
}

/// At least half of the witnesses hold a confirmed change, so more than half must answer.
std::string assess_risk(const AllianceState& state, const AllianceDescriptor& descriptor,
                        const WitnessAnswers& answers) {
  if (state.version < descriptor.version) {
    return fmt::format("the descriptor is newer, at incarnation {} and revision {}",
                       descriptor.version.incarnation, descriptor.version.revision);
  }
  const std::vector<const Router*> witnesses = state.list_witnesses();
  if (witnesses.empty()) return "the alliance has no witness to vouch that no newer state exists";
  std::vector<std::string> silent_names;
  for (const Router* witness : witnesses) {
    if (!answers.at(witness->descriptor.signing_key)) {
      silent_names.push_back(witness->descriptor.name);
    }
  }
  if (2 * silent_names.size() < witnesses.size()) return {};
  return fmt::format("{} of {} witnesses sent no state ({})", silent_names.size(), witnesses.size(),
                     fmt::join(silent_names, ", "));
}

}  // namespace

RecoveredState find_newest_state(RecoverySources sources, const WitnessQuery& query_witnesses) {
  WitnessAnswers answers;
  while (true) {
    RecoveredState newest = select_newest_state(sources);
    const auto candidates = ask_new_witnesses(newest.state, query_witnesses, answers);
    if (candidates.empty()) {
      newest.risk = assess_risk(newest.state, sources.descriptor, answers);
      return newest;
    }
    std::ranges::copy(candidates, std::back_inserter(sources.signed_states));
  }
}

void appoint_administrator(Ledger& ledger, const Administrator& administrator) {
  std::vector<Change> changes;
  if (find_by(ledger.state.administrators, &Administrator::name, administrator.name) != nullptr)
    changes.emplace_back(RevokeAdministrator{administrator.name});
  changes.emplace_back(AddAdministrator{administrator});
  ledger.state.administrators = edit_state(ledger, changes, {}).administrators;
  ledger.audit_log.back().description += ": " + describe_changes(changes);
}

std::vector<SignedStatePointer> fetch_witness_states(const std::vector<ServerAddress>& witnesses,
                                                     const AllianceId& alliance,
                                                     const SigningKey& key, Duration timeout) {
  const auto is_update = [](const Message& message) {
    return std::holds_alternative<StateUpdate>(message);
  };
  std::vector<SignedStatePointer> states;
  for (const auto& answer : query_servers(witnesses, key, Watch{alliance}, is_update, timeout)) {
    states.push_back(answer ? decode_update(std::get<StateUpdate>(*answer), /*base=*/nullptr)
                            : nullptr);
  }
  return states;
}

}  // namespace zanmere
