#include "registry/services/parent_link.h"

#include <utility>

#include "lease/lease.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/ownership.h"

namespace zanmere {
namespace {

/// A withdrawal has a deadline, and so has a join that awaits the end of the root's quarantine.
/// Such a grant is never batched.
bool is_urgent(const AllianceState& state, const ApplyGrant& grant) {
  const auto awaits_grant = [&](const Participant& participant) {
    return participant.pending.overlaps(grant.pending.removed);
  };
  return !grant.ranges.removed.empty() || !grant.sendable.removed.empty() ||
         !grant.edge_sendable.removed.empty() ||
         std::ranges::any_of(state.participants, awaits_grant);
}

}  // namespace

bool ParentLink::handle_message(ConnectionId connection, ByteView bytes, BootTime now) {
  return subscription_ && subscription_->handle_message(connection, bytes, now);
}

bool ParentLink::handle_close(ConnectionId connection, BootTime now) {
  return subscription_ && subscription_->handle_close(connection, now);
}

void ParentLink::request_read(BootTime now) {
  awaited_time_ = now;
  if (subscription_) subscription_->request_read();
}

bool ParentLink::is_connected() const {
  return subscription_ && subscription_->get_leader_connection();
}

bool ParentLink::can_apply_grants() const {
  if (!is_connected() || !subscription_->get_state()) return false;
  const AllianceState& parent = subscription_->get_state()->state;
  const Participant* child = parent.find_child(key_.public_key);
  return parent.active_version <= context_.ledger.state.active_version &&
         (child == nullptr || child->admission_revision == 0);
}

bool ParentLink::has_grants_until(BootTime time) const {
  return subscription_ && subscription_->get_read_time() >= time && find_new_grant() == nullptr;
}

ParentStatus ParentLink::get_status_since(BootTime time) const {
  if (!subscription_) return ParentStatus::kUnreachable;
  if (subscription_->get_read_time() >= time) return ParentStatus::kListed;
  return subscription_->get_denial_time() >= time ? ParentStatus::kRemoved
                                                  : ParentStatus::kUnreachable;
}

void ParentLink::validate_replacements(const std::vector<Change>& changes) const {
  if (!subscription_ || !subscription_->get_state()) return;
  const AllianceState& parent = subscription_->get_state()->state;
  const Participant* child = parent.find_child(key_.public_key);
  for (const Change& change : changes) {
    const auto* replacement = std::get_if<ReplaceReplica>(&change);
    if (child == nullptr || replacement == nullptr) continue;
    const PublicKey& key = replacement->address.key;
    if (parent.find_child(key) != child &&
        (list_client_roles(parent).contains(key) || key == parent.recovery_key))
      throw InputError(
          "the key {} already has a role in alliance {}; give the replica an identity of its own",
          format_hex(key), parent.name);
  }
}

const Participant* ParentLink::find_new_grant() const {
  if (!subscription_->get_state()) return nullptr;
  const AllianceState& parent = subscription_->get_state()->state;
  const AllianceState& state = context_.ledger.state;
  for (const ServerAddress& replica : state.replicas) {
    const Participant* child = parent.find_child(replica.key);
    if (child != nullptr && are_keys_of_registry(child->replica_keys, state.replicas) &&
        Version{parent.version.incarnation, child->grant_revision} > state.get_grant_version())
      return child;
  }
  return nullptr;
}

void ParentLink::update_subscription() {
  const auto& parent = context_.ledger.state.parent;
  if (subscription_) {
    const AllianceDescriptor& current = subscription_->get_descriptor();
    if (parent && parent->id == current.id &&
        (parent->version <= current.version || parent->replicas == current.replicas))
      return;
    subscription_->close_connections();
    subscription_.reset();
    proposed_base_.reset();
    signed_report_.reset();
  }
  if (!parent) return;
  subscription_.emplace(
      key_.public_key, *parent, context_.transport, [](const auto& /*state*/) {}, random_seed_);
  subscription_->set_message_handler(std::bind_front(&ParentLink::handle_question, this));
}

void ParentLink::update_attachment_conflict() {
  const AllianceState& state = context_.ledger.state;
  const Participant* child = subscription_ && !state.delegation ? find_new_grant() : nullptr;
  if (child == nullptr) {
    attachment_conflict_.reset();
    compared_versions_ = {};
    return;
  }
  const AllianceState& parent = subscription_->get_state()->state;
  const std::pair versions(state.version, parent.version);
  if (std::exchange(compared_versions_, versions) != versions)
    attachment_conflict_ = describe_attachment_conflict(state, parent, *child);
}

bool ParentLink::handle_question(ConnectionId connection, const Message& message, BootTime now) {
  if (const auto* reachability = std::get_if<ReachabilityRequest>(&message)) {
    probe_.handle_request(connection, *reachability);
    return true;
  }
  if (const auto* traffic = std::get_if<TrafficRequest>(&message)) {
    context_.traffic_probe.handle_request(context_, connection, *traffic, now);
    return true;
  }
  const auto* usage = std::get_if<UsageRequest>(&message);
  if (usage != nullptr) usage_.handle_request(connection, *usage, now);
  return usage != nullptr;
}

void ParentLink::update_report() {
  const Ledger& ledger = context_.ledger;
  // The parent's changes, including the remedy for a conflict, wait for this alliance. No router
  // here uses an earlier grant before the first one, so a grant that is not applied is settled.
  const Version settled_grant =
      attachment_conflict_
          ? Version{compared_versions_.second.incarnation, find_new_grant()->grant_revision}
          : ledger.settled_grant;
  if (report_.child_version == ledger.state.version && report_.settled_grant == settled_grant)
    return;
  ChildReport report = make_report(ledger);
  report.settled_grant = settled_grant;
  report_.child_version = report.child_version;
  if (std::exchange(report_, report) != report) next_report_time_ = BootTime::min();
}

void ParentLink::send_report(ConnectionId connection) {
  if (!signed_report_ || signed_report_->report != report_)
    signed_report_ = {report_, sign_report(report_, subscription_->get_descriptor().id, key_)};
  signed_report_->successions = context_.certifier.get_chain().successions;
  signed_report_->active_version = context_.ledger.state.active_version;
  context_.send_message(connection, *signed_report_);
}

BootTime ParentLink::propose_grant(BootTime now) {
  const AllianceState& state = context_.ledger.state;
  const Participant* child =
      context_.is_leader && !attachment_conflict_ ? find_new_grant() : nullptr;
  if (child != nullptr && proposed_base_ == state.get_grant_version() && now < grant_retry_time_)
    return grant_retry_time_;
  proposed_base_.reset();
  if (context_.ledger.unsettled_grants.empty()) pacer_.record_settlement(now);
  if (awaited_time_ && has_grants_until(*awaited_time_)) awaited_time_.reset();
  if (child == nullptr) return BootTime::max();

  const SignedState& parent = *subscription_->get_state();
  // This grant would take the addresses from the members, and stop their traffic to each other.
  if (awaits_removal_quarantine(state, parent.state, *child)) return BootTime::max();
  const auto derive_grant = [&] {
    return make_grant(
        state, parent.state,
        derive_delegation(parent.state, *child, coverage_.convert_prefixes(child->prefixes)));
  };
  if (std::exchange(last_grant_revision_, child->grant_revision) != child->grant_revision) {
    pacer_.record_arrival(now);
    if (now < pacer_.get_due_time() && is_urgent(state, derive_grant())) pacer_.expedite_grant();
  }
  if (!awaited_time_ && now < pacer_.get_due_time()) return pacer_.get_due_time();
  pacer_.record_proposal(now);
  proposed_base_ = state.get_grant_version();
  grant_retry_time_ = now + kLeaseDuration;
  context_.propose_command(make_grant_proposal(derive_grant(), parent, *child));
  return grant_retry_time_;
}

BootTime ParentLink::poll(BootTime now) {
  update_subscription();
  const BootTime deadline = subscription_ ? subscription_->poll(now) : BootTime::max();
  update_attachment_conflict();
  if (context_.is_leader) usage_.update_reservations(*this, now);
  if (!subscription_) return deadline;

  const BootTime grant_time = propose_grant(now);

  // The report is repeated because the parent does not acknowledge it.
  update_report();
  const auto connection = subscription_->get_leader_connection();
  if (!connection || !context_.certifier.is_verified()) {
    next_report_time_ = BootTime::min();
  } else if (now >= next_report_time_ ||
             (signed_report_ &&
              signed_report_->active_version != context_.ledger.state.active_version)) {
    send_report(*connection);
    next_report_time_ = now + kLeaseRenewalInterval;
  }
  return std::min(deadline, grant_time);
}

}  // namespace zanmere
