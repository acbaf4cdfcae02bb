#include "signaling/signal.h"

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/error.h"

namespace zanmere {
namespace {

/// Follows the kind of a routed signal, and precedes its two addresses.
struct RoutingHeader {
  std::uint8_t ip_version = 0;
  std::uint8_t lane = 0;
  std::uint8_t attempt = 0;
  boost::endian::big_uint32_t source_router = 0;
  boost::endian::big_uint32_t destination_router = 0;
};

constexpr std::size_t kRecordHeaderSize = 3;

}  // namespace

Bytes encode_signal(const Signal& signal) {
  check_invariant(signal.body.size() <= kMaxSignalBodySize, "a signal exceeds kMaxSignalBodySize");
  Bytes record{kSignalRecordType, 0, 0, static_cast<std::uint8_t>(signal.kind)};
  if (get_traits(signal.kind).is_routed) {
    const Family family = signal.source.family;
    check_invariant(family == signal.destination.family, "a signal has two address families");
    const RoutingHeader header{static_cast<std::uint8_t>(family == Family::kIpv4 ? 4 : 6),
                               signal.lane, signal.attempt, signal.source_router,
                               signal.destination_router};
    const std::size_t address_size = get_bit_count(family) / 8;
    record.resize(record.size() + sizeof header + 2 * address_size);
    std::uint8_t* output = &record[kRecordHeaderSize + 1];
    std::memcpy(output, &header, sizeof header);
    store_address(signal.source, output + sizeof header);
    store_address(signal.destination, output + sizeof header + address_size);
  }
  record.insert(record.end(), signal.body.begin(), signal.body.end());
  boost::endian::store_big_u16(&record[1], record.size() - kRecordHeaderSize);
  return record;
}

std::optional<SignalKind> parse_signal_kind(ByteView record_body) noexcept {
  if (record_body.empty() || record_body[0] >= kSignalTraits.size() ||
      record_body.size() > kMaxSignalRecordSize - kRecordHeaderSize)
    return std::nullopt;
  return SignalKind{record_body[0]};
}

std::optional<Signal> parse_signal(ByteView record_body) {
  const std::optional kind = parse_signal_kind(record_body);
  if (!kind) return std::nullopt;
  Signal signal{*kind};
  ByteView rest = record_body.subspan(1);
  if (get_traits(*kind).is_routed) {
    RoutingHeader header;
    if (rest.size() < sizeof header) return std::nullopt;
    std::memcpy(&header, rest.data(), sizeof header);
    rest = rest.subspan(sizeof header);
    const Family family = header.ip_version == 4 ? Family::kIpv4 : Family::kIpv6;
    const std::size_t address_size = get_bit_count(family) / 8;
    if ((header.ip_version != 4 && header.ip_version != 6) || rest.size() < 2 * address_size)
      return std::nullopt;
    signal.source = load_address(family, rest.data());
    signal.destination = load_address(family, &rest[address_size]);
    signal.source_router = header.source_router;
    signal.destination_router = header.destination_router;
    signal.lane = header.lane;
    signal.attempt = header.attempt;
    rest = rest.subspan(2 * address_size);
  }
  if (rest.size() > kMaxSignalBodySize) return std::nullopt;
  signal.body.assign(rest.begin(), rest.end());
  return signal;
}

}  // namespace zanmere
