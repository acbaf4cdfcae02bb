#pragma once

#include "base/time.h"
#include "filter/filter_rule.h"

// These structures are encoded by field position (see codec.h). Each signal holds a list of them.

namespace zanmere {

/// In `SignalKind::kFilterUpdate`, it asks the receiver to apply `rule` for `lifetime_ms`, or
/// withdraws it with 0. `SignalKind::kFilterReport` answers that, and asks for the next update.
struct RuleNotice {
  FilterRule rule;
  std::uint32_t lifetime_ms = 0;
  /// In a report: the drops since the previous one, at its sender and before that router.
  std::uint64_t dropped_count = 0;

  bool operator==(const RuleNotice&) const = default;
};

/// A filter as its member's operator has added it. The member's routers exchange these in
/// `SignalKind::kMemberFilters`, and the later `change_time` wins. The times are the alliance's.
struct MemberFilter {
  Prefix destination;
  FilterConditions conditions;
  WallTime change_time;
  /// A removal sets it to the start of 1970.
  WallTime end_time;
  /// The latest `end_time` of any version. Until then, a router could bring an old version back.
  WallTime retention_end_time;

  bool operator==(const MemberFilter&) const = default;
};

/// So many elements of either list fit one signal.
constexpr std::size_t kMaxElementsPerSignal = 12;

[[nodiscard]] Bytes encode_notices(std::span<const RuleNotice> notices);
[[nodiscard]] Bytes encode_member_filters(std::span<const MemberFilter> filters);
/// These throw `InputError` unless all elements are valid.
[[nodiscard]] std::vector<RuleNotice> decode_notices(ByteView bytes);
[[nodiscard]] std::vector<MemberFilter> decode_member_filters(ByteView bytes);

/// Calls `visit` with consecutive parts of `elements` that each fit one signal.
template <typename Element, typename Visitor>
void visit_signal_parts(const std::vector<Element>& elements, const Visitor& visit) {
  for (std::span rest(elements); !rest.empty();) {
    const std::span part = rest.first(std::min(rest.size(), kMaxElementsPerSignal));
    rest = rest.subspan(part.size());
    visit(part);
  }
}

}  // namespace zanmere
