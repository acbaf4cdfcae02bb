#include "registry/consensus/restart_gate.h"

#include <algorithm>

namespace zanmere::consensus {

bool RestartGate::record_reply(std::size_t peer_slot, std::uint64_t term, const GateReply& reply,
                               BootTime now) {
  if (reply.nonce != nonce_) return false;
  reports_[peer_slot] = Report{term, reply.last_position, nonce_};
  if (reply.holds_promise && !holder_report_time_) holder_report_time_ = now;
  return true;
}

bool RestartGate::has_report(std::size_t peer_slot) const {
  return reports_[peer_slot] && reports_[peer_slot]->nonce == nonce_;
}

bool RestartGate::needs_report(std::size_t peer_slot, LogPosition own_position) const {
  return !has_report(peer_slot) || reports_[peer_slot]->last_position > own_position;
}

bool RestartGate::has_both_reports() const {
  return std::ranges::all_of(get_peer_slots(slot_),
                             [&](std::size_t peer_slot) { return has_report(peer_slot); });
}

bool RestartGate::has_holder_report(BootTime now) const {
  return holder_report_time_ && now >= *holder_report_time_ + kThirdReportTimeout;
}

Vote RestartGate::make_initial_vote(std::uint64_t own_term) const {
  std::uint64_t highest_term = own_term;
  for (const auto& report : reports_) {
    if (report) highest_term = std::max(highest_term, report->term);
  }
  return Vote{.term = highest_term + 1, .candidate_slot = slot_};
}

LogPosition RestartGate::get_required_position() const {
  // An empty log never qualifies: only `create_group` starts a group.
  LogPosition position{.term = 1};
  for (const auto& report : reports_) {
    if (report) position = std::max(position, report->last_position);
  }
  return position;
}

}  // namespace zanmere::consensus
