#include "lab/registries.h"

#include <thread>

#include "base/error.h"
#include "base/search.h"
#include "config/identity.h"
#include "config/public_files.h"
#include "lab/parallel.h"
#include "lab/topology.h"
#include "ledger/addresses/transitions.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

/// A read of a distant registry takes several round trips, and a lab can have hundreds.
constexpr std::size_t kMaxConcurrentReadCount = 16;
constexpr std::string_view kExhaustedTimeoutCause =
    "earlier steps of the command, or a wait for the lab's lock, have used up --timeout";

}  // namespace

Registries::Registries(const Lab& lab, Duration timeout)
    : lab_{.directory = lab.directory},
      key_(read_identity(lab.get_administrator_directory()).signing_key),
      timeout_(timeout),
      deadline_(read_clocks().boot + timeout) {}

Duration Registries::get_remaining_time() const {
  return std::max(deadline_ - read_clocks().boot, Duration::zero());
}

AllianceState Registries::read_state(const std::string& alliance,
                                     const std::optional<RangeSet>& address_scope) const {
  return read_ledger(alliance, {.address_scope = address_scope}).ledger.state;
}

LedgerReply Registries::read_ledger(const std::string& alliance,
                                    const LedgerRequest& request) const {
  const Duration timeout = get_remaining_time();
  try {
    return make_client(alliance).read_ledger(request, timeout);
  } catch (const RegistryUnavailableError& error) {
    throw IncompleteError(fmt::format("alliance {} {}", alliance,
                                      is_exhausted(timeout)
                                          ? fmt::format("was not read: {}", kExhaustedTimeoutCause)
                                          : fmt::format("is unreachable: {}", error.what())));
  }
}

AllianceStates Registries::read_states(const std::vector<std::string>& alliances,
                                       const std::optional<RangeSet>& address_scope) const {
  std::map<std::size_t, std::vector<std::string>> levels;
  for (const std::string& alliance : alliances)
    levels[list_ancestor_paths(alliance).size()].push_back(alliance);
  AllianceStates states;
  for (auto& entry : levels) {
    std::vector<std::string>& level = entry.second;
    std::erase_if(level, [&](const std::string& alliance) {
      if (alliance == kRootAlliance) return false;
      const auto parent = states.find(get_parent_alliance(alliance));
      return parent == states.end() ||
             parent->second.find_participant(get_participant_name(alliance)) == nullptr;
    });
    read_concurrently(level, address_scope, states);
  }
  return states;
}

AllianceStates Registries::read_member_states(const std::vector<std::string>& alliances) const {
  AllianceStates states = read_states(alliances, RangeSet());
  std::erase_if(states, [](const auto& entry) {
    return find_by(entry.second.participants, &Participant::kind, ParticipantKind::kMember) ==
           nullptr;
  });
  read_concurrently(transform_elements(states, &AllianceStates::value_type::first), {}, states);
  return states;
}

void Registries::read_concurrently(const std::vector<std::string>& alliances,
                                   const std::optional<RangeSet>& address_scope,
                                   AllianceStates& states) const {
  for (const std::string& alliance : alliances) states.try_emplace(alliance);
  const auto read_entry = [&](std::size_t index) {
    states.at(alliances[index]) = read_state(alliances[index], address_scope);
  };
  run_in_parallel(alliances.size(), read_entry, kMaxConcurrentReadCount);
}

AllianceStates Registries::read_concerned_states(const std::string& alliance,
                                                 const RangeSet& scope) const {
  AllianceStates states;
  for (std::vector paths{std::string(kRootAlliance)}; !paths.empty();) {
    const Path path = paths.back();
    paths.pop_back();
    for (const Participant& child : (states[path] = read_state(path, scope)).participants) {
      const std::string child_path = path / child.name;
      if (child.kind == ParticipantKind::kAlliance &&
          (!child.prefixes.empty() || is_within_alliance(alliance, child_path))) {
        paths.push_back(child_path);
      }
    }
  }
  return states;
}

void Registries::wait_for_state(const std::string& alliance, const RangeSet& scope,
                                const std::function<bool(const AllianceState&)>& condition,
                                std::string_view wait_reason) const {
  constexpr std::chrono::milliseconds kPollInterval{50};
  for (; !condition(read_state(alliance, scope)); std::this_thread::sleep_for(kPollInterval)) {
    if (get_remaining_time() < 2 * kPollInterval)
      throw IncompleteError(fmt::format("alliance {} {}", alliance, wait_reason));
  }
}

void Registries::wait_until_settled(const std::string& alliance, const RangeSet& ranges) const {
  wait_for_state(
      alliance, ranges,
      [](const AllianceState& state) { return collect_unsettled_ranges(state).empty(); },
      "waits until an earlier change of the addresses is in force everywhere");
}

void Registries::submit_changes(const std::string& alliance, std::vector<Change> changes,
                                ChangeOutcome required_outcome) const {
  const ChangeRequest request{generate_idempotency_key(), std::move(changes)};
  const Duration timeout = get_remaining_time();
  ChangeResult result = make_client(alliance).submit_change(
      request, timeout,
      [&](const ChangeResult& progress) { return progress.outcome != required_outcome; });
  if (result.outcome == required_outcome || result.outcome == ChangeOutcome::kComplete) return;
  if (result.outcome == ChangeOutcome::kRefused) {
    throw InputError("refused by alliance {}: {}", alliance, result.detail);
  }
  if (result.outcome == ChangeOutcome::kUnknown && is_exhausted(timeout))
    result.detail = kExhaustedTimeoutCause;
  throw IncompleteError(
      fmt::format("in alliance {}, `{}` {}: {}", alliance, describe_changes(request.changes),
                  result.outcome == ChangeOutcome::kSaved ? "is saved but unconfirmed"
                                                          : "has an unknown outcome",
                  result.detail));
}

bool Registries::is_exhausted(Duration remaining_time) const {
  return remaining_time < std::min<Duration>(std::chrono::milliseconds(500), timeout_ / 10);
}

RegistryClient Registries::make_client(const std::string& alliance) const {
  return {read_alliance_file(lab_.get_alliance_file(alliance)), key_};
}

}  // namespace zanmere
