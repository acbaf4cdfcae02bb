#include "registry/consensus/restart_gate.h"

#include <algorithm>

namespace zanmere::consensus {

void RestartGate::record_reply(std::size_t peer_slot, std::uint64_t term, const GateReply& reply) {
  if (reply.nonce == nonce_) reports_[peer_slot] = Report{term, reply.last_position, nonce_};
}

bool RestartGate::has_report(std::size_t peer_slot) const {
  return reports_[peer_slot] && reports_[peer_slot]->nonce == nonce_;
}

bool RestartGate::needs_report(std::size_t peer_slot, LogPosition own_position) const {
  return !has_report(peer_slot) || reports_[peer_slot]->last_position > own_position;
}

std::optional<Vote> RestartGate::make_initial_vote(std::uint64_t own_term) const {
  std::uint64_t highest_term = own_term;
  for (const std::size_t peer_slot : get_peer_slots(slot_)) {
    if (!has_report(peer_slot)) return std::nullopt;
    highest_term = std::max(highest_term, reports_[peer_slot]->term);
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
