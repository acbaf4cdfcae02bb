#include "gateway/nat_conflict.h"

#include <fmt/core.h>
#include <linux/netfilter.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <functional>
#include <unordered_map>

#include "gateway/constants.h"
#include "gateway/route_lookup.h"

namespace zanmere::gateway {
namespace {

using Action = NatRule::Action;

struct LinkPair {
  std::string input;
  std::string output;
};

struct Translation {
  const NatRule* rule = nullptr;
  /// Both include the rules that lead to it.
  bool has_condition = false;
  bool has_opaque_condition = false;
};

/// Follows the chains of one hook for the packets between two links.
class ChainWalker {
 public:
  /// `can_match` excludes rules by their addresses.
  ChainWalker(const std::vector<NatTable>& tables, std::uint32_t hook,
              std::function<bool(const NatRule&)> can_match)
      : tables_(tables), hook_(hook), can_match_(std::move(can_match)) {}

  /// Returns the rules that can translate such a packet, in their order.
  std::vector<Translation> list_translations(const LinkPair& links) {
    links_ = links;
    for (const NatTable& table : tables_) {
      visited_chains_.clear();
      for (const auto& [hook, chain] : table.base_chains) {
        if (hook == hook_) visit_chain(table, chain, {});
      }
    }
    return std::exchange(translations_, {});
  }

 private:
  void visit_chain(const NatTable& table, const std::string& chain, Translation caller) {
    if (!table.rules_by_chain.contains(chain) || !visited_chains_.insert(chain).second) return;
    const auto matches_links = [&](const LinkMatch& match) {
      return match.matches_link(match.is_input ? links_.input : links_.output);
    };
    for (const NatRule& rule : table.rules_by_chain.at(chain)) {
      if (rule.action == Action::kNone || !std::ranges::all_of(rule.link_matches, matches_links) ||
          !can_match_(rule))
        continue;
      const Translation step{&rule, caller.has_condition || !rule.conditions.empty(),
                             caller.has_opaque_condition || rule.has_opaque_condition};
      if (rule.action == Action::kTranslate || rule.action == Action::kMasquerade)
        translations_.push_back(step);
      if (rule.action == Action::kJump || rule.action == Action::kGoto)
        visit_chain(table, rule.target_chain, step);
      if (rule.conditions.empty() && rule.action != Action::kJump) return;
      // The following rules have the inverse condition.
      if (rule.action == Action::kReturn || rule.action == Action::kEnd) caller = step;
    }
  }

  const std::vector<NatTable>& tables_;
  std::uint32_t hook_;
  std::function<bool(const NatRule&)> can_match_;
  LinkPair links_;
  std::set<std::string> visited_chains_;
  std::vector<Translation> translations_;
};

std::string join_conditions(const NatRule& rule) {
  std::string text;
  for (const NatCondition& condition : rule.conditions) text += condition.text;
  return text;
}

class CandidateIndex {
 public:
  /// `candidates` must outlive this object.
  explicit CandidateIndex(const std::vector<Translation>& candidates) : candidates_(candidates) {
    for (const Translation& candidate : candidates) {
      candidates_by_conditions_.emplace(join_conditions(*candidate.rule), &candidate);
      if (candidate.rule->conditions.empty()) break;
    }
  }

  /// Returns a candidate that takes all packets of `translation`, or null.
  [[nodiscard]] const Translation* find_counterpart(const Translation& translation) const {
    auto entry = candidates_by_conditions_.find(join_conditions(*translation.rule));
    if (entry == candidates_by_conditions_.end()) entry = candidates_by_conditions_.find("");
    if (entry != candidates_by_conditions_.end()) return entry->second;
    const auto broader = std::ranges::find_if(candidates_, [&](const Translation& candidate) {
      return implies_conditions(translation.rule->conditions, candidate.rule->conditions);
    });
    return broader == candidates_.end() ? nullptr : &*broader;
  }

 private:
  const std::vector<Translation>& candidates_;
  std::unordered_map<std::string, const Translation*> candidates_by_conditions_;
};

/// The addresses that are known to be behind some links. A default route is no evidence, because it
/// also covers the addresses of an unlisted link that is down.
struct LinkScope {
  std::set<int> link_indices;
  /// A prefix that contains one of these counts, wherever its first address is routed.
  std::set<Address> known_addresses;

  [[nodiscard]] bool can_match(NetlinkSocket& route_socket,
                               const std::optional<std::vector<Prefix>>& prefixes) const {
    const auto is_specific_route = [&](const NetlinkMessage& route) {
      const rtmsg header = route.parse_payload<rtmsg>().first;
      return header.rtm_type != RTN_LOCAL && header.rtm_dst_len > 0 &&
             uses_links(route, link_indices);
    };
    return !prefixes || std::ranges::any_of(*prefixes, [&](const Prefix& prefix) {
      const auto next_address = known_addresses.upper_bound(prefix.address);
      return (next_address != known_addresses.end() && prefix.contains(*next_address)) ||
             std::ranges::any_of(find_routes(route_socket, {prefix.address}), is_specific_route);
    });
  }
};

LinkScope make_inside_scope(NetlinkSocket& route_socket, const Settings& settings,
                            const Links& links) {
  const std::vector<Address>& samples = settings.router.sample_addresses;
  LinkScope scope{find_link_indices(links, settings.inside_links),
                  {samples.begin(), samples.end()}};
  for (const int index : scope.link_indices) {
    for (const NetlinkMessage& entry : list_link_addresses(route_socket, index)) {
      const auto [header, attributes] = entry.parse_payload<ifaddrmsg>();
      scope.known_addresses.insert(
          attributes.get_address(IFA_ADDRESS, from_socket_family(header.ifa_family)));
    }
  }
  return scope;
}

std::string find_destination_nat_conflict(const std::vector<NatTable>& tables,
                                          const Settings& settings,
                                          const HostAddresses& addresses) {
  // No tagged packet has a native address.
  ChainWalker walker(tables, NF_INET_PRE_ROUTING, [&](const NatRule& rule) {
    return !rule.destinations || std::ranges::any_of(*rule.destinations, [&](const Prefix& prefix) {
      return !addresses.native.contains(prefix.address) &&
             !addresses.native_routes.contains(prefix);
    });
  });
  const std::vector candidates = walker.list_translations({kInsideDevice});
  const CandidateIndex index(candidates);
  for (const std::string& link : settings.upstream_links) {
    for (const Translation& translation : walker.list_translations({link})) {
      if (index.find_counterpart(translation) != nullptr) continue;
      return fmt::format(
          "{} applies to packets from {}, but misses those of members; let it match iifname {} too",
          translation.rule->description, link, kInsideDevice);
    }
  }
  return {};
}

/// `walker` is for packets from the inside.
std::string find_outbound_conflict(ChainWalker& walker, const LinkPair& links) {
  const std::vector candidates = walker.list_translations({links.input, kInsideDevice});
  const CandidateIndex index(candidates);
  for (const Translation& translation : walker.list_translations(links)) {
    // Container and VPN software has such rules on every host, for the packets that it has marked.
    if (translation.has_opaque_condition) continue;
    const Translation* counterpart = index.find_counterpart(translation);
    if (counterpart == nullptr) {
      return fmt::format(
          "{} applies to packets for {}, but misses those that enter the router; let it match "
          "oifname {} too, and use snat instead of masquerade",
          translation.rule->description, links.output, kInsideDevice);
    }
    if (counterpart->rule->action == Action::kMasquerade && !counterpart->has_opaque_condition) {
      return fmt::format("{} masquerades packets for {}, which has no address; use snat",
                         counterpart->rule->description, kInsideDevice);
    }
  }
  return {};
}

/// `walker` is for packets from the upstream.
std::string find_inbound_conflict(ChainWalker& walker, const LinkPair& links) {
  const auto describe_rule = [&](const Translation& translation) {
    return fmt::format(
        "{} would change the source of packets from {}, which the router must validate; restrict "
        "it to inside sources",
        translation.rule->description, links.input);
  };
  std::vector candidates = walker.list_translations({links.input, kUpstreamDevice});
  for (const Translation& translation : candidates) {
    if (!translation.has_condition) return describe_rule(translation);
  }
  // Such a rule is meant for packets between inside hosts.
  std::ranges::copy_if(walker.list_translations({links.output, kInsideDevice}),
                       std::back_inserter(candidates),
                       [](const Translation& other) { return !other.rule->conditions.empty(); });
  const CandidateIndex index(candidates);
  for (const Translation& translation : walker.list_translations(links)) {
    if (!translation.has_opaque_condition && index.find_counterpart(translation) == nullptr)
      return describe_rule(translation);
  }
  return {};
}

}  // namespace

std::string find_nat_conflict(NetlinkSocket& route_socket, const std::vector<NatTable>& tables,
                              const Settings& settings, const Links& links,
                              const HostAddresses& addresses) {
  std::string conflict = find_destination_nat_conflict(tables, settings, addresses);
  const LinkScope inside_scope = make_inside_scope(route_socket, settings, links);
  const LinkScope upstream_scope{find_link_indices(links, settings.upstream_links)};
  const LinkScope transit_scope{find_link_indices(links, list_transit_links(settings)),
                                inside_scope.known_addresses};
  // A rule for the host's own packets, or for those of an unlisted link, meets no transit packet.
  const auto create_walker = [&](const LinkScope& source_scope) {
    return ChainWalker(tables, NF_INET_POST_ROUTING, [&](const NatRule& rule) {
      return source_scope.can_match(route_socket, rule.sources) &&
             transit_scope.can_match(route_socket, rule.destinations);
    });
  };
  ChainWalker outbound_walker = create_walker(inside_scope);
  ChainWalker inbound_walker = create_walker(upstream_scope);
  for (const std::string& inside : settings.inside_links) {
    for (const std::string& upstream : settings.upstream_links) {
      if (conflict.empty()) conflict = find_inbound_conflict(inbound_walker, {upstream, inside});
      if (conflict.empty()) conflict = find_outbound_conflict(outbound_walker, {inside, upstream});
    }
    if (conflict.empty()) conflict = find_outbound_conflict(outbound_walker, {inside, inside});
  }
  return conflict;
}

}  // namespace zanmere::gateway
