#include "peering/offer.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/error.h"

namespace zanmere {
namespace {

struct RequestRecord {
  boost::endian::big_uint64_t challenge;
  boost::endian::big_uint64_t required_parts;
  std::uint8_t selector;
};

/// The key of part 0 and the ranges follow it.
struct PartHeader {
  boost::endian::big_uint64_t challenge;
  std::uint8_t index;
  std::uint8_t count;
  std::uint8_t ipv4_count;
  std::uint8_t ipv6_count;
};

template <typename Record>
void append_record(Bytes& bytes, const Record& record) {
  static_assert(alignof(Record) == 1);
  const auto* first = reinterpret_cast<const std::uint8_t*>(&record);
  bytes.insert(bytes.end(), first, first + sizeof record);
}

/// Removes the record from the start of `bytes`.
template <typename Record>
Record take_record(ByteView& bytes) {
  if (bytes.size() < sizeof(Record)) throw InputError("an offer's signal is truncated");
  Record record;
  std::memcpy(&record, bytes.data(), sizeof record);
  bytes = bytes.subspan(sizeof record);
  return record;
}

template <typename Value>
constexpr Family kFamily = sizeof(Value) == 4 ? Family::kIpv4 : Family::kIpv6;
template <typename Value>
using AddressBytes = std::array<std::uint8_t, sizeof(Value)>;

template <typename Value>
void append_ranges(Bytes& bytes, const std::vector<Range<Value>>& ranges) {
  for (const Range<Value>& range : ranges) {
    for (const Value value : {range.first, range.last}) {
      AddressBytes<Value> address;
      store_address({kFamily<Value>, value}, address.data());
      append_record(bytes, address);
    }
  }
}

template <typename Value>
std::vector<Range<Value>> take_ranges(ByteView& bytes, std::size_t count) {
  std::vector<Range<Value>> ranges(count);
  for (Range<Value>& range : ranges) {
    for (Value* value : {&range.first, &range.last})
      *value = load_address(kFamily<Value>, take_record<AddressBytes<Value>>(bytes).data()).value;
    if (range.first > range.last) throw InputError("an offered range ends before its start");
  }
  return ranges;
}

/// Adds the `max_count` largest of `ranges` to `parts`, in the order of their addresses.
template <typename Value>
void add_ranges(std::vector<OfferPart>& parts, std::vector<Range<Value>> OfferPart::*field,
                const RangeList<Value>& list, std::size_t max_count) {
  std::vector<Range<Value>> ranges(list.begin(), list.end());
  if (ranges.size() > max_count) {
    std::ranges::stable_sort(ranges, std::greater(),
                             [](const Range<Value>& range) { return range.last - range.first; });
    ranges.resize(max_count);
    std::ranges::sort(ranges);
  }
  for (const Range<Value>& range : ranges) {
    if (parts.empty() || parts.back().ipv4_ranges.size() * sizeof(Ipv4Range) +
                                 parts.back().ipv6_ranges.size() * sizeof(Ipv6Range) +
                                 sizeof range >
                             kMaxOfferRangeSize)
      parts.emplace_back();
    (parts.back().*field).push_back(range);
  }
}

Bytes encode_statement(const PublicKey& receiver, const OfferKey& key, const Digest& digest) {
  const ByteView label = as_bytes("zanmere offer 1");
  Bytes bytes(label.begin(), label.end());
  append_record(bytes, receiver);
  append_record(bytes, key.selector);
  append_record(bytes, key.exchange_key);
  append_record(bytes, digest);
  return bytes;
}

}  // namespace

Bytes encode_offer_request(const OfferRequest& request) {
  Bytes bytes;
  append_record(bytes, RequestRecord{request.challenge, request.required_parts, request.selector});
  return bytes;
}

// A later version may append fields to a request. A part has none that a border does not check.
OfferRequest parse_offer_request(ByteView body) {
  const auto record = take_record<RequestRecord>(body);
  return {record.challenge, record.required_parts, record.selector};
}

Bytes encode_offer_answer(std::uint64_t challenge, const OfferPart& part) {
  Bytes bytes;
  append_record(bytes, PartHeader{challenge, part.index, part.count,
                                  static_cast<std::uint8_t>(part.ipv4_ranges.size()),
                                  static_cast<std::uint8_t>(part.ipv6_ranges.size())});
  if (part.index == 0) append_record(bytes, part.key);
  append_ranges(bytes, part.ipv4_ranges);
  append_ranges(bytes, part.ipv6_ranges);
  return bytes;
}

OfferAnswer parse_offer_answer(ByteView body) {
  const auto header = take_record<PartHeader>(body);
  if (header.index >= header.count || header.count > kMaxOfferPartCount)
    throw InputError("an offer has part {} of {}", header.index, header.count);
  OfferPart part{.index = header.index, .count = header.count};
  if (part.index == 0) part.key = take_record<OfferKey>(body);
  if (part.key.selector >= kSeedSelectorCount)
    throw InputError("an offer has the selector {}", part.key.selector);
  if (body.size() > kMaxOfferRangeSize)
    throw InputError("an offer's part has {} bytes of ranges", body.size());
  part.ipv4_ranges = take_ranges<std::uint32_t>(body, header.ipv4_count);
  part.ipv6_ranges = take_ranges<Uint128>(body, header.ipv6_count);
  if (!body.empty()) throw InputError("an offer's part has {} surplus bytes", body.size());
  return {header.challenge, std::move(part)};
}

std::vector<OfferPart> split_addresses(const RangeSet& addresses) {
  constexpr std::size_t kIpv4PerPart = kMaxOfferRangeSize / sizeof(Ipv4Range);
  constexpr std::size_t kIpv6PerPart = kMaxOfferRangeSize / sizeof(Ipv6Range);
  // Each family has half of the parts, and those that the other one leaves.
  const std::size_t ipv6_part_count =
      std::min((addresses.get_ipv6_ranges().size() + kIpv6PerPart - 1) / kIpv6PerPart,
               kMaxOfferPartCount / 2);
  std::vector<OfferPart> parts;
  add_ranges(parts, &OfferPart::ipv4_ranges, addresses.get_ipv4_ranges(),
             (kMaxOfferPartCount - ipv6_part_count) * kIpv4PerPart);
  add_ranges(parts, &OfferPart::ipv6_ranges, addresses.get_ipv6_ranges(),
             (kMaxOfferPartCount - parts.size()) * kIpv6PerPart);
  for (std::uint8_t index = 0; OfferPart & part : parts) {
    part.index = index++;
    part.count = parts.size();
  }
  return parts;
}

RangeSet join_addresses(std::span<const OfferPart> parts) {
  std::vector<Ipv4Range> ipv4;
  std::vector<Ipv6Range> ipv6;
  for (const OfferPart& part : parts) {
    std::ranges::copy(part.ipv4_ranges, std::back_inserter(ipv4));
    std::ranges::copy(part.ipv6_ranges, std::back_inserter(ipv6));
  }
  return {std::move(ipv4), std::move(ipv6)};
}

Digest compute_offer_digest(std::span<const OfferPart> parts) {
  Bytes bytes;
  for (const OfferPart& part : parts) {
    bytes.push_back(part.ipv4_ranges.size());
    bytes.push_back(part.ipv6_ranges.size());
    append_ranges(bytes, part.ipv4_ranges);
    append_ranges(bytes, part.ipv6_ranges);
  }
  return compute_digest(bytes);
}

OfferKey sign_offer(const SigningKey& sender, const PublicKey& receiver, std::uint8_t selector,
                    const PublicKey& exchange_key, const Digest& digest) {
  OfferKey key{.selector = selector, .exchange_key = exchange_key};
  key.signature = sign_message(sender, encode_statement(receiver, key, digest));
  return key;
}

bool verify_offer(const PublicKey& sender, const PublicKey& receiver, const OfferKey& key,
                  const Digest& digest) {
  return verify_signature(sender, encode_statement(receiver, key, digest), key.signature);
}

}  // namespace zanmere
