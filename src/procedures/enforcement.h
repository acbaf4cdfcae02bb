#pragma once

#include "alliance/change.h"
#include "control/traffic_messages.h"

// A router passes unlisted addresses while its network is on trial. The first enforced address ends
// that, so the commands that enforce one first ask the routers what they have passed.

namespace zanmere {

/// What an enforcement without `--force` does about the traffic of one prefix.
enum class TrafficOutcome : std::uint8_t {
  /// The prefix becomes one of the member's `Participant::native_prefixes`. That needs packets in
  /// both directions, because a host can forge a source but cannot attract the replies.
  kKeep,
  /// The traffic may be a subscriber's, so an administrator must decide.
  kRefuse,
  /// The packets have another member's address and go in one direction, as spoofed ones do.
  kDrop,
};

/// Returns "keep", "refuse" or "drop".
[[nodiscard]] std::string_view to_string(TrafficOutcome outcome);

struct TrafficDecision {
  /// The reports of all routers for one prefix, with the first router's name.
  UnlistedTraffic traffic;
  TrafficOutcome outcome = TrafficOutcome::kRefuse;
  /// For `kKeep`.
  std::string member;
};

/// Returns a decision for each prefix of `survey` that networks forward, in their order. `state` is
/// that of the alliance that enforces, and needs no addresses. Only its own members keep a prefix.
[[nodiscard]] std::vector<TrafficDecision> decide_traffic(const TrafficSurvey& survey,
                                                          const AllianceState& state);

/// Returns whether `member` may receive packets for an enforced address, and so passes no unlisted
/// one.
[[nodiscard]] bool is_enforced_member(const AllianceState& state, const Participant& member);

/// Returns the members that `changes` would give an enforced address, and that have none in
/// `state`. `state` needs only the addresses that `changes` name.
[[nodiscard]] std::vector<const Participant*> list_newly_enforced_members(
    const AllianceState& state, const std::vector<Change>& changes);

/// Returns the changes that must precede the enforcement. Throws an `InputError` that names every
/// refused prefix and ends with `override_hint`, if there is one.
[[nodiscard]] std::vector<Change> prepare_enforcement(const std::vector<TrafficDecision>& decisions,
                                                      std::string_view override_hint);

}  // namespace zanmere
