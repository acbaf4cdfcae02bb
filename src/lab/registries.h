#pragma once

#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "lab/manifest.h"
#include "registry/client/client.h"

namespace zanmere {

/// An operation on a lab has timed out and may have taken effect in part. It is safe to repeat.
class IncompleteError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// By alliance path.
using AllianceStates = std::map<std::string, AllianceState>;

/// The lab administrator's access to every registry, under one deadline. The methods are
/// thread-safe, and throw `IncompleteError` at the deadline and `InputError` for a refusal.
class Registries {
 public:
  Registries(const Lab& lab, Duration timeout);

  [[nodiscard]] Duration get_remaining_time() const;

  [[nodiscard]] LedgerReply read_ledger(const std::string& alliance,
                                        const LedgerRequest& request) const;
  /// Reads linearizably. With `address_scope`, the state has only those addresses.
  [[nodiscard]] AllianceState read_state(const std::string& alliance,
                                         const std::optional<RangeSet>& address_scope = {}) const;

  /// Returns the states of those `alliances` that are still attached to the root. The list must
  /// include the ancestors of each alliance, parents first.
  [[nodiscard]] AllianceStates read_states(const std::vector<std::string>& alliances,
                                           const std::optional<RangeSet>& address_scope = {}) const;

  /// Like `read_states`, but returns only the alliances with members. The others can be far larger.
  [[nodiscard]] AllianceStates read_member_states(const std::vector<std::string>& alliances) const;

  /// Returns the states of `alliance`, its ancestors and every alliance that has a prefix in
  /// `scope`, as far as they are attached to the root.
  [[nodiscard]] AllianceStates read_concerned_states(const std::string& alliance,
                                                     const RangeSet& scope) const;

  /// Polls the addresses in `scope` until `condition` holds. `wait_reason` explains a timeout.
  void wait_for_state(const std::string& alliance, const RangeSet& scope,
                      const std::function<bool(const AllianceState&)>& condition,
                      std::string_view wait_reason) const;
  /// Waits until every change of `ranges` that `alliance` knows is in force everywhere.
  void wait_until_settled(const std::string& alliance, const RangeSet& ranges) const;

  /// Submits `changes` as one revision and waits for `required_outcome`: `kSaved` or `kComplete`.
  void submit_changes(const std::string& alliance, std::vector<Change> changes,
                      ChangeOutcome required_outcome) const;

 private:
  void read_concurrently(const std::vector<std::string>& alliances,
                         const std::optional<RangeSet>& address_scope,
                         AllianceStates& states) const;
  /// Returns whether a call with `remaining_time` can time out although its registry works.
  [[nodiscard]] bool is_exhausted(Duration remaining_time) const;
  [[nodiscard]] RegistryClient make_client(const std::string& alliance) const;

  Lab lab_;
  SigningKey key_;
  Duration timeout_;
  BootTime deadline_;
};

}  // namespace zanmere
