#pragma once

#include <map>
#include <string>

#include "alliance/change.h"
#include "alliance/state_limits.h"

namespace zanmere {

/// A larger request could exceed the decoder's memory budget as a log entry, which no replica could
/// then apply.
constexpr std::size_t kMaxChangeCount = 30'000;

/// Enough to withdraw every prefix of an alliance and add as many.
[[nodiscard]] constexpr std::size_t get_max_request_prefix_count(ProtocolVersion active_version) {
  return 2 * get_max_prefix_count(active_version);
}

[[nodiscard]] std::size_t count_prefixes(const ChangeRequest& request);

/// Throws `InputError` if a registry of `active_version` would refuse `request` for its idempotency
/// key or size.
void validate_request(const ChangeRequest& request, ProtocolVersion active_version);

/// What a signing key is to an alliance.
enum class ClientRole : std::uint8_t {
  kAdministrator,
  kParticipantAdministrator,
  kRouter,
  kChildReplica,
};

/// Returns every key that may read `state`.
[[nodiscard]] std::map<PublicKey, ClientRole> list_client_roles(const AllianceState& state);

/// The holder of a key that may make changes.
struct Actor {
  std::string name;
  /// Absent for an administrator of the whole alliance.
  std::optional<ParticipantId> participant;
};

/// What a router's key may change.
enum class RouterScope : std::uint8_t {
  kRouter,
  kParticipant,  ///< Also its siblings. Only in log entries of format version 1.
};

/// Returns the holder of `key`. Throws `InputError` unless it may make `request`.
Actor authorize_request(const AllianceState& state, const PublicKey& key,
                        const ChangeRequest& request,
                        RouterScope router_scope = RouterScope::kRouter);

}  // namespace zanmere
