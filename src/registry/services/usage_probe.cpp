#include "registry/services/usage_probe.h"

#include <algorithm>

#include "base/search.h"
#include "registry/services/parent_link.h"

namespace zanmere {
namespace {

/// Longer than any request waits for the answers.
constexpr std::chrono::seconds kQueryLifetime{10};
/// Without an answer of its parent for this time, an alliance keeps renewing its children's
/// reservations.
constexpr std::chrono::seconds kParentTimeout{4};
constexpr std::chrono::seconds kRenewalInterval{1};
/// Bounds the memory that a faulty replica of the parent can occupy.
constexpr std::size_t kMaxParentRequestCount = 64;

RangeSet select_delegated_part(const AllianceState& state, const RangeSet& addresses) {
  if (!state.delegation) return {};
  return (addresses & state.delegation->ranges) | (addresses & state.delegation->pending);
}

}  // namespace

std::uint64_t UsageProbe::start_query(const RangeSet& addresses, BootTime now) {
  queries_[++last_query_id_] = {find_local_usage(context_.ledger, addresses), now + kQueryLifetime};
  return last_query_id_;
}

std::optional<AddressUsage> UsageProbe::find_usage(std::uint64_t query_id) const {
  const auto query = queries_.find(query_id);
  return query != queries_.end() ? std::optional(query->second.usage) : std::nullopt;
}

void UsageProbe::serve_session(ConnectionId connection, const PublicKey& child_key,
                               Session& session) const {
  for (auto query = queries_.upper_bound(session); query != queries_.end(); ++query) {
    const Participant* child = context_.ledger.state.find_child(child_key);
    const auto& unanswered = query->second.usage.unanswered_children;
    if (child != nullptr && unanswered.contains(child->id))
      context_.send_message(connection, UsageRequest{query->first, unanswered.at(child->id)});
  }
  session = last_query_id_;
}

void UsageProbe::handle_reply(const PublicKey& child_key, const UsageReply& reply) {
  const Participant* child = context_.ledger.state.find_child(child_key);
  const auto query = queries_.find(reply.query_id);
  if (child == nullptr || query == queries_.end()) return;
  AddressUsage& usage = query->second.usage;
  if (const auto asked = usage.unanswered_children.extract(child->id))
    usage.used = usage.used | (reply.used & asked.mapped());
}

void UsageProbe::handle_request(ConnectionId connection, const UsageRequest& request,
                                BootTime now) {
  if (parent_requests_.size() < kMaxParentRequestCount)
    parent_requests_.push_back({connection, request, now + kQueryLifetime});
}

bool UsageProbe::advance_request(ParentRequest& parent, std::uint64_t term, BootTime now) {
  if (std::exchange(parent.term, term) != term) {
    parent.read_id = context_.consensus.request_read();
    parent.log_index = context_.consensus.get_status().proposed_index;
    parent.query_id.reset();
    parent.has_reservation = false;
  }
  if (parent.read_id > context_.completed_read_id ||
      parent.log_index > context_.consensus.get_status().commit_index)
    return false;
  if (!parent.query_id) parent.query_id = start_query(parent.request.addresses, now);
  const std::optional<AddressUsage> usage = find_usage(*parent.query_id);
  if (!usage || !usage->unanswered_children.empty()) return false;
  if (usage->used.empty() && !std::exchange(parent.has_reservation, true)) {
    append_bounded(reservations_, {parent.request.addresses, parent.expiry_time},
                   kMaxParentRequestCount);
    store_reservations();
    parent.log_index = context_.consensus.get_status().proposed_index;
    return advance_request(parent, term, now);
  }
  context_.send_message(parent.connection, UsageReply{parent.request.query_id, usage->used});
  queries_.erase(*parent.query_id);
  return true;
}

bool UsageProbe::is_reserved(const std::vector<Change>& changes) const {
  const auto has_conflict = [&](const RangeSet& addresses) {
    const RangeSet reserved = select_delegated_part(context_.ledger.state, addresses);
    return std::ranges::any_of(list_prefix_updates(changes), [&](const PrefixUpdateView& update) {
      return update.action == PrefixAction::kAdd && reserved.overlaps(RangeSet(update.prefixes));
    });
  };
  return std::ranges::any_of(
             parent_requests_,
             [&](const ParentRequest& parent) { return has_conflict(parent.request.addresses); }) ||
         std::ranges::any_of(reservations_, has_conflict, &Reservation::addresses);
}

RangeSet UsageProbe::merge_reservations() const {
  RangeSet addresses;
  for (const Reservation& reservation : reservations_)
    addresses = addresses | reservation.addresses;
  return addresses;
}

void UsageProbe::store_reservations() {
  if (context_.ledger.state.active_version >= kProtocolVersion4)
    context_.propose_command(ReservationProposal{.ranges = merge_reservations()});
}

void UsageProbe::update_reservations(ParentLink& parent_link, BootTime now) {
  const Ledger& ledger = context_.ledger;
  const std::uint64_t term = context_.consensus.get_status().term;
  if (std::exchange(reservation_term_, term) != term && !ledger.reserved_ranges.empty())
    reservations_ = {{ledger.reserved_ranges, now + kQueryLifetime}};
  // A reservation also ends with the withdrawal, so that it does not apply to a new delegation.
  const auto has_ended = [&](const Reservation& reservation) {
    return select_delegated_part(ledger.state, reservation.addresses).empty() ||
           parent_link.has_grants_until(reservation.decision_time) ||
           parent_link.get_status_since(reservation.decision_time) == ParentStatus::kRemoved;
  };
  if (std::erase_if(reservations_, has_ended) > 0) store_reservations();
  if (reservations_.empty() || now < next_renewal_time_) return;
  next_renewal_time_ = now + kRenewalInterval;
  parent_link.request_read(now);
  if (parent_link.get_status_since(now - kParentTimeout) == ParentStatus::kUnreachable)
    std::ignore = start_query(merge_reservations(), now);
}

void UsageProbe::poll(std::uint64_t term, BootTime now) {
  std::erase_if(queries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  parent_requests_.remove_if([&](ParentRequest& parent) {
    return parent.expiry_time <= now || (context_.is_leader && advance_request(parent, term, now));
  });
}

}  // namespace zanmere
