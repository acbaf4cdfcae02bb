#include "cli/member_reports.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/search.h"
#include "cli/output.h"

namespace zanmere {
namespace {

struct ListedMember {
  const Participant* participant;
  std::string_view state;
};

/// Returns the participants without the edge, followed by those whose removal is unconfirmed.
std::vector<ListedMember> list_members(const Ledger& ledger) {
  std::vector<ListedMember> members;
  for (const Participant& participant : ledger.state.participants) {
    if (participant.kind != ParticipantKind::kEdge) members.push_back({&participant, "active"});
  }
  for (const Removal& removal : ledger.removals) {
    members.push_back({&removal.participant, "removing"});
  }
  return members;
}

const char* get_kind_name(ParticipantKind kind) {
  constexpr std::array kNames{"member", "alliance", "edge"};
  return kNames.at(static_cast<std::size_t>(kind));
}

Json format_endpoint(const std::optional<Endpoint>& endpoint) {
  return endpoint ? Json(to_string(*endpoint)) : Json();
}

Json format_router(const Router& router) {
  constexpr std::array kPhaseNames{"pending", "active", "retiring"};
  Json seeds = Json::array();
  for (const Seed& seed : router.seeds) {
    seeds.push_back({{"selector", seed.selector},
                     {"exchange_key", format_hex(seed.exchange_key)},
                     {"salt", format_hex(seed.salt)},
                     {"phase", kPhaseNames.at(static_cast<std::size_t>(seed.phase))}});
  }
  return {{"id", router.id},
          {"name", router.descriptor.name},
          {"signing_key", format_hex(router.descriptor.signing_key)},
          {"exchange_key", format_hex(router.descriptor.exchange_key)},
          {"outside", to_string(router.descriptor.outside)},
          {"control", format_endpoint(router.descriptor.control)},
          {"drained", router.is_drained},
          {"switched_off", router.is_switched_off},
          {"seeds", std::move(seeds)}};
}

Json format_member(const ListedMember& member, bool is_verbose) {
  const Participant& participant = *member.participant;
  Json result{{"name", participant.name},
              {"state", member.state},
              {"prefixes", format_prefixes(participant.prefixes.to_vector())},
              {"seed_generation", participant.seed_generation}};
  if (!is_verbose) return result;
  result["id"] = participant.id;
  result["kind"] = get_kind_name(participant.kind);
  result["exclusions"] = format_prefixes(participant.exclusions.to_vector());
  result["owned"] = format_prefixes(participant.owned.to_prefixes());
  result["pending"] = format_prefixes(participant.pending.to_prefixes());
  Json& routers = result["routers"] = Json::array();
  for (const Router& router : participant.routers) routers.push_back(format_router(router));
  return result;
}

std::string join_prefixes(std::span<const Prefix> prefixes, bool is_verbose) {
  constexpr std::size_t kAbbreviatedCount = 2;
  if (prefixes.empty()) return "-";
  if (is_verbose || prefixes.size() <= kAbbreviatedCount) {
    return fmt::to_string(fmt::join(format_prefixes(prefixes), ","));
  }
  return fmt::format("{} (+{})", to_string(prefixes.front()), prefixes.size() - 1);
}

/// Returns the registered addresses that are excluded, belong to a nested prefix of another
/// participant, or lie outside the alliance's delegation.
RangeSet compute_unowned_ranges(const Participant& participant) {
  return RangeSet(participant.prefixes) - participant.owned - participant.pending;
}

void append_prefix_rows(const Participant& participant, Table& table) {
  const RangeSet unowned = compute_unowned_ranges(participant);
  const auto get_state = [&](const Prefix& prefix) {
    if (participant.owned.contains(prefix)) return "owned";
    if (participant.pending.contains(prefix)) return "pending";
    return unowned.contains(prefix) ? "not-owned" : "partial";
  };
  for (const Prefix& prefix : participant.prefixes) {
    table.push_back({to_string(prefix), participant.name, get_state(prefix)});
  }
  for (const Prefix& prefix : participant.exclusions) {
    table.push_back({to_string(prefix), participant.name, "excluded"});
  }
}

/// A `Json` tree of 420,000 rows takes a second to build. Prefixes and names need no escaping.
void print_prefix_rows_as_json(std::span<const Table::value_type> rows, Revision revision) {
  fmt::print("{{\n  \"revision\": {},\n  \"prefixes\": [", revision);
  std::string_view separator = "\n";
  for (const auto& row : rows) {
    fmt::print(R"({}    {{"prefix": "{}", "participant": {}, "state": "{}"}})",
               std::exchange(separator, ",\n"), row[0], row[1] == "-" ? "null" : '"' + row[1] + '"',
               row[2]);
  }
  fmt::print("\n  ]\n}}\n");
}

std::string_view get_router_state(const Router& router) {
  if (router.is_switched_off) return "switched-off";
  return router.is_drained ? "drained" : "active";
}

}  // namespace

void print_members_table(const Ledger& ledger, bool is_verbose) {
  Table table{{"NAME", "KIND", "STATE", "SEED", "ROUTERS", "PREFIXES", "PENDING", "NOT_OWNED"}};
  for (const auto& [participant, state] : list_members(ledger)) {
    table.push_back(
        {participant->name, get_kind_name(participant->kind), std::string(state),
         std::to_string(participant->seed_generation), std::to_string(participant->routers.size()),
         join_prefixes(participant->prefixes.to_vector(), is_verbose),
         join_prefixes(participant->pending.to_prefixes(), is_verbose),
         join_prefixes(compute_unowned_ranges(*participant).to_prefixes(), is_verbose)});
  }
  print_table(table);
}

void print_members_json(const Ledger& ledger, bool is_verbose) {
  const AllianceState& state = ledger.state;
  Json document{{"revision", state.version.revision}};
  if (is_verbose) {
    document["alliance_id"] = format_hex(state.id);
    document["incarnation"] = state.version.incarnation;
    document["edge"] = format_member({&state.participants.front(), "active"}, is_verbose);
    document["protected"] = format_prefixes(state.protected_ranges.to_prefixes());
  }
  Json& members = document["members"] = Json::array();
  for (const ListedMember& member : list_members(ledger)) {
    members.push_back(format_member(member, is_verbose));
  }
  print_json(document);
}

void print_prefixes(const AllianceState& state, const Participant* participant, bool use_json) {
  Table table{{"PREFIX", "PARTICIPANT", "STATE"}};
  if (participant) {
    append_prefix_rows(*participant, table);
  } else {
    for (const Participant& owner : state.participants) append_prefix_rows(owner, table);
    for (const Prefix& prefix : state.orphaned.to_prefixes()) {
      table.push_back({to_string(prefix), "-", "withdrawn"});
    }
  }
  if (!use_json) return print_table(table);
  print_prefix_rows_as_json(std::span(table).subspan(1), state.version.revision);
}

const Participant& get_participant(const AllianceState& state, const std::string& name) {
  if (const Participant* participant = state.find_participant(name)) return *participant;
  throw InputError("alliance {} has no participant {}", state.name, quote_text(name));
}

void print_routers(const LedgerReply& reply, bool use_json) {
  const AllianceState& state = reply.ledger.state;
  const std::vector<const Router*> witnesses = state.list_witnesses();
  Json records = Json::array();
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const auto* progress = find_by(reply.routers, &RouterProgress::name, router.descriptor.name);
      records.push_back(
          {{"name", router.descriptor.name},
           {"participant", participant.name},
           {"state", get_router_state(router)},
           {"witness", std::ranges::count(witnesses, &router) > 0},
           {"outside", to_string(router.descriptor.outside)},
           {"control", format_endpoint(router.descriptor.control)},
           {"enforced_revision", progress ? Json(progress->version.revision) : Json()}});
    }
  }
  print_records("routers", std::move(records), state.version.revision, use_json);
}

}  // namespace zanmere
