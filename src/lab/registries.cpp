#include "lab/registries.h"

#include "base/error.h"
#include "config/identity.h"
#include "config/public_files.h"
#include "lab/topology.h"
#include "platform/clock.h"

namespace zanmere {

Registries::Registries(const Lab& lab, Duration timeout)
    : lab_{.directory = lab.directory},
      key_(read_identity(lab.get_administrator_directory()).signing_key),
      deadline_(read_clocks().boot + timeout) {}

Duration Registries::get_remaining_time() const {
  return std::max(deadline_ - read_clocks().boot, Duration::zero());
}

AllianceState Registries::read_state(const std::string& alliance,
                                     const std::optional<RangeSet>& address_scope) const try {
  return make_client(alliance)
      .read_ledger({.address_scope = address_scope}, get_remaining_time())
      .ledger.state;
} catch (const RegistryUnavailableError& error) {
  throw IncompleteError(fmt::format("alliance {} is unreachable: {}", alliance, error.what()));
}

AllianceStates Registries::read_states(const std::vector<std::string>& alliances,
                                       const std::optional<RangeSet>& address_scope) const {
  AllianceStates states;
  for (const std::string& alliance : alliances) {
    if (alliance != kRootAlliance) {
      const auto parent = states.find(get_parent_alliance(alliance));
      if (parent == states.end() ||
          !parent->second.find_participant(get_participant_name(alliance)))
        continue;
    }
    states[alliance] = read_state(alliance, address_scope);
  }
  return states;
}

void Registries::submit_changes(const std::string& alliance, std::vector<Change> changes,
                                ChangeOutcome required_outcome) const {
  const ChangeRequest request{generate_idempotency_key(), std::move(changes)};
  const ChangeResult result = make_client(alliance).submit_change(
      request, get_remaining_time(),
      [&](const ChangeResult& progress) { return progress.outcome != required_outcome; });
  if (result.outcome == required_outcome || result.outcome == ChangeOutcome::kComplete) return;
  if (result.outcome == ChangeOutcome::kRefused) {
    throw InputError("refused by alliance {}: {}", alliance, result.detail);
  }
  throw IncompleteError(
      fmt::format("in alliance {}, `{}` {}: {}", alliance, describe_changes(request.changes),
                  result.outcome == ChangeOutcome::kSaved ? "is saved but unconfirmed"
                                                          : "has an unknown outcome",
                  result.detail));
}

RegistryClient Registries::make_client(const std::string& alliance) const {
  return {read_alliance_file(lab_.get_alliance_file(alliance)), key_};
}

}  // namespace zanmere
