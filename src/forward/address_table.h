#pragma once

#include <map>
#include <memory>

#include "alliance/lease.h"
#include "alliance/signed_state.h"
#include "forward/rule_options.h"
#include "net/range_table.h"

namespace zanmere {

// The labels of addresses. `kNoLabel` is any other address of a non-member.
constexpr RangeLabel kCustomerLabel = 1;
/// This label and all higher ones are protected.
constexpr RangeLabel kUnownedLabel = 2;
/// A member router's own network.
constexpr RangeLabel kOwnLabel = 3;
constexpr RangeLabel kFirstOwnerLabel = 4;

/// An index into `AddressTable::get_owners`. It is valid for one table only.
using OwnerIndex = std::uint16_t;
/// Stands for the router's own participant, which is not in that list.
constexpr OwnerIndex kOwnParticipant = UINT16_MAX;

/// Another participant of one of the router's alliances.
struct Owner {
  Side side = Side::kUpper;
  const Participant* participant = nullptr;
};

/// The labels of a packet's addresses. Only `Rules` interprets them, with the same table.
struct PacketLabels {
  RangeLabel source;
  RangeLabel destination;
};

using StatesBySide = std::map<Side, SignedStatePointer>;

/// What a router knows about each address. Immutable, so lookups are thread-safe.
class AddressTable {
 public:
  /// `signing_key` identifies the router in `states`. Shares memory with `previous`, which is null
  /// or an earlier table of the same router, and need not outlive this one.
  AddressTable(const PublicKey& signing_key, bool is_border, StatesBySide states,
               RuleOptions options, const AddressTable* previous);

  [[nodiscard]] bool is_border() const noexcept { return is_border_; }
  [[nodiscard]] bool has_states() const noexcept { return states_.size() == (is_border_ ? 2 : 1); }
  [[nodiscard]] const StatesBySide& get_states() const noexcept { return states_; }
  [[nodiscard]] const RuleOptions& get_options() const noexcept { return options_; }
  /// Omits the participants of an alliance in which the router is not registered.
  [[nodiscard]] const std::vector<Owner>& get_owners() const noexcept { return owners_; }

  /// Stores the labels of `packets[i]`, which `measure_packet` has accepted, in `labels[i]`. The
  /// lookups overlap, so a larger group is faster. Requires `labels.size() >= packets.size()`.
  void find_labels(std::span<const ByteView> packets,
                   std::span<PacketLabels> labels) const noexcept;
  [[nodiscard]] PacketLabels find_labels(ByteView packet) const noexcept;

 private:
  void add_owners(Side side);
  [[nodiscard]] std::vector<RangeLayer> list_layers() const;

  PublicKey signing_key_;
  bool is_border_;
  /// Keeps the targets of `Owner::participant` alive.
  StatesBySide states_;
  RuleOptions options_;
  std::vector<Owner> owners_;
  RangeSet customer_ranges_;
  std::shared_ptr<const RangeTable> labels_ = std::make_shared<RangeTable>();
};

}  // namespace zanmere
