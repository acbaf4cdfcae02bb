#pragma once

#include <map>

#include "ledger/command.h"
#include "ledger/progress.h"

namespace zanmere {

/// Delays the completion of a request that registers a removed member's router again. That router
/// judges bare packets by an old state until it has the new one, or its notice of removal expires.
class ReadditionTracker {
 public:
  /// Requires that `ledger` does not have `changes` yet.
  void record_request(const Ledger& ledger, const Digest& request_digest,
                      const std::vector<Change>& changes, BootTime now);
  /// Returns what the request still waits for. Requires that its revision is certified.
  [[nodiscard]] std::optional<std::string> find_wait(const RequestOutcome& outcome,
                                                     const RouterPositions& positions,
                                                     BootTime now);

 private:
  struct Readdition {
    BootTime request_time;
    std::vector<RouterDescriptor> routers;
    std::optional<BootTime> deadline;
  };

  std::map<Digest, Readdition> readditions_;
};

}  // namespace zanmere
