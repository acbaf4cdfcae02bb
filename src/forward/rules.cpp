#include "forward/rules.h"

namespace zanmere {
namespace {

/// After this time, every peer's clock has passed the restart timestamp.
constexpr Duration kStartDelay = 2 * kTimestampTolerance;

bool is_protected(RangeLabel label) { return label >= kUnownedLabel; }

std::optional<DropReason> find_tag_drop_reason(const Authorization& authorization, Instant now) {
  if (authorization.is_removed || !authorization.has_lease(now)) return DropReason::kNoLease;
  if (!authorization.is_clock_valid(now)) return DropReason::kClockInvalid;
  return std::nullopt;
}

// Converting the start time with present offsets keeps it right if the clock was wrong at the
// start. The reference keeps a clock that steps back, within the tolerance, from lowering it.
WallTime compute_restart_timestamp(const ForwardingSnapshot& snapshot, Instant now) {
  const Duration offset =
      std::max(now.get_wall_offset(),
               snapshot.authorization.reference_wall_offset.value_or(Duration::min()));
  return WallTime(snapshot.process_start_time.time_since_epoch() + offset + kTimestampTolerance);
}

}  // namespace

Rules::Rules(const ForwardingSnapshot& snapshot, Instant now) noexcept
    : snapshot_(snapshot),
      table_(*snapshot.table),
      now_(now),
      tag_drop_reason_(find_tag_drop_reason(snapshot.authorization, now)),
      may_deliver_bare_(snapshot.authorization.has_lease(now) ||
                        snapshot.authorization.is_removed || snapshot.deliver_bare_without_lease),
      restart_timestamp_(compute_restart_timestamp(snapshot, now)) {}

Verdict Rules::classify_inside_packet(RangeLabel source, RangeLabel destination) const noexcept {
  if (!table_.has_states()) return DropReason::kNoLease;
  if (source == kCustomerLabel) return Action::kUpstream;
  if (source != kOwnLabel) return DropReason::kSourceNotOwned;
  if (!is_protected(destination)) return Action::kUpstream;
  if (tag_drop_reason_) return *tag_drop_reason_;
  if (destination == kUnownedLabel) return DropReason::kNoRoute;
  if (destination == kOwnLabel) return Action::kDeliver;
  return Action::kTag;
}

Verdict Rules::classify_bare_packet(RangeLabel source, RangeLabel destination) const noexcept {
  if (!table_.has_states()) return DropReason::kNoLease;
  if (table_.is_border()) return DropReason::kMissingTag;
  if (destination != kCustomerLabel) {
    if (is_protected(source)) return DropReason::kMissingTag;
    if (destination != kOwnLabel) return DropReason::kNoRoute;
  }
  return may_deliver_bare_ ? Verdict(Action::kDeliver) : DropReason::kNoLease;
}

Verdict Rules::classify_tagged_packet(const Peer& sender, RangeLabel source,
                                      RangeLabel destination) const noexcept {
  if (source != sender.label) return DropReason::kSourceNotOwned;
  if (destination == kOwnLabel) return Action::kDeliver;
  if (destination == kUnownedLabel) return DropReason::kNoRoute;
  if (!is_protected(destination) || table_.get_owner(destination).side == sender.side) {
    return DropReason::kNoRoute;
  }
  return Action::kTag;
}

Rules::ClaimedSender Rules::check_header(const TagHeader& header) const noexcept {
  const WallTime timestamp = header.get_timestamp();
  if (tag_drop_reason_ && header.type == DatagramType::kData) return {nullptr, *tag_drop_reason_};
  if (timestamp < now_.wall - kTimestampTolerance) return {nullptr, DropReason::kExpiredTimestamp};
  if (timestamp > now_.wall + kTimestampTolerance) return {nullptr, DropReason::kFutureTimestamp};
  if (timestamp <= restart_timestamp_) return {nullptr, DropReason::kBeforeRestart};

  const Peer* sender = table_.find_peer(header.is_for_edge != 0 ? Side::kLower : Side::kUpper,
                                        RouterId{header.sender_id.value()});
  return {sender, DropReason::kUnknownPeer};
}

bool Rules::has_reachable_peer(Side side) const {
  bool has_peers = false;
  for (const Peer& peer : table_.get_peers()) {
    if (peer.side != side || peer.is_sibling()) continue;
    if (peer.state->is_reachable.load() != false) return true;
    has_peers = true;
  }
  return !has_peers;
}

std::string_view Rules::get_unready_reason() const {
  if (snapshot_.authorization.is_removed) return "removed from the alliance";
  if (!snapshot_.host_fault.empty()) return snapshot_.host_fault;
  if (tag_drop_reason_ == DropReason::kNoLease) return "no lease";
  if (tag_drop_reason_) return "the clock disagrees with the replicas and witnesses";
  if (!table_.get_unready_reason().empty()) return table_.get_unready_reason();
  if (now_.boot <= snapshot_.process_start_time + kStartDelay) return "started too recently";
  if (snapshot_.is_draining) return "draining";
  if (!table_.is_border()) return {};
  if (!has_reachable_peer(Side::kLower)) return "no peer on the lower side answers";
  if (!has_reachable_peer(Side::kUpper)) return "no peer on the upper side answers";
  return {};
}

}  // namespace zanmere
