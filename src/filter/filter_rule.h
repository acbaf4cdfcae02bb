#pragma once

#include <optional>

#include "alliance/protocol_version.h"
#include "base/bytes.h"
#include "net/range_set.h"

namespace zanmere {

constexpr ProtocolVersion kFilterVersion = 5;
/// The limit on a member's filters, and so on the rules that one packet is compared with.
constexpr std::size_t kMaxFiltersPerMember = 64;

/// What filters and traces know about a packet.
struct FlowFields {
  /// The ports are 0 unless the packet has a TCP or UDP header. A later fragment has none.
  Endpoint source;
  Endpoint destination;
  /// That after any IPv6 extension headers.
  std::uint8_t protocol = 0;
};

/// Requires that `measure_packet` has accepted `packet`, like the next function.
[[nodiscard]] Address load_destination(ByteView packet) noexcept;
[[nodiscard]] FlowFields parse_flow_fields(ByteView packet) noexcept;

/// The conditions of a filter beside its destination. An absent one holds for every packet.
struct FilterConditions {
  std::optional<Prefix> source;
  std::optional<std::uint8_t> protocol;
  std::optional<std::uint16_t> source_port;
  std::optional<std::uint16_t> destination_port;

  auto operator<=>(const FilterConditions&) const = default;

  [[nodiscard]] bool matches_flow(const FlowFields& flow) const noexcept;
};

/// Throws `InputError` if no packet to an address of `family` can meet `conditions`.
void validate_conditions(const FilterConditions& conditions, Family family);

/// The part of a filter for one range of destinations that has a single owner. Routers exchange
/// rules, and not filters, because only the owner's alliance knows the members nested in a prefix.
struct FilterRule {
  Address first_destination;
  Address last_destination;
  FilterConditions conditions;

  auto operator<=>(const FilterRule&) const = default;

  /// Requires a valid rule.
  [[nodiscard]] RangeSet get_destinations() const;
};

/// Throws `InputError` for an invalid range, or like `validate_conditions`.
void validate_rule(const FilterRule& rule);

/// Returns one rule for each range of `destinations`.
[[nodiscard]] std::vector<FilterRule> make_rules(const RangeSet& destinations,
                                                 const FilterConditions& conditions);

}  // namespace zanmere
