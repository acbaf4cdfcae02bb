#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <optional>
#include <set>
#include <string>

// What docs/life-cycle.md and docs/administration.md promise for each address. The model uses no
// code of the product. It has four addresses, the members a and b in region 0, and the members c
// and d in region 1. A prefix and any other set of addresses is a bit mask.

namespace zanmere::model {

using Mask = unsigned;
using Member = char;

constexpr unsigned kAddressCount = 4;
constexpr std::array<Mask, 5> kPrefixes{0b1111, 0b0011, 0b1100, 0b0001, 0b0010};
constexpr std::array kMembers{'a', 'b', 'c', 'd'};
constexpr Member kNoMember = '-';

constexpr int get_region(Member member) { return member < 'c' ? 0 : 1; }
constexpr bool is_subset(Mask subset, Mask superset) { return (subset & ~superset) == 0; }

enum class Action : std::uint8_t {
  // These have a member and a prefix.
  kAssign,
  kWithdraw,
  kRelease,
  kExclude,
  kShare,
  kPrepare,
  kTransfer,
  // These have a member.
  kInclude,
  kUnshare,
  kRelax,
  kEnforce,
  kRemove,
  kLeave,
};

struct Operation {
  Action action;
  Member member;
  Mask prefix = 0;
};

struct AddressModel {
  struct Entry {
    /// `kNoMember` for a withdrawn address.
    Member holder = kNoMember;
    bool is_excluded = false;
    std::string stage = "enforced";
    std::set<Member> senders;
    /// An alliance may have a right to send, which outlives that of its member.
    bool is_shared = false;
  };

  std::array<Entry, kAddressCount> entries;
  std::map<Mask, Member> registrations;
  /// The region of each prefix that the root has registered.
  std::map<Mask, int> blocks;
  /// Includes those without effect, for addresses that the member does not hold.
  std::map<Member, Mask> exclusions;
  std::optional<Operation> prepared;

  [[nodiscard]] Mask select_addresses(const auto& predicate) const {
    Mask mask = 0;
    for (unsigned index = 0; index < kAddressCount; ++index)
      mask |= predicate(entries[index], 1U << index) ? 1U << index : 0;
    return mask;
  }

  /// Returns the longest prefix of `table` that contains `prefix`, or 0.
  static Mask find_longest_match(const auto& table, Mask prefix) {
    Mask match = 0;
    for (const auto& [candidate, value] : table) {
      if (is_subset(prefix, candidate) && (match == 0 || is_subset(candidate, match)))
        match = candidate;
    }
    return match;
  }

  [[nodiscard]] int find_region(Mask prefix) const {
    return blocks.at(find_longest_match(blocks, prefix));
  }

  [[nodiscard]] Member find_registrant(Mask prefix) const {
    const Mask match = find_longest_match(registrations, prefix);
    return match == 0 ? kNoMember : registrations.at(match);
  }

  [[nodiscard]] Mask select_held(Member member) const {
    return select_addresses([&](const Entry& entry, Mask) { return entry.holder == member; });
  }

  [[nodiscard]] Mask select_shared(Member sender) const {
    return select_addresses(
        [&](const Entry& entry, Mask) { return entry.senders.contains(sender); });
  }

  [[nodiscard]] Mask select_protected() const {
    return select_addresses([](const Entry& entry, Mask) { return !entry.is_excluded; });
  }

  /// Returns the addresses that a command for `prefix` names.
  [[nodiscard]] Mask select_named(Mask prefix) const {
    const Member registrant = find_registrant(prefix);
    return registrant == kNoMember ? 0 : prefix & select_held(registrant);
  }

  [[nodiscard]] Mask merge_prefixes(Member member, Mask omitted_prefix = 0) const {
    Mask mask = 0;
    for (const auto& [prefix, registrant] : registrations)
      mask |= registrant == member && prefix != omitted_prefix ? prefix : 0;
    return mask;
  }

  /// Returns whether the manual defines the result of `operation`.
  [[nodiscard]] bool is_defined(const Operation& operation) const {
    const auto [action, member, prefix] = operation;
    switch (action) {
      case Action::kAssign:
        return can_assign(member, prefix);
      case Action::kWithdraw:
        return can_withdraw(member, prefix);
      case Action::kRelease:
        return is_subset(prefix, select_held(kNoMember)) && find_registrant(prefix) == member &&
               is_subset(prefix, select_region(get_region(member)));
      case Action::kExclude:
        return is_subset(prefix, merge_prefixes(member));
      case Action::kShare:
        return can_share(member, prefix);
      case Action::kPrepare:
        return !prepared && can_transfer(member, prefix);
      case Action::kTransfer:
        return can_transfer(member, prefix) &&
               (!prepared || (prepared->prefix & prefix) == 0 ||
                (prepared->prefix == prefix && prepared->member == member));
      case Action::kInclude:
        return exclusions.contains(member) && exclusions.at(member) != 0;
      case Action::kUnshare:
        return (select_shared(member) & prefix) != 0;
      case Action::kRelax:
      case Action::kEnforce:
        return (select_held(member) & select_protected()) != 0;
      default:
        return true;
    }
  }

  /// Returns whether a member holds an address of its prefix behind a longer block of the other
  /// region. The manual has no procedure that moves such a prefix.
  [[nodiscard]] bool has_interleaved_blocks() const {
    for (const auto& [prefix, member] : registrations) {
      for (const auto& [block, region] : blocks) {
        if (is_subset(block, prefix) && region != get_region(member) &&
            (block & select_named(prefix)) != 0)
          return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool is_refused(const Operation& operation) const {
    if (!prepared) return false;
    const Mask moving = select_named(prepared->prefix) & select_protected();
    if (operation.action == Action::kLeave)
      return prepared->member == operation.member && moving != 0;
    // Only the alliance where the transfer began can enforce its addresses.
    return operation.action == Action::kEnforce &&
           get_region(prepared->member) != get_region(operation.member) &&
           (moving & select_held(operation.member) & ~select_enforced()) != 0;
  }

  void apply_operation(const Operation& operation) {
    const Member member = operation.member;
    const Mask prefix = operation.prefix;
    switch (operation.action) {
      case Action::kAssign:
        assign_prefix(member, prefix);
        break;
      case Action::kWithdraw:
        withdraw_prefix(prefix);
        break;
      case Action::kRelease:
        release_prefix(member, prefix);
        break;
      case Action::kExclude:
        exclusions[member] |= prefix;
        break;
      case Action::kInclude:
        exclusions[member] = 0;
        break;
      case Action::kShare:
        update_entries(select_named(prefix), [&](Entry& entry) {
          entry.senders.insert(member);
          entry.is_shared = true;
        });
        break;
      case Action::kUnshare:
        end_shares(member, prefix);
        break;
      case Action::kPrepare:
        prepared = operation;
        break;
      case Action::kTransfer:
        transfer_prefix(member, prefix);
        break;
      case Action::kRelax:
        set_stage(select_held(member) & select_enforced(), "trial");
        break;
      case Action::kEnforce:
        set_stage(select_held(member), "enforced");
        break;
      case Action::kLeave:
        set_stage(select_held(member), "announced");
        [[fallthrough]];
      case Action::kRemove:
        remove_member(member);
    }
    for (const Member holder : kMembers) {
      exclusions[holder] &= merge_prefixes(holder);
      update_entries(select_held(holder), [](Entry& entry) { entry.is_excluded = false; });
      update_entries(select_held(holder) & exclusions[holder],
                     [](Entry& entry) { entry.is_excluded = true; });
    }
  }

  /// Returns the addresses for which an alliance may have a right to send.
  [[nodiscard]] Mask select_delegated_rights() const {
    return select_addresses([](const Entry& entry, Mask) { return entry.is_shared; }) |
           (prepared ? select_named(prepared->prefix) : 0);
  }

  [[nodiscard]] std::string describe_address(unsigned index) const {
    const Entry& entry = entries[index];
    if (entry.is_excluded) return "unprotected";
    if (entry.holder == kNoMember) return "owner= senders= " + entry.stage;
    std::set<Member> senders = entry.senders;
    senders.insert(entry.holder);
    if (prepared && is_subset(1U << index, select_named(prepared->prefix)))
      senders.insert(prepared->member);
    return fmt::format("owner={} senders={} {}", entry.holder, fmt::join(senders, ","),
                       entry.stage);
  }

 private:
  void update_entries(Mask mask, const auto& update) {
    for (unsigned index = 0; index < kAddressCount; ++index) {
      if (is_subset(1U << index, mask)) update(entries[index]);
    }
  }

  [[nodiscard]] Mask select_region(int region) const {
    return select_addresses(
        [&](const Entry&, Mask address) { return find_region(address) == region; });
  }

  [[nodiscard]] Mask select_enforced() const {
    return select_addresses([](const Entry& entry, Mask) { return entry.stage == "enforced"; });
  }

  [[nodiscard]] bool can_assign(Member member, Mask prefix) const {
    if (registrations.contains(prefix) || find_region(prefix) != get_region(member) ||
        (prepared && find_registrant(prepared->prefix) == member))
      return false;
    AddressModel next = *this;
    // A transfer withdraws a block of which it leaves nothing.
    if (select_addresses([&](const Entry&, Mask address) {
          return find_longest_match(blocks, address) == find_longest_match(blocks, prefix);
        }) == 0)
      return false;
    next.assign_prefix(member, prefix);
    return std::ranges::all_of(
        next.registrations, [&](const auto& entry) { return next.select_named(entry.first) != 0; });
  }

  /// A region does not know the covering prefixes of the other one.
  [[nodiscard]] bool can_withdraw(Member member, Mask prefix) const {
    if (!registrations.contains(prefix) || registrations.at(prefix) != member) return false;
    AddressModel next = *this;
    next.registrations.erase(prefix);
    return !is_subset(prefix, merge_prefixes(member, prefix)) ||
           get_region(next.find_registrant(prefix)) == get_region(member);
  }

  /// An alliance passes on every right that it has in a prefix, so it must have no other there.
  [[nodiscard]] bool can_share(Member member, Mask prefix) const {
    return select_named(prefix) != 0 && find_registrant(prefix) != member &&
           find_region(prefix) == get_region(find_registrant(prefix)) &&
           is_subset(prefix & select_delegated_rights(), select_named(prefix));
  }

  [[nodiscard]] bool can_transfer(Member receiver, Mask prefix) const {
    return registrations.contains(prefix) && registrations.at(prefix) != receiver &&
           (merge_prefixes(registrations.at(prefix), prefix) & prefix) == 0 &&
           (select_named(prefix) & select_protected() &
            select_addresses([&](const Entry&, Mask address) {
              return is_subset(prefix, find_longest_match(blocks, address));
            })) != 0;
  }

  void set_stage(Mask mask, const char* stage) {
    update_entries(mask, [&](Entry& entry) { entry.stage = stage; });
  }

  void end_shares(Member sender, Mask mask) {
    update_entries(mask, [&](Entry& entry) { entry.senders.erase(sender); });
  }

  void replace_holder(Mask mask, Member member) {
    update_entries(mask, [&](Entry& entry) { entry = {member, entry.is_excluded, entry.stage}; });
  }

  void assign_prefix(Member member, Mask prefix) {
    registrations[prefix] = member;
    std::map<Mask, Member> local = registrations;
    std::erase_if(
        local, [&](const auto& entry) { return get_region(entry.second) != get_region(member); });
    const Mask gained =
        select_region(get_region(member)) & select_addresses([&](const Entry& entry, Mask address) {
          return entry.holder != member && find_longest_match(local, address) == prefix;
        });
    replace_holder(gained, member);
    set_stage(gained, "enforced");
  }

  void withdraw_prefix(Mask prefix) {
    registrations.erase(prefix);
    replace_holder(select_addresses([&](const Entry& entry, Mask address) {
                     return entry.holder != find_registrant(address);
                   }),
                   kNoMember);
    if (prepared && prepared->prefix == prefix) prepared.reset();
  }

  void release_prefix(Member member, Mask prefix) {
    if ((select_held(member) & select_protected() & select_enforced()) != 0)
      set_stage(prefix, "enforced");
    replace_holder(prefix, member);
  }

  void transfer_prefix(Member receiver, Mask prefix) {
    const Mask named = select_named(prefix);
    exclusions[receiver] = (exclusions[receiver] & ~named) | (named & ~select_protected());
    update_entries(named, [&](Entry& entry) {
      entry.holder = receiver;
      entry.senders.erase(receiver);
    });
    if (find_region(prefix) != get_region(receiver)) blocks[prefix] = get_region(receiver);
    registrations[prefix] = receiver;
    if (prepared && prepared->prefix == prefix) prepared.reset();
  }

  void remove_member(Member member) {
    for (const Mask prefix : kPrefixes) {
      if (registrations.contains(prefix) && registrations.at(prefix) == member)
        withdraw_prefix(prefix);
    }
    end_shares(member, kPrefixes[0]);
    if (prepared && prepared->member == member) prepared.reset();
  }
};

}  // namespace zanmere::model
