#include "filter/member_filters.h"

#include "base/error.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A restarted router accepts no packet for 1.5 s, so it has the list before its first one.
constexpr Duration kSendInterval = 1s;
/// Leaves space for removed filters, and for concurrent additions at several routers.
constexpr std::size_t kMaxEntryCount = 4 * kMaxFiltersPerMember;

const Participant* find_own_member(const SignalContext& context) {
  const ForwardingTable& table = *context.snapshot.table;
  if (table.is_border() || !table.has_states()) return nullptr;
  const auto own =
      table.get_states().at(Side::kUpper)->state.find_router(context.router.get_signing_key());
  return own ? own->participant : nullptr;
}

RangeSet select_owned_addresses(const Participant& member, const Prefix& destination) {
  return (RangeSet(destination) & member.owned) - member.receivable;
}

void check_ownership(const SignalContext& context, const Prefix& destination) {
  if (context.snapshot.table->is_border()) throw InputError("a border has no filters of its own");
  const Participant* member = find_own_member(context);
  if (member == nullptr || context.snapshot.authorization.is_removed)
    throw InputError("the router is not registered");
  const ProtocolVersion version =
      context.snapshot.table->get_states().at(Side::kUpper)->state.active_version;
  if (version < kFilterVersion)
    throw InputError("filters need active version {}, and not {}", kFilterVersion, version);
  if (!RangeSet(member->prefixes).contains(destination) ||
      !member->owned.overlaps(RangeSet(destination)))
    throw InputError("{} does not own destination {}", member->name, to_string(destination));
  if (select_owned_addresses(*member, destination).empty())
    throw InputError("destination {} is in a transfer", to_string(destination));
}

bool has_conditions(const FilterConditions& conditions, const FilterConditions& selection) {
  const auto has_condition = [&](auto field) {
    return !(selection.*field) || selection.*field == conditions.*field;
  };
  return has_condition(&FilterConditions::source) && has_condition(&FilterConditions::protocol) &&
         has_condition(&FilterConditions::source_port) &&
         has_condition(&FilterConditions::destination_port);
}

auto get_version(const MemberFilter& filter) {
  return std::pair(filter.change_time, filter.end_time);
}

}  // namespace

void MemberFilters::add_filter(const SignalContext& context, const Prefix& destination,
                               const FilterConditions& conditions, Duration duration) {
  validate_conditions(conditions, destination.address.family);
  if (duration <= Duration() || duration > kMaxFilterDuration) {
    throw InputError("a filter lasts from 1 to {} seconds, and not {}", kMaxFilterDuration / 1s,
                     duration / 1s);
  }
  check_ownership(context, destination);
  const std::size_t other_count =
      std::ranges::count_if(list_filters(context), [&](const MemberFilter& filter) {
        return filter.destination != destination || filter.conditions != conditions;
      });
  if (other_count >= kMaxFiltersPerMember)
    throw InputError("the member has reached the limit of {} filters", kMaxFiltersPerMember);
  const WallTime end_time = get_alliance_time(context) + duration;
  change_filter(context, {destination, conditions, {}, end_time, end_time});
}

std::size_t MemberFilters::remove_filters(const SignalContext& context, const Prefix& destination,
                                          const FilterConditions& selection) {
  std::size_t count = 0;
  for (MemberFilter& filter : list_filters(context)) {
    if (filter.destination != destination || !has_conditions(filter.conditions, selection))
      continue;
    filter.end_time = {};
    change_filter(context, filter);
    ++count;
  }
  return count;
}

void MemberFilters::change_filter(const SignalContext& context, MemberFilter filter) {
  filter.change_time = get_alliance_time(context);
  // The previous change may have come from a sibling whose clock is ahead.
  if (const auto entry = entries_.find({filter.destination, filter.conditions});
      entry != entries_.end())
    filter.change_time = std::max(filter.change_time, entry->second.filter.change_time + 1ns);
  merge_filter(filter);
}

MemberFilters::Entry& MemberFilters::merge_filter(const MemberFilter& filter) {
  const auto [position, is_new] = entries_.try_emplace({filter.destination, filter.conditions});
  Entry& entry = position->second;
  const WallTime retention_end_time =
      std::max({entry.filter.retention_end_time, filter.retention_end_time, filter.end_time});
  if (is_new || get_version(filter) > get_version(entry.filter)) {
    entry = {filter};
    ++change_count_;
    next_send_time_ = {};
  }
  entry.filter.retention_end_time = retention_end_time;
  return entry;
}

std::vector<MemberFilter> MemberFilters::list_all_versions() const {
  std::vector<MemberFilter> filters;
  filters.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) filters.push_back(entry.filter);
  return filters;
}

std::vector<MemberFilter> MemberFilters::list_filters(const SignalContext& context) const {
  std::vector filters = list_all_versions();
  const WallTime now = get_alliance_time(context);
  std::erase_if(filters, [&](const MemberFilter& filter) { return filter.end_time <= now; });
  return filters;
}

std::vector<FilterRule> MemberFilters::list_rules(const SignalContext& context,
                                                  const MemberFilter& filter) {
  const Participant* member = find_own_member(context);
  if (member == nullptr) return {};
  return make_rules(select_owned_addresses(*member, filter.destination), filter.conditions);
}

std::vector<std::string> MemberFilters::list_unconfirmed_siblings(
    const SignalContext& context) const {
  std::vector<std::string> names;
  for (const Peer& peer : context.snapshot.table->get_peers()) {
    const auto is_unconfirmed = [&](const auto& element) {
      return !element.second.confirming_siblings.contains(peer.link.peer_id);
    };
    // A sibling that does not answer may be cut off from this router only, and have any filters.
    if (peer.is_sibling() && peer.may_be_running &&
        (peer.state->reachability == Reachability::kUnreachable ||
         std::ranges::any_of(entries_, is_unconfirmed)))
      names.push_back(peer.location.router->descriptor.name);
  }
  return names;
}

Bytes MemberFilters::encode_file() const {
  return entries_.empty() ? Bytes() : encode_member_filters(list_all_versions());
}

void MemberFilters::decode_file(ByteView bytes) {
  if (bytes.empty()) return;
  for (const MemberFilter& filter : decode_member_filters(bytes)) merge_filter(filter);
}

void MemberFilters::handle_signal(const SignalContext& context, const Peer& sender,
                                  const Signal& signal) {
  if (!sender.is_sibling() || context.snapshot.table->is_border())
    throw InputError("only the routers of one member share their filters");
  const WallTime now = get_alliance_time(context);
  for (const MemberFilter& filter : decode_member_filters(signal.body)) {
    if (filter.retention_end_time <= now) continue;
    Entry& entry = merge_filter(filter);
    if (get_version(entry.filter) == get_version(filter)) {
      entry.confirming_siblings.insert(sender.link.peer_id);
    } else {
      entry.confirming_siblings.erase(sender.link.peer_id);
    }
  }
  remove_old_entries(now);
}

void MemberFilters::remove_old_entries(WallTime now) {
  change_count_ += std::erase_if(entries_, [&](const auto& element) {
    return element.second.filter.retention_end_time <= now;
  });
  // All routers evict in the same order, so that their lists converge.
  while (entries_.size() > kMaxEntryCount) {
    entries_.erase(std::ranges::min_element(entries_, {}, [&](const auto& element) {
      const MemberFilter& filter = element.second.filter;
      return std::pair(filter.end_time > now, filter.change_time);
    }));
    ++change_count_;
  }
}

BootTime MemberFilters::poll(const SignalContext& context) {
  if (entries_.empty()) return BootTime::max();
  if (context.now.boot < next_send_time_) return next_send_time_;
  next_send_time_ = context.now.boot + kSendInterval;
  remove_old_entries(get_alliance_time(context));
  visit_signal_parts(list_all_versions(), [&](std::span<const MemberFilter> filters) {
    const Signal signal{SignalKind::kMemberFilters, encode_member_filters(filters)};
    for (const Peer& peer : context.snapshot.table->get_peers()) {
      if (peer.is_sibling()) context.router.send_to_peer(context, peer, signal);
    }
  });
  return next_send_time_;
}

}  // namespace zanmere
