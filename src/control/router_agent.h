#pragma once

#include <list>
#include <vector>

#include "control/alliance_agent.h"
#include "control/witness_server.h"

namespace zanmere {

/// A router's control logic: it follows the states of its one or two alliances, renews their
/// leases, checks the wall clock and serves as a witness.
class RouterAgent final : public ControlNode {
 public:
  /// Installs the stored states. `transport` and `enforcer` must outlive the agent.
  /// `previous_time` is that of `ClockReference`.
  RouterAgent(const SigningKey& signing_key, const std::vector<AllianceAgentConfig>& configs,
              Transport& transport, Enforcer& enforcer, std::uint64_t random_seed,
              WallTime previous_time = {});

  void handle_accept(ConnectionId connection, const PublicKey& key, Instant now) override;
  void handle_message(ConnectionId connection, ByteView message, Instant now) override;
  void handle_close(ConnectionId connection, Instant now) override;
  BootTime poll(Instant now) override;

  [[nodiscard]] std::vector<AllianceAgentStatus> get_status() const;
  /// Calls `Subscription::adopt_state` in each alliance.
  void adopt_state(const SignedStatePointer& state) {
    for (AllianceAgent& agent : agents_) agent.get_subscription().adopt_state(state);
  }
  /// Requires that the router has an alliance on `side`.
  [[nodiscard]] OfferDeadlines& get_offer_deadlines(Side side) {
    return std::ranges::find(agents_, side, &AllianceAgent::get_side)->get_offer_deadlines();
  }
  /// Sets the value of `pass_until_enrolled` that the registry is told.
  void set_passes_until_enrolled(bool value) { report_.passes_until_enrolled = value; }

 private:
  [[nodiscard]] std::vector<ClockGroup> list_clock_groups();
  /// Returns whether `state`, which may be null, says that this router's member has left.
  [[nodiscard]] bool is_listed_as_departed(const SignedState* state);
  /// Returns when the authorization will change by itself.
  BootTime update_authorization(Instant now);
  /// Requires a border.
  void update_grant_notice();
  /// Requires a member router. The result changes only with its contents.
  [[nodiscard]] std::shared_ptr<const RangeSet> find_missed_ranges();
  /// Returns when the report will change by itself.
  BootTime send_report(BootTime now);

  PublicKey own_key_;
  Transport& transport_;
  Enforcer& enforcer_;
  std::list<AllianceAgent> agents_;
  WitnessServer witness_server_;
  ClockReference clock_reference_;
  Authorization authorization_;
  /// `has_left_` is the result of `is_listed_as_departed` for the state of `examined_version_`.
  Version examined_version_;
  bool has_left_ = false;
  /// What the last notice was derived from: the lower and upper versions, and the upper notice.
  std::tuple<Version, Version, GrantNotice> notice_inputs_;
  RouterReport report_;
  /// With the subscription's count of leader changes, because each leader starts without reports.
  std::pair<std::uint64_t, RouterReport> sent_report_;
  std::optional<BootTime> tag_acceptance_time_;
};

}  // namespace zanmere
