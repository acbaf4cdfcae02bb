#include "forward/address_table.h"

#include "net/ip_packet.h"

namespace zanmere {
namespace {

bool are_layers_equal(const RangeLayer& left, const RangeLayer& right) {
  return left.label == right.label && *left.addresses == *right.addresses;
}

}  // namespace

AddressTable::AddressTable(const PublicKey& signing_key, bool is_border, StatesBySide states,
                           RuleOptions options, const AddressTable* previous)
    : signing_key_(signing_key),
      is_border_(is_border),
      states_(std::move(states)),
      options_(std::move(options)),
      customer_ranges_(options_.customer_prefixes) {
  if (!has_states()) return;
  add_owners(Side::kUpper);
  if (is_border_) add_owners(Side::kLower);

  const std::vector<RangeLayer> layers = list_layers();
  const bool are_labels_unchanged =
      previous != nullptr && previous->has_states() &&
      std::ranges::equal(layers, previous->list_layers(), are_layers_equal);
  labels_ = are_labels_unchanged ? previous->labels_ : std::make_shared<RangeTable>(layers);
}

void AddressTable::add_owners(Side side) {
  const AllianceState& state = states_.at(side)->state;
  const std::optional<RouterLocation> own = state.find_router(signing_key_);
  if (!own) return;
  for (const Participant& participant : state.participants) {
    if (&participant != own->participant) owners_.push_back({side, &participant});
  }
}

std::vector<RangeLayer> AddressTable::list_layers() const {
  const AllianceState& upper = states_.at(Side::kUpper)->state;
  std::vector<RangeLayer> layers{{&customer_ranges_, kCustomerLabel},
                                 {&upper.protected_ranges, kUnownedLabel}};
  const std::optional<RouterLocation> own = upper.find_router(signing_key_);
  if (own && upper.delegation) {
    // The first owner is the upper alliance's edge.
    layers.back().label = kFirstOwnerLabel;
    layers.push_back({&upper.delegation->ranges, kUnownedLabel});
  }
  if (own && !is_border_) layers.push_back({&own->participant->owned, kOwnLabel});
  // The upper state comes last and wins, because it delegates to the lower one.
  for (std::size_t index = owners_.size(); index-- > 0;) {
    layers.push_back(
        {&owners_[index].participant->owned, static_cast<RangeLabel>(kFirstOwnerLabel + index)});
  }
  // A dual-stack UDP socket on Linux accepts such a source, and replies to the IPv4 address in it.
  static const RangeSet ipv4_mapped_addresses(parse_prefix("::ffff:0:0/96"));
  layers.push_back({&ipv4_mapped_addresses, kUnownedLabel});
  return layers;
}

void AddressTable::find_labels(std::span<const ByteView> packets,
                               std::span<PacketLabels> labels) const noexcept {
  constexpr std::size_t kGroupSize = 64;
  std::array<Address, 2 * kGroupSize> addresses;
  std::array<RangeLabel, 2 * kGroupSize> found;
  for (std::size_t offset = 0; offset < packets.size(); offset += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, packets.size() - offset);
    for (std::size_t index = 0; index < count; ++index) {
      std::ignore =
          parse_flow(packets[offset + index], addresses[2 * index], addresses[2 * index + 1]);
    }
    labels_->find_labels(std::span(addresses).first(2 * count), found);
    for (std::size_t index = 0; index < count; ++index) {
      labels[offset + index] = {found[2 * index], found[2 * index + 1]};
    }
  }
}

PacketLabels AddressTable::find_labels(ByteView packet) const noexcept {
  PacketLabels labels{};
  find_labels({&packet, 1}, {&labels, 1});
  return labels;
}

}  // namespace zanmere
