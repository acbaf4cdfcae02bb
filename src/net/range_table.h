#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "net/address.h"
#include "net/range_set.h"

namespace zanmere {

using RangeLabel = std::uint16_t;

/// The label of an address that no layer contains.
constexpr RangeLabel kNoLabel = 0;

/// Addresses with a common label, which must not be `kNoLabel`. Layers may share a label.
struct RangeLayer {
  const RangeSet* addresses;
  RangeLabel label;
};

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

  /// `labels[i]` applies from `starts[i]` up to the next start. `starts[0]` is 0.
  template <typename Value>
  struct Intervals {
    std::vector<Value> starts{0};
    std::vector<RangeLabel> labels{kNoLabel};
  };

 private:
  Intervals<std::uint32_t> ipv4_;
  Intervals<Uint128> ipv6_;
};

}  // namespace zanmere
