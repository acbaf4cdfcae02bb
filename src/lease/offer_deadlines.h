#pragma once

#include <map>

#include "alliance/state.h"
#include "base/time.h"

namespace zanmere {

/// How long a router may use an offer after it has sent the request.
constexpr Duration kOfferLifetime = std::chrono::seconds(3);
/// How long a border must assume that an offer is in use after it has forwarded it. The margin
/// covers a router whose clock runs slower than the border's.
constexpr Duration kMaxOfferLifetime = kOfferLifetime + std::chrono::milliseconds(100);

/// Delays a border's part in the settlement of one alliance until the offers have expired that a
/// revision invalidates. Settlement ends the quarantine of addresses, so no offer then names an
/// address that has another owner.
class OfferDeadlines {
 public:
  /// A border's previous process may have forwarded offers, under any revision.
  explicit OfferDeadlines(bool is_border) {
    if (!is_border) restart_deadline_ = BootTime::min();
  }

  /// Must precede the forwarding of each offer of `participant` under the current state.
  void record_offer(ParticipantId participant, BootTime now) {
    deadlines_[participant] = now + kMaxOfferLifetime;
  }
  /// Must precede the acknowledgement of `state`. `previous` is null for the first one.
  void record_state(const AllianceState* previous, const AllianceState& state);
  /// Ends the delays that are over, and returns when the next one ends.
  BootTime poll(BootTime now);

  /// Returns the newest revision that may become settled, if there is a limit.
  [[nodiscard]] std::optional<Revision> get_max_settled_revision() const;

 private:
  struct Delay {
    Revision max_settled_revision = 0;
    BootTime end_time;
  };

  /// When the offers of the previous process have expired. It is absent before the first `poll`,
  /// and `BootTime::min()` afterwards once it has passed.
  std::optional<BootTime> restart_deadline_;
  bool is_version_active_ = false;
  /// When the last forwarded offer of each participant expires.
  std::map<ParticipantId, BootTime> deadlines_;
  std::vector<Delay> delays_;
};

}  // namespace zanmere
