#include "control/router_agent.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {

/// No message to a witness has a list. Decoding a member's long one would delay lease renewals.
constexpr std::size_t kMaxElementCount = 256;

RouterAgent::RouterAgent(const PublicKey& signing_key,
                         const std::vector<AttachmentConfig>& attachments, Transport& transport,
                         Enforcer& enforcer, std::uint64_t random_seed)
    : transport_(transport), enforcer_(enforcer), clients_(transport) {
  for (const AttachmentConfig& config : attachments) {
    attachments_.emplace_back(signing_key, config, transport, enforcer, random_seed++);
  }
}

void RouterAgent::handle_accept(ConnectionId connection, const PublicKey& key, Instant now) {
  if (std::ranges::none_of(attachments_,
                           [&](Attachment& attachment) { return attachment.is_authorized(key); })) {
    return deny_access(connection);
  }
  transport_.admit(connection, kClientKeyLimits);
  clients_.insert(connection, key, now.boot);
}

void RouterAgent::handle_message(ConnectionId connection, ByteView message, Instant now) {
  for (Attachment& attachment : attachments_) {
    if (attachment.get_subscription().handle_message(connection, message, now.boot)) return;
  }
  auto* client = clients_.find(connection);
  if (client == nullptr) return;
  client->last_activity_time = now.boot;
  try {
    serve_as_witness(connection, *client, decode_message(message, kMaxElementCount), now);
  } catch (const InputError&) {
    clients_.close(connection);
  }
}

void RouterAgent::serve_as_witness(ConnectionId connection, WitnessClients::Client& client,
                                   const Message& message, Instant now) {
  const auto* watch = std::get_if<Watch>(&message);
  if (watch != nullptr && client.attachment == nullptr) {
    for (Attachment& attachment : attachments_) {
      if (attachment.get_subscription().get_descriptor().id == watch->alliance)
        client.attachment = &attachment;
    }
  }
  if (client.attachment == nullptr || !client.attachment->is_authorized(client.key))
    return deny_access(connection);
  if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    const LeaseReply reply{request->nonce, now.wall, client.attachment->get_attested_version()};
    return transport_.send(connection, encode_message(reply));
  }
  Subscription& subscription = client.attachment->get_subscription();
  if (watch != nullptr) subscription.send_watch(connection);
  subscription.exchange_state(connection, client.feed, message);
}

void RouterAgent::deny_access(ConnectionId connection) {
  transport_.send(connection, encode_message(AccessDenied{}));
  clients_.close(connection);
}

void RouterAgent::handle_close(ConnectionId connection, Instant now) {
  for (Attachment& attachment : attachments_) {
    if (attachment.get_subscription().handle_close(connection, now.boot)) return;
  }
  clients_.close(connection);
}

BootTime RouterAgent::poll(Instant now) {
  BootTime deadline = BootTime::max();
  for (Attachment& attachment : attachments_) deadline = std::min(deadline, attachment.poll(now));
  update_authorization(now);
  if (attachments_.size() == 1) deadline = std::min(deadline, send_report(now.boot));
  clients_.serve_clients(now.boot, [](ConnectionId connection, WitnessClients::Client& client) {
    if (client.attachment == nullptr) return true;
    if (!client.attachment->is_authorized(client.key)) return false;
    client.attachment->get_subscription().get_publisher().send_update(connection, client.feed);
    return true;
  });
  return deadline;
}

BootTime RouterAgent::send_report(BootTime now) {
  const BootTime acceptance_time =
      tag_acceptance_time_.emplace(tag_acceptance_time_.value_or(now + kRouterStartDelay));
  report_.accepts_tags = now >= acceptance_time;
  const auto leader = attachments_.front().get_subscription().get_leader_connection();
  const std::pair current(leader, report_);
  if (std::exchange(sent_report_, current) != current && leader)
    transport_.send(*leader, encode_message(report_));
  return report_.accepts_tags ? BootTime::max() : acceptance_time;
}

void RouterAgent::update_authorization(Instant now) {
  Authorization authorization{BootTime::max(), authorization_.reference_wall_offset};
  std::vector<Duration> offsets;
  for (Attachment& attachment : attachments_) {
    const AttachmentStatus status = attachment.get_status();
    authorization.lease_deadline = std::min(authorization.lease_deadline, status.lease_deadline);
    const Subscription& subscription = attachment.get_subscription();
    authorization.is_removed |=
        status.side == Side::kUpper && subscription.is_participant_removed();
    authorization.has_left |= subscription.has_participant_left();
    std::ranges::copy(subscription.list_clock_offsets(), std::back_inserter(offsets));
  }
  if (const auto offset = find_majority_offset(std::move(offsets), now.get_wall_offset())) {
    authorization.reference_wall_offset = offset;
  }
  if (std::exchange(authorization_, authorization) != authorization)
    enforcer_.set_authorization(authorization);
}

std::vector<AttachmentStatus> RouterAgent::get_status() const {
  std::vector<AttachmentStatus> statuses;
  for (const Attachment& attachment : attachments_) statuses.push_back(attachment.get_status());
  return statuses;
}

}  // namespace zanmere
