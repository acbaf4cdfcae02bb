#pragma once

#include "simulation/federation.h"

// An invented next release. It is the production code with these additions:
//
// - Each control message has a further field, and the node also sends a new type of message.
// - Each data datagram has a new optional record.
// - Once its version is active, reports to the parent have a further signed field.
// - Once its version is active, each log entry is of a new type.
// - Once its version is active, a new rule skips one identifier in each revision.

namespace zanmere::simulation {

constexpr ProtocolVersion kNextVersion = kNewestVersion + 1;

/// Makes the production code behave as the release of `host`, until the next call.
void select_release(const Host& host);

/// Returns what a host of the next release sends in place of `message`.
[[nodiscard]] std::vector<Bytes> extend_message(const Host& host, Bytes message);

/// Restarts the process of `host` with the next release or with the present one.
void install_release(Host& host, bool is_next_release);

/// Upgrades a federation in random order. It also takes hosts back, even after an activation.
class RollingUpgrade {
 public:
  explicit RollingUpgrade(Federation& federation) : federation_(federation) {}

  void take_random_step();
  /// Upgrades every host, and throws `Violation` until every alliance has activated the version.
  void finish_upgrade();

 private:
  void request_activation(Alliance& alliance);

  Federation& federation_;
  /// The alliances whose request has no final reply yet.
  std::set<const Alliance*> pending_alliances_;
};

}  // namespace zanmere::simulation
