#include "alliance/state_limits.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>

namespace zanmere {
namespace {

/// A child's exclusion adds a range to `reported_exclusions`, `withheld`, `owned` and
/// `protected_ranges`.
constexpr std::size_t kCopiesPerExclusion = 4;
constexpr std::size_t kMaxBacklogSize = std::size_t{16} << 20;
/// A request with at most this many ranges is accepted with any backlog.
constexpr std::size_t kMaxSmallRequestRangeCount = 256;

/// Returns a quarter of the largest message that every node of `active_version` accepts. A removal
/// nearly doubles the size of a ledger until it is confirmed. Later grants, which a child cannot
/// refuse, add about as much as they take in the parent.
std::size_t get_max_address_size(ProtocolVersion active_version) {
  return std::size_t{active_version >= kLargeTableVersion ? 64U : 32U} << 20;
}

std::size_t count_prefixes(const AllianceState& state) {
  std::size_t count = 0;
  for (const Participant& participant : state.participants) {
    count += participant.prefixes.size() + participant.exclusions.size() +
             participant.native_prefixes.size();
  }
  return count;
}

std::size_t measure_addresses(const RangeSet& set) {
  return set.get_ipv4_ranges().size() * sizeof(Ipv4Range) +
         set.get_ipv6_ranges().size() * sizeof(Ipv6Range);
}

std::size_t measure_addresses(const PrefixList& prefixes) {
  if (prefixes.empty()) return 0;
  const Family family = prefixes.back().address.family;
  if (prefixes.get_height() == 0 || prefixes.front().address.family == family)
    return prefixes.size() * (1 + get_bit_count(family) / 8);
  std::size_t size = 0;
  for (const PrefixList& part : prefixes.get_parts()) size += measure_addresses(part);
  return size;
}

/// The names of the participants, routers and administrators. Each kind has its own name space.
std::array<std::vector<std::string_view>, 3> list_names(const AllianceState& state) {
  std::array<std::vector<std::string_view>, 3> names;
  auto& [participants, routers, administrators] = names;
  for (const Participant& participant : state.participants) {
    participants.emplace_back(participant.name);
    for (const Router& router : participant.routers) routers.emplace_back(router.descriptor.name);
  }
  for (const Administrator& entry : state.administrators) administrators.emplace_back(entry.name);
  return names;
}

void validate_name_case(const std::vector<std::string_view>& previous_names,
                        const std::vector<std::string_view>& names) {
  if (names == previous_names) return;
  const auto is_new = [&](auto name) { return std::ranges::count(previous_names, name) == 0; };
  std::map<std::string, std::string_view> spellings;
  for (const std::string_view name : names) {
    const auto other =
        spellings.emplace(boost::to_lower_copy(std::string(name)), name).first->second;
    if (other != name && (is_new(name) || is_new(other)))
      throw InputError("the names {} and {} differ only in letter case", other, name);
  }
}

}  // namespace

void validate_new_names(const AllianceState& previous, const AllianceState& next) {
  const auto previous_names = list_names(previous);
  const auto names = list_names(next);
  for (std::size_t kind = 0; kind < names.size(); ++kind)
    validate_name_case(previous_names[kind], names[kind]);
}

void check_limit(std::size_t count, std::size_t limit, std::string_view description) {
  if (count > limit) throw LimitError("{} {} exceed the limit of {}", count, description, limit);
}

void validate_state(const AllianceState& state) {
  std::map<PublicKey, std::string_view> keys;
  std::map<std::string_view, std::string_view> router_names;
  std::map<Endpoint, std::string_view> endpoints;
  const auto insert_key = [&](const PublicKey& key, std::string_view holder) {
    if (const auto [entry, is_new] = keys.emplace(key, holder); !is_new) {
      throw InputError("{} and {} cannot have the same signing key", entry->second, holder);
    }
  };
  if (const auto conflict = find_replica_conflict(state.replicas)) {
    throw InputError(
        "the replicas in slots {} and {} cannot have the same key or the same endpoint",
        conflict->earlier_slot, conflict->slot);
  }
  for (const ServerAddress& replica : state.replicas) insert_key(replica.key, "a replica");
  if (state.recovery_key) insert_key(*state.recovery_key, "the recovery identity");
  for (const auto& administrator : state.administrators)
    insert_key(administrator.key, administrator.name);
  for (const Participant& participant : state.participants) {
    const bool allows_many_routers =
        participant.kind != ParticipantKind::kMember && state.active_version >= kManyBordersVersion;
    check_limit(participant.routers.size(),
                allows_many_routers ? kMaxRoutersPerParticipant : kMaxRoutersPerMember,
                "routers of one participant");
    for (const PublicKey& key : participant.replica_keys) insert_key(key, participant.name);
    for (const Router& router : participant.routers) {
      const RouterDescriptor& descriptor = router.descriptor;
      insert_key(descriptor.signing_key, descriptor.name);
      if (descriptor.outside.port == 0) throw InputError("router {} has port 0", descriptor.name);
      if (const auto [entry, is_new] = router_names.emplace(descriptor.name, participant.name);
          !is_new) {
        throw InputError("router {} already exists", descriptor.name);
      }
      if (const auto [entry, is_new] = endpoints.emplace(descriptor.outside, descriptor.name);
          !is_new) {
        throw InputError("routers {} and {} cannot have the same endpoint {}", entry->second,
                         descriptor.name, to_string(descriptor.outside));
      }
      if ((participant.kind != ParticipantKind::kMember) != descriptor.control.has_value()) {
        throw InputError("router {} must have a control endpoint if and only if it is a border",
                         descriptor.name);
      }
    }
  }
  check_limit(count_prefixes(state), get_max_prefix_count(state.active_version), "prefixes");
  if (std::ranges::all_of(state.administrators,
                          [](const auto& entry) { return entry.participant.has_value(); })) {
    throw InputError("alliance {} must keep at least one administrator", state.name);
  }
}

void validate_growth(const AllianceState& previous, const AllianceState& next) {
  const auto has_new_prefix = [&](const Participant& participant) {
    const Participant* before = previous.find_participant(participant.id);
    if (before == nullptr) return true;
    const PrefixList added = participant.prefixes.subtract_elements(before->prefixes);
    if (next.active_version < kProtocolVersion4) return !added.empty();
    // A transfer counts when it is requested, because the revision that moves it must not fail.
    return !added.subtract_elements(before->incoming_prefixes).empty() ||
           !participant.incoming_prefixes.subtract_elements(before->incoming_prefixes).empty();
  };
  if (std::ranges::none_of(next.participants, has_new_prefix)) return;
  std::size_t size = 0;
  visit_address_lists(next, [&](const auto& list) { size += measure_addresses(list); });
  // The children's exclusions have a limit of their own, and can also arrive after the addition.
  std::size_t limit = get_max_address_size(next.active_version);
  if (next.active_version >= kProtocolVersion4) {
    for (const Participant& child : next.participants)
      limit += kCopiesPerExclusion * measure_addresses(child.reported_exclusions);
  }
  check_limit(size, limit, "bytes of prefixes and address ranges");
}

bool exceeds_report_backlog(const AllianceState& state, std::size_t range_count) {
  if (range_count <= kMaxSmallRequestRangeCount) return false;
  std::size_t size = 0;
  for (const Transition& transition : state.transitions) {
    if (is_unacknowledged(state, transition)) size += measure_addresses(transition.ranges);
  }
  return size > kMaxBacklogSize;
}

void validate_backlog(const AllianceState& state, std::size_t range_count) {
  if (state.active_version < kProtocolVersion4 || range_count <= kMaxSmallRequestRangeCount) return;
  std::size_t size = 0;
  for (const Transition& transition : state.transitions)
    size += measure_addresses(transition.ranges);
  for (const UnfinishedRequest& request : state.unfinished_requests) {
    size += measure_addresses(request.unsettled) + measure_addresses(request.unprotected) +
            measure_addresses(request.incoming);
  }
  check_limit(size, kMaxBacklogSize,
              "bytes of address ranges in changes that are not yet in force");
}

}  // namespace zanmere
