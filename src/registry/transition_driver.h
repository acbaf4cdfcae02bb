#pragma once

#include <map>

#include "registry/replica_context.h"

namespace zanmere {

/// Proposes what only the leader can observe about the address life cycle: the routers' settings,
/// that a router accepts tags, and that the packets of an earlier revision have arrived.
class TransitionDriver {
 public:
  explicit TransitionDriver(ReplicaContext& context) : context_(context) {}

  void record_report(const PublicKey& router_key, const RouterReport& report);
  /// Returns the time of the next timeout.
  BootTime poll(std::uint64_t term, BootTime now);

 private:
  [[nodiscard]] bool has_started_router(const Transition& transition) const;
  [[nodiscard]] std::vector<RouterSetting> list_changed_settings() const;

  ReplicaContext& context_;
  /// The last report of each router since this replica became the leader.
  std::map<PublicKey, RouterReport> reports_;
  /// The state with which `reports_` has been compared, and the result.
  Version compared_version_;
  std::vector<RouterSetting> changed_settings_;
  std::map<TransitionKey, BootTime> grace_deadlines_;
  /// The last proposal and its term, in which it cannot be lost.
  std::pair<std::uint64_t, RecordObservations> proposal_;
  std::uint64_t upgrade_term_ = 0;
};

}  // namespace zanmere
