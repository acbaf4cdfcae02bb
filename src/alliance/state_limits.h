#pragma once

#include "alliance/state.h"
#include "base/error.h"

// The conditions under which a registry saves a state. Each function throws `InputError`.

namespace zanmere {

/// Limits on one encoded message, before and after `Transport::admit`.
constexpr std::size_t kMaxUnadmittedMessageSize = std::size_t{4} << 10;
constexpr std::size_t kMaxMessageSize = std::size_t{256} << 20;
constexpr std::size_t kMaxParticipantCount = 10'000;
/// The version that has raised the limits on prefixes and on their bytes.
constexpr ProtocolVersion kLargeTableVersion = 5;

/// Returns the limit on the prefixes and exclusions of one alliance.
[[nodiscard]] constexpr std::size_t get_max_prefix_count(ProtocolVersion active_version) {
  return active_version >= kLargeTableVersion ? 2'000'000 : 750'000;
}

class LimitError : public InputError {
 public:
  using InputError::InputError;
};

/// Throws `LimitError` if `count` exceeds `limit`.
void check_limit(std::size_t count, std::size_t limit, std::string_view description);

/// Requires distinct keys, names and endpoints, an administrator, and counts within their limits.
void validate_state(const AllianceState& state);

/// Refuses a name that is new in `next` and differs from another only in letter case.
void validate_new_names(const AllianceState& previous, const AllianceState& next);

/// If `next` has a new participant or prefix, requires that it fits into a control message with
/// space for the states that follow from it here and in other alliances. Call it after
/// `update_ownership`.
void validate_growth(const AllianceState& previous, const AllianceState& next);

/// Refuses a large request, of `range_count` ranges or prefixes, while the changes that wait in
/// `state` take too much of a control message. Each request keeps its own copy of its ranges.
void validate_backlog(const AllianceState& state, std::size_t range_count);

/// Returns whether `state` has too many unacknowledged requests to its parent to take on further
/// ones with `range_count` ranges.
[[nodiscard]] bool exceeds_report_backlog(const AllianceState& state, std::size_t range_count);

}  // namespace zanmere
