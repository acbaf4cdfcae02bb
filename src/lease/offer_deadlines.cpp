#include "lease/offer_deadlines.h"

#include "lease/position_query.h"

namespace zanmere {
namespace {

/// Returns whether `participant` can no longer offer all that it could as `previous`.
bool has_lost_addresses(const Participant& previous, const Participant* participant) {
  return participant == nullptr || participant->admission_revision != 0 ||
         !compute_delta(previous.owned, participant->owned).removed.empty() ||
         compute_delta(previous.receivable, participant->receivable).added.overlaps(previous.owned);
}

}  // namespace

void OfferDeadlines::record_state(const AllianceState* previous, const AllianceState& state) {
  is_version_active_ = state.active_version >= kPeeringVersion;
  if (previous == nullptr) return;
  // A recovery can reuse the numbers of revisions.
  const bool is_recovered = previous->version.incarnation != state.version.incarnation;
  BootTime end_time = BootTime::min();
  for (const auto& [id, deadline] : deadlines_) {
    const Participant* sender = previous->find_participant(id);
    if (sender != nullptr && has_lost_addresses(*sender, state.find_participant(id)))
      end_time = std::max(end_time, deadline);
  }
  if (end_time != BootTime::min()) delays_.push_back({previous->version.revision, end_time});
  for (Delay& delay : delays_) {
    if (is_recovered) delay.max_settled_revision = 0;
  }
}

BootTime OfferDeadlines::poll(BootTime now) {
  if (!restart_deadline_) restart_deadline_ = now + kMaxOfferLifetime;
  if (now >= *restart_deadline_) restart_deadline_ = BootTime::min();
  std::erase_if(deadlines_, [&](const auto& entry) { return now >= entry.second; });
  std::erase_if(delays_, [&](const Delay& delay) { return now >= delay.end_time; });
  BootTime deadline = now < *restart_deadline_ ? *restart_deadline_ : BootTime::max();
  for (const Delay& delay : delays_) deadline = std::min(deadline, delay.end_time);
  return deadline;
}

std::optional<Revision> OfferDeadlines::get_max_settled_revision() const {
  if (is_version_active_ && restart_deadline_ != BootTime::min()) return 0;
  // The revisions of the delays do not decrease.
  return delays_.empty() ? std::nullopt : std::optional(delays_.front().max_settled_revision);
}

}  // namespace zanmere
