#include "net/membership_table.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace zanmere {
namespace {

const RangeSet* find_set(std::span<const KeyedSet> sets, SetKey key) {
  const auto match = std::ranges::lower_bound(sets, key, {}, &KeyedSet::key);
  return match != sets.end() && match->key == key ? match->addresses : nullptr;
}

RangeSet find_changed_addresses(std::span<const KeyedSet> old_sets,
                                std::span<const KeyedSet> sets) {
  std::vector<RangeSet> changes;
  for (const auto& [key, addresses] : old_sets) {
    if (find_set(sets, key) == nullptr) changes.push_back(*addresses);
  }
  for (const auto& [key, addresses] : sets) {
    const RangeSet* old_addresses = find_set(old_sets, key);
    if (old_addresses == nullptr) {
      changes.push_back(*addresses);
    } else if (*old_addresses != *addresses) {
      const auto [added, removed] = compute_delta(*old_addresses, *addresses);
      changes.insert(changes.end(), {added, removed});
    }
  }
  // Merging a large change takes more time and memory than labelling all addresses.
  std::size_t changed_count = 0;
  std::size_t total_count = 0;
  for (const RangeSet& change : changes) changed_count += change.get_range_count();
  for (const KeyedSet& set : sets) total_count += set.addresses->get_range_count();
  return 2 * changed_count > total_count ? get_all_addresses() : merge_sets(changes);
}

}  // namespace

void MembershipTable::update_sets(std::span<const KeyedSet> old_sets,
                                  std::span<const KeyedSet> sets) {
  // All addresses of a set that no longer exists are relabelled, so its labels become free.
  for (std::vector<SetKey>& keys : combinations_) {
    if (std::ranges::any_of(keys, [&](SetKey key) { return find_set(sets, key) == nullptr; }))
      keys.clear();
  }
  update_labels(sets, find_changed_addresses(old_sets, sets));
  if (!has_overflowed_) return;
  // A new table has no label for a combination that no longer occurs.
  *this = {};
  update_labels(sets, get_all_addresses());
}

void MembershipTable::update_labels(std::span<const KeyedSet> sets, const RangeSet& scope) {
  if (scope.empty()) return;
  boost::unordered_flat_map<std::vector<SetKey>, RangeLabel> known_labels{{{}, kNoLabel}};
  std::vector<RangeLabel> free_labels;
  for (std::size_t label = kOverflowLabel + 1; label < combinations_.size(); ++label) {
    if (!known_labels.emplace(combinations_[label], label).second) free_labels.push_back(label);
  }
  std::vector<SetKey> keys;
  const auto select_label = [&](std::span<const std::uint32_t> indexes) {
    keys.clear();
    for (const std::uint32_t index : indexes) keys.push_back(sets[index].key);
    if (const auto known = known_labels.find(keys); known != known_labels.end())
      return known->second;
    if (free_labels.empty()) {
      if (combinations_.size() > kMaxLabel) {
        has_overflowed_ = true;
        return kOverflowLabel;
      }
      free_labels.push_back(combinations_.size());
      combinations_.emplace_back();
    }
    const RangeLabel label = free_labels.back();
    free_labels.pop_back();
    combinations_[label] = keys;
    return known_labels[keys] = label;
  };
  std::vector<const RangeSet*> addresses(sets.size());
  std::ranges::transform(sets, addresses.begin(), &KeyedSet::addresses);
  labels_.update_labels(addresses, scope, select_label);
}

}  // namespace zanmere
