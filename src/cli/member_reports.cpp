#include "cli/member_reports.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "alliance/stage_lookup.h"
#include "base/error.h"
#include "base/search.h"
#include "cli/output.h"
#include "lease/witnesses.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

struct ListedMember {
  Participant participant;
  std::string_view state;
};

/// Returns the participants without the edge, followed by those whose removal is unconfirmed.
std::vector<ListedMember> list_members(const Ledger& ledger) {
  std::vector<ListedMember> members;
  for (const Participant& participant : ledger.state.participants) {
    if (participant.kind == ParticipantKind::kEdge) continue;
    const bool is_joining = participant.admission_revision != 0 &&
                            has_removed_child_key(ledger.state, participant.replica_keys);
    members.push_back({participant, is_joining ? "joining" : "active"});
  }
  for (const Removal& removal : ledger.removals) {
    members.push_back({removal.participant, "removing"});
    for (const Quarantine& quarantine : ledger.state.quarantines) {
      if (quarantine.revision == removal.revision &&
          quarantine.previous_owner == removal.participant.id)
        members.back().participant.owned = quarantine.ranges;
    }
  }
  return members;
}

const char* get_kind_name(ParticipantKind kind) {
  constexpr std::array kNames{"member", "alliance", "edge"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string format_stage(std::optional<Stage> stage) {
  return stage ? std::string(to_string(*stage)) : "-";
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
          {"pass_until_enrolled", router.passes_until_enrolled},
          {"seeds", std::move(seeds)}};
}

Json format_member(const AllianceState& state, const ListedMember& member, bool is_verbose) {
  const Participant& participant = member.participant;
  Json result{{"name", participant.name},
              {"state", member.state},
              {"prefixes", format_prefixes(participant.prefixes.to_vector())},
              {"seed_generation", participant.seed_generation}};
  const std::optional<Stage> stage = find_lowest_stage(state, participant);
  if (stage && (is_verbose || stage != Stage::kEnforced)) result["stage"] = to_string(*stage);
  if (!is_verbose) return result;
  result["id"] = participant.id;
  result["kind"] = get_kind_name(participant.kind);
  result["exclusions"] = format_prefixes(participant.exclusions.to_vector());
  result["imported_exclusions"] = format_prefixes(participant.imported_exclusions.to_prefixes());
  result["native"] = format_prefixes(participant.native_prefixes.to_vector());
  result["owned"] = format_prefixes(participant.owned.to_prefixes());
  result["pending"] = format_prefixes(participant.pending.to_prefixes());
  result["shared"] = format_prefixes(participant.shared.to_prefixes());
  result["incoming"] = format_prefixes(participant.incoming_prefixes.to_vector());
  result["routers"] = transform_elements(participant.routers, format_router);
  for (const PassingRouter& router : state.passing_routers) {
    if (router.participant == participant.name || router.ranges.overlaps(participant.owned))
      result["passing_routers"].push_back(router.name);
  }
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

class PrefixTable {
 public:
  explicit PrefixTable(const AllianceState& state)
      : state_(state), unsettled_(collect_unsettled_ranges(state)) {}

  [[nodiscard]] const Table& get_table() const { return table_; }

  void append_participant(const Participant& participant) {
    const RangeSet unowned = compute_unowned_ranges(participant);
    for (const Prefix& prefix : participant.prefixes) {
      if (participant.owned.contains(prefix)) {
        append_row(prefix, participant.name, "owned");
      } else if (participant.pending.contains(prefix)) {
        append_row(prefix, participant.name, "pending");
      } else {
        append_row(prefix, participant.name, unowned.contains(prefix) ? "not-owned" : "partial",
                   unowned);
      }
    }
    append_rows(participant.exclusions, participant.name, "excluded");
    append_rows(participant.native_prefixes, participant.name, "native");
    append_rows(participant.incoming_prefixes, participant.name, "incoming");
    append_rows(participant.outgoing.to_prefixes(), participant.name, "outgoing");
    const RangeSet shared = participant.shared | (participant.sendable - participant.receivable);
    append_rows(shared.to_prefixes(), participant.name, "shared");
  }

  void append_rows(const auto& prefixes, const std::string& name, const char* relation) {
    for (const Prefix& prefix : prefixes) append_row(prefix, name, relation);
  }

 private:
  /// The stage and the settlement are those of the addresses outside `ignored`.
  void append_row(const Prefix& prefix, const std::string& name, const char* relation,
                  const RangeSet& ignored = {}) {
    const RangeSet ranges = RangeSet(prefix) - ignored;
    table_.push_back({to_string(prefix), name, relation,
                      format_stage(find_lowest_stage(state_, ranges)),
                      unsettled_.overlaps(ranges) ? "no" : "yes"});
  }

  const AllianceState& state_;
  RangeSet unsettled_;
  Table table_{{"PREFIX", "PARTICIPANT", "STATE", "STAGE", "SETTLED"}};
};

/// A `Json` tree of 420,000 rows takes a second to build. Prefixes and names need no escaping.
void print_prefix_rows_as_json(std::span<const Table::value_type> rows, Revision revision) {
  fmt::print("{{\n  \"revision\": {},\n  \"prefixes\": [", revision);
  const auto quote_cell = [](const std::string& cell) {
    return cell == "-" ? "null" : '"' + cell + '"';
  };
  std::string_view separator = "\n";
  for (const auto& row : rows) {
    fmt::print(
        R"({}    {{"prefix": "{}", "participant": {}, "state": "{}", "stage": {}, "settled": {}}})",
        std::exchange(separator, ",\n"), row[0], quote_cell(row[1]), row[2], quote_cell(row[3]),
        row[4] == "yes");
  }
  fmt::print("\n  ]\n}}\n");
}

std::string_view get_router_state(const Router& router) {
  if (router.is_switched_off) return "switched-off";
  return router.is_drained ? "drained" : "active";
}

}  // namespace

void print_members_table(const Ledger& ledger, bool is_verbose) {
  Table table{
      {"NAME", "KIND", "STATE", "STAGE", "SEED", "ROUTERS", "PREFIXES", "PENDING", "NOT_OWNED"}};
  for (const auto& [participant, state] : list_members(ledger)) {
    table.push_back({participant.name, get_kind_name(participant.kind), std::string(state),
                     format_stage(find_lowest_stage(ledger.state, participant)),
                     std::to_string(participant.seed_generation),
                     std::to_string(participant.routers.size()),
                     join_prefixes(participant.prefixes.to_vector(), is_verbose),
                     join_prefixes(participant.pending.to_prefixes(), is_verbose),
                     join_prefixes(compute_unowned_ranges(participant).to_prefixes(), is_verbose)});
  }
  print_table(table);
}

void print_members_json(const Ledger& ledger, bool is_verbose) {
  const AllianceState& state = ledger.state;
  Json document{{"revision", state.version.revision}};
  if (is_verbose) {
    document["alliance_id"] = format_hex(state.id);
    document["incarnation"] = state.version.incarnation;
    document["active_version"] = state.active_version;
    document["edge"] = format_member(state, {state.participants.front(), "active"}, is_verbose);
    document["protected"] = format_prefixes(state.protected_ranges.to_prefixes());
  }
  Json& members = document["members"] = Json::array();
  for (const ListedMember& member : list_members(ledger)) {
    members.push_back(format_member(state, member, is_verbose));
  }
  print_json(document);
}

void print_prefixes(const AllianceState& state, const Participant* participant, bool use_json) {
  PrefixTable table(state);
  if (participant) {
    table.append_participant(*participant);
  } else {
    for (const Participant& owner : state.participants) table.append_participant(owner);
    table.append_rows(state.orphaned.to_prefixes(), "-", "withdrawn");
  }
  if (!use_json) return print_table(table.get_table());
  print_prefix_rows_as_json(std::span(table.get_table()).subspan(1), state.version.revision);
}

const Participant& get_participant(const AllianceState& state, const std::string& name) {
  if (const Participant* participant = state.find_participant(name)) return *participant;
  throw InputError("alliance {} has no participant {}", state.name, quote_text(name));
}

void print_routers(const LedgerReply& reply, bool use_json) {
  const AllianceState& state = reply.ledger.state;
  const std::vector<Witness> witnesses = list_witnesses(state);
  Json records = Json::array();
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const auto* progress = find_by(reply.routers, &RouterProgress::name, router.descriptor.name);
      const auto release = reply.node_releases.find(router.descriptor.signing_key);
      records.push_back(
          {{"name", router.descriptor.name},
           {"participant", participant.name},
           {"state", get_router_state(router)},
           {"witness", std::ranges::count(witnesses, router.descriptor.name, &Witness::name) > 0},
           {"outside", to_string(router.descriptor.outside)},
           {"control", format_endpoint(router.descriptor.control)},
           {"enforced_revision", progress ? Json(progress->version.revision) : Json()},
           {"online", progress != nullptr && !progress->is_silent},
           {"release",
            release != reply.node_releases.end() ? Json(to_string(release->second)) : Json()}});
    }
  }
  // The edge is the first participant. Its borders are the witnesses, which restart last.
  auto& list = records.get_ref<Json::array_t&>();
  std::ranges::rotate(list, list.begin() + state.participants.front().routers.size());
  print_records("routers", std::move(records), state.version.revision, use_json);
}

}  // namespace zanmere
