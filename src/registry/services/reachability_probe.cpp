#include "registry/services/reachability_probe.h"

#include "base/search.h"

namespace zanmere {

std::vector<ParticipantId> ReachabilityProbe::list_silent_children(std::uint64_t round) const {
  std::vector<ParticipantId> children;
  for (const auto& [child, progress] : context_.ledger.children) {
    if (get_or_default(answered_rounds_, child) < round) children.push_back(child);
  }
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
  std::uint64_t& answered_round = answered_rounds_[child->id];
  answered_round = std::max(answered_round, std::min(reply.round, session));
}

void ReachabilityProbe::handle_request(ConnectionId connection,
                                       const ReachabilityRequest& request) {
  waiting_request_ = {connection, request.round};
}

void ReachabilityProbe::poll(std::uint64_t term) {
  const Ledger& ledger = context_.ledger;
  if (check_ && (!context_.is_leader || check_->term != term)) {
    waiting_request_ = waiting_request_.value_or(check_->request);
    check_.reset();
  }
  if (check_ && check_->read_id <= context_.completed_read_id &&
      check_->revision <= ledger.confirmed_revision &&
      list_silent_children(check_->round).empty()) {
    context_.send_message(check_->request.connection, ReachabilityReply{check_->request.round});
    check_.reset();
  }
  if (check_ || !waiting_request_ || !context_.is_leader) return;
  check_ = {*waiting_request_, term, context_.consensus.request_read(), start_round(),
            ledger.state.version.revision};
  waiting_request_.reset();
}

}  // namespace zanmere
