#include "gateway/nat_conflict.h"

#include <fmt/core.h>
#include <linux/netfilter.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <functional>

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
  bool has_stateful_condition = false;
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
                             caller.has_stateful_condition || rule.has_stateful_condition};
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

/// Returns the first of `candidates` that takes all packets of `translation`, or null.
const Translation* find_counterpart(const Translation& translation,
                                    const std::vector<Translation>& candidates) {
  const auto counterpart = std::ranges::find_if(candidates, [&](const Translation& candidate) {
    const std::string& conditions = candidate.rule->conditions;
    return conditions.empty() || conditions == translation.rule->conditions;
  });
  return counterpart == candidates.end() ? nullptr : &*counterpart;
}

std::string find_destination_nat_conflict(const std::vector<NatTable>& tables,
                                          const Settings& settings,
                                          const HostAddresses& addresses) {
  // No tagged packet has a native address.
  ChainWalker walker(tables, NF_INET_PRE_ROUTING, [&](const NatRule& rule) {
    return !rule.destination || !addresses.native.contains(*rule.destination);
  });
  const std::vector candidates = walker.list_translations({kInsideDevice});
  for (const std::string& link : settings.upstream_links) {
    for (const Translation& translation : walker.list_translations({link})) {
      if (find_counterpart(translation, candidates) != nullptr) continue;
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
  for (const Translation& translation : walker.list_translations(links)) {
    const Translation* counterpart = find_counterpart(translation, candidates);
    if (counterpart == nullptr) {
      return fmt::format(
          "{} applies to packets for {}, but misses those that enter the router; let it match "
          "oifname {} too, and use snat instead of masquerade",
          translation.rule->description, links.output, kInsideDevice);
    }
    // Container and VPN software has such rules on every host, for the packets that it has marked.
    if (counterpart->rule->action == Action::kMasquerade && !counterpart->has_stateful_condition) {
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
  for (const Translation& translation : walker.list_translations(links)) {
    if (find_counterpart(translation, candidates) == nullptr) return describe_rule(translation);
  }
  return {};
}

}  // namespace

std::string find_nat_conflict(NetlinkSocket& route_socket, const std::vector<NatTable>& tables,
                              const Settings& settings, const Links& links,
                              const HostAddresses& addresses) {
  std::string conflict = find_destination_nat_conflict(tables, settings, addresses);
  // A rule for the host's own packets, or for those of an unlisted link, meets no transit packet.
  const auto create_walker = [&](const std::set<std::string>& source_links) {
    const auto can_match = [&route_socket,
                            indices = find_link_indices(links, source_links)](const NatRule& rule) {
      if (!rule.source) return true;
      return std::ranges::all_of(
          find_routes(route_socket, {*rule.source}), [&](const NetlinkMessage& route) {
            return route.parse_payload<rtmsg>().first.rtm_type != RTN_LOCAL &&
                   uses_links(route, indices);
          });
    };
    return ChainWalker(tables, NF_INET_POST_ROUTING, can_match);
  };
  // A prefix whose first address is routed upstream can still contain inside ones.
  ChainWalker outbound_walker = create_walker(list_transit_links(settings));
  ChainWalker inbound_walker = create_walker(settings.upstream_links);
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
