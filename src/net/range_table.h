#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "net/address.h"
#include "net/interval_list.h"
#include "net/search_tree.h"

namespace zanmere {

/// An immutable map from every IPv4 and IPv6 address to a label.
/// Lookups are thread-safe and do not allocate.
class RangeTable {
 public:
  /// An address gets the label of the last layer that contains it. Keeps no reference to `layers`.
  explicit RangeTable(std::span<const RangeLayer> layers);
  RangeTable() : RangeTable(std::span<const RangeLayer>()) {}

  [[nodiscard]] RangeLabel find_label(const Address& address) const noexcept;

  /// Stores the label of `addresses[i]` in `labels[i]`. Families may be mixed. The packet path uses
  /// this form, which overlaps the lookups. Requires `labels.size() >= addresses.size()`.
  void find_labels(std::span<const Address> addresses, std::span<RangeLabel> labels) const noexcept;

  /// Returns the size of the table's heap memory in bytes.
  [[nodiscard]] std::size_t get_memory_size() const noexcept;

 private:
  void find_chunk_labels(std::span<const Address> addresses,
                         std::span<RangeLabel> labels) const noexcept;
  /// Returns how many intervals start inside the /64 of `address`, up to `address`.
  [[nodiscard]] std::size_t count_unaligned_starts(Uint128 address) const noexcept;

  SearchTree<std::int32_t> ipv4_tree_;
  /// Holds only the upper 64 bits, which decide nearly every lookup.
  SearchTree<std::int64_t> ipv6_tree_;
  /// The starts of intervals that divide a /64, sorted.
  std::vector<Uint128> unaligned_ipv6_starts_;
  /// By interval index.
  std::vector<RangeLabel> ipv4_labels_;
  std::vector<RangeLabel> ipv6_labels_;
};

}  // namespace zanmere
