#include "forward/rules.h"

namespace zanmere {
namespace {

bool is_protected(RangeLabel label) { return label >= kUnownedLabel; }

Verdict make_tag_verdict(RangeLabel destination) {
  return {Action::kTag, static_cast<OwnerIndex>(destination - kFirstOwnerLabel)};
}

}  // namespace

std::optional<DropReason> find_tag_drop_reason(const Authorization& authorization,
                                               Instant now) noexcept {
  if (authorization.is_removed || !authorization.has_lease(now)) return DropReason::kNoLease;
  if (!authorization.is_clock_valid(now)) return DropReason::kClockInvalid;
  return std::nullopt;
}

Rules::Rules(const AddressTable& table, const Authorization& authorization, Instant now) noexcept
    : table_(table),
      tag_drop_reason_(find_tag_drop_reason(authorization, now)),
      may_deliver_bare_(authorization.has_lease(now) || authorization.is_removed ||
                        table.get_options().deliver_bare_without_lease) {}

Verdict Rules::classify_inside_packet(ByteView /*packet*/, PacketLabels labels) const noexcept {
  const auto [source, destination] = labels;
  if (!table_.has_states()) return DropReason::kNoLease;
  if (source == kCustomerLabel) return Action::kUpstream;
  if (source != kOwnLabel) return DropReason::kSourceNotOwned;
  if (!is_protected(destination)) return Action::kUpstream;
  if (tag_drop_reason_) return *tag_drop_reason_;
  if (destination == kUnownedLabel) return DropReason::kNoRoute;
  if (destination == kOwnLabel) return Action::kDeliver;
  return make_tag_verdict(destination);
}

Verdict Rules::classify_bare_packet(ByteView /*packet*/, PacketLabels labels) const noexcept {
  const auto [source, destination] = labels;
  if (!table_.has_states()) return DropReason::kNoLease;
  if (table_.is_border()) return DropReason::kMissingTag;
  if (destination != kCustomerLabel) {
    if (is_protected(source)) return DropReason::kMissingTag;
    if (destination != kOwnLabel) return DropReason::kNoRoute;
  }
  return may_deliver_bare_ ? Verdict(Action::kDeliver) : DropReason::kNoLease;
}

Verdict Rules::classify_tagged_packet(OwnerIndex sender, ByteView /*packet*/,
                                      PacketLabels labels) const noexcept {
  const auto [source, destination] = labels;
  if (tag_drop_reason_) return *tag_drop_reason_;
  const bool is_source_valid =
      sender == kOwnParticipant ? source >= kFirstOwnerLabel : source == kFirstOwnerLabel + sender;
  if (!is_source_valid) return DropReason::kSourceNotOwned;
  if (destination == kOwnLabel) return Action::kDeliver;
  if (destination < kFirstOwnerLabel || get_side(destination) == get_side(source)) {
    return DropReason::kNoRoute;
  }
  return make_tag_verdict(destination);
}

Side Rules::get_side(RangeLabel label) const noexcept {
  return table_.get_owners()[label - kFirstOwnerLabel].side;
}

}  // namespace zanmere
