#include "filter/filter_messages.h"

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

template <typename Element>
Bytes encode_list(std::span<const Element> elements) {
  return encode_value(kFormatVersion, std::vector(elements.begin(), elements.end()));
}

template <typename Element>
std::vector<Element> decode_list(ByteView bytes) {
  // Without a later condition, a rule would drop more than its owner has asked for.
  return decode_value<std::vector<Element>>(
      kFormatVersion, bytes,
      {.rejects_unknown_fields = true, .memory_per_input_byte = kLedgerMemoryPerInputByte});
}

}  // namespace

Bytes encode_notices(std::span<const RuleNotice> notices) { return encode_list(notices); }

Bytes encode_member_filters(std::span<const MemberFilter> filters) { return encode_list(filters); }

std::vector<RuleNotice> decode_notices(ByteView bytes) {
  std::vector notices = decode_list<RuleNotice>(bytes);
  for (const RuleNotice& notice : notices) validate_rule(notice.rule);
  return notices;
}

std::vector<MemberFilter> decode_member_filters(ByteView bytes) {
  std::vector filters = decode_list<MemberFilter>(bytes);
  for (const MemberFilter& filter : filters) {
    validate_conditions(filter.conditions, filter.destination.address.family);
  }
  return filters;
}

}  // namespace zanmere
