#include "registry/services/reachability_probe.h"

#include <utility>

#include "base/search.h"

namespace zanmere {

/// The `ReachabilityReply::round` of a negative answer. Rounds start at 1, so release 0.4.0 takes
/// it for an outdated answer.
constexpr std::uint64_t kFailureRound = 0;

std::vector<ParticipantId> ReachabilityProbe::list_silent_children(std::uint64_t round) const {
  std::vector<ParticipantId> children;
  for (const auto& [child, progress] : context_.ledger.children) {
    if (get_or_default(answered_rounds_, child) < round) children.push_back(child);
  }
  return children;
}

std::vector<ParticipantId> ReachabilityProbe::list_unreachable_children(std::uint64_t round,
                                                                        BootTime now) const {
  const auto is_running = [&](const PublicKey& key) { return !context_.is_silent(key, now); };
  std::vector<ParticipantId> children = list_silent_children(round);
  std::erase_if(children, [&](ParticipantId identifier) {
    const Participant* child = context_.ledger.state.find_participant(identifier);
    return child != nullptr && !failed_children_.contains(identifier) &&
           std::cmp_greater(std::ranges::count_if(child->replica_keys, is_running),
                            kReplicaCount / 2);
  });
  return children;
}

void ReachabilityProbe::serve_session(ConnectionId connection, Session& session) const {
  if (context_.is_leader && std::exchange(session, last_round_) != last_round_)
    context_.send_message(connection, ReachabilityRequest{last_round_});
}

void ReachabilityProbe::handle_reply(const PublicKey& child_key, Session session,
                                     const ReachabilityReply& reply) {
  const Participant* child = context_.ledger.state.find_child(child_key);
  if (child == nullptr) return;
  if (reply.round == kFailureRound) {
    failed_children_.insert(child->id);
    return;
  }
  failed_children_.erase(child->id);
  std::uint64_t& answered_round = answered_rounds_[child->id];
  answered_round = std::max(answered_round, std::min(reply.round, session));
}

void ReachabilityProbe::handle_request(ConnectionId connection,
                                       const ReachabilityRequest& request) {
  waiting_request_ = {connection, request.round};
  is_failure_reported_ = false;
}

void ReachabilityProbe::poll(std::uint64_t term, BootTime now) {
  const Ledger& ledger = context_.ledger;
  if (check_ && (!context_.is_leader || check_->term != term)) {
    waiting_request_ = waiting_request_.value_or(check_->request);
    check_.reset();
  }
  if (check_ && check_->read_id <= context_.completed_read_id &&
      check_->revision <= ledger.confirmed_revision &&
      list_silent_children(check_->round).empty()) {
    context_.send_message(check_->request.connection, ReachabilityReply{check_->request.round});
    is_failure_reported_ = false;
    check_.reset();
  }
  // The check continues, so the parent gets a positive answer as soon as the registry returns.
  if (check_ && !is_failure_reported_ && !list_unreachable_children(check_->round, now).empty()) {
    context_.send_message(waiting_request_.value_or(check_->request).connection,
                          ReachabilityReply{kFailureRound});
    is_failure_reported_ = true;
  }
  if (check_ || !waiting_request_ || !context_.is_leader) return;
  check_ = {*waiting_request_, term, context_.consensus.request_read(), start_round(),
            ledger.state.version.revision};
  waiting_request_.reset();
}

}  // namespace zanmere
