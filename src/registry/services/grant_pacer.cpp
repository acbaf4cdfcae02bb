#include "registry/services/grant_pacer.h"

#include <algorithm>

namespace zanmere {

/// A stream has ended when no grant has arrived for this multiple of the settlement delay.
constexpr int kIdleFactor = 2;

void GrantPacer::record_arrival(BootTime now) {
  if (arrival_time_ || !settlement_delay_) arrival_time_ = now;
}

void GrantPacer::record_proposal(BootTime now) {
  proposal_time_ = now;
  settlement_delay_.reset();
  arrival_time_.reset();
  is_urgent_ = false;
}

void GrantPacer::record_settlement(BootTime now) {
  if (!settlement_delay_) settlement_delay_ = now - proposal_time_;
}

BootTime GrantPacer::get_due_time() const {
  if (is_urgent_ || !arrival_time_) return BootTime::min();
  return std::min(proposal_time_ + kMaxInterval,
                  *arrival_time_ + kIdleFactor * settlement_delay_.value_or(kMaxInterval));
}

}  // namespace zanmere
