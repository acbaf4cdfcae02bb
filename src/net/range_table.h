#pragma once

#include "base/bytes.h"
#include "net/interval_list.h"

namespace zanmere {

/// Addresses with a common label.
struct RangeLayer {
  const RangeSet* addresses;
  RangeLabel label;
};

/// The labels of a packet's addresses.
struct PacketLabels {
  RangeLabel source;
  RangeLabel destination;
};

/// Returns the set of all IPv4 and IPv6 addresses.
[[nodiscard]] const RangeSet& get_all_addresses();

/// A map from every IPv4 and IPv6 address to a label. Copies share nearly all their memory.
/// Lookups are thread-safe and do not allocate.
class RangeTable {
 public:
  RangeTable() = default;
  /// An address gets the label of the last layer that contains it. Keeps no reference to `layers`.
  explicit RangeTable(std::span<const RangeLayer> layers);

  /// Labels the addresses of `scope` anew, by the `sets` that contain them. It may do so for the
  /// rest of their /64 as well. Takes time for the ranges in `scope`, and for each page.
  void update_labels(std::span<const RangeSet* const> sets, const RangeSet& scope,
                     const LabelSelector& select_label);

  [[nodiscard]] RangeLabel find_label(const Address& address) const noexcept;

  /// Store the labels of `packets[i]`, which `measure_packet` has accepted, in `labels[i]`. The
  /// lookups overlap, so a larger group is faster. Require `labels.size() >= packets.size()`.
  void find_labels(std::span<const ByteView> packets,
                   std::span<PacketLabels> labels) const noexcept;
  void find_destination_labels(std::span<const ByteView> packets,
                               std::span<RangeLabel> labels) const noexcept;

  [[nodiscard]] const auto& get_ipv4_labels() const noexcept { return ipv4_labels_; }
  [[nodiscard]] const auto& get_ipv6_labels() const noexcept { return ipv6_labels_; }
  [[nodiscard]] const auto& get_divided_labels() const noexcept { return divided_labels_; }

  /// Returns the size of the table's heap memory in bytes.
  [[nodiscard]] std::size_t get_memory_size() const noexcept;

 private:
  /// `Labels` is `PacketLabels`, or `RangeLabel` for the destination alone.
  template <typename Labels>
  void find_packet_labels(std::span<const ByteView> packets,
                          std::span<Labels> labels) const noexcept;
  /// Looks up those `packets` that `indexes` selects, which are all of the family of `map`.
  template <typename Value, typename Labels>
  void find_family_labels(const IntervalMap<Value>& map, const ByteView* packets,
                          std::span<const std::uint32_t> indexes, Labels* labels) const noexcept;

  IntervalMap<std::uint32_t> ipv4_labels_;
  /// By the upper 64 bits, which decide nearly every lookup.
  IntervalMap<std::uint64_t> ipv6_labels_;
  /// For each /64 whose addresses differ in their labels.
  IntervalMap<Uint128> divided_labels_;
  VectorExtension extension_ = detect_vector_extension();
};

/// The one higher label is reserved.
constexpr RangeLabel kMaxLabel = UINT16_MAX - 1;

}  // namespace zanmere
