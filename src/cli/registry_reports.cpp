#include "cli/registry_reports.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/time_format.h"
#include "cli/output.h"
#include "lease/witnesses.h"
#include "ledger/audit/audit_verifier.h"

namespace zanmere {
namespace {

/// Returns the release in a replica's answer to a `LedgerRequest`.
std::optional<Release> find_release(const std::optional<Message>& answer) {
  if (!answer) return std::nullopt;
  if (const auto* reply = std::get_if<LedgerReply>(&*answer)) return reply->release;
  const auto* redirect = std::get_if<Redirect>(&*answer);
  return redirect != nullptr ? std::optional(redirect->release) : std::nullopt;
}

std::string_view get_replica_state(const std::optional<Message>& answer) {
  if (!answer) return "unreachable";
  if (std::holds_alternative<LedgerReply>(*answer)) return "leader";
  const auto* redirect = std::get_if<Redirect>(&*answer);
  if (!redirect) return "access-denied";
  return redirect->leader ? "follower" : "unavailable";
}

Json format_replicas(const ReplicaSet& replicas,
                     const std::vector<std::optional<Message>>& answers) {
  Json records = Json::array();
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const std::optional<Message>& answer = answers.at(slot);
    const auto* redirect = answer ? std::get_if<Redirect>(&*answer) : nullptr;
    const std::optional<Release> release = find_release(answer);
    records.push_back({{"slot", slot},
                       {"endpoint", to_string(replicas[slot].endpoint)},
                       {"state", get_replica_state(answer)},
                       {"release", release ? Json(to_string(*release)) : Json()},
                       {"detail", redirect ? Json(redirect->reason) : Json()}});
  }
  return records;
}

Json summarize_ledger(const Ledger& ledger) {
  const AllianceState& state = ledger.state;
  return {{"parent", state.parent ? Json(state.parent->name) : Json()},
          {"active_version", state.active_version},
          {"incarnation", state.version.incarnation},
          {"revision", state.version.revision},
          {"confirmed_revision", ledger.confirmed_revision},
          {"settled_revision", ledger.settled_revision},
          {"participant_count", state.participants.size() - 1},
          {"witness_count", list_witnesses(state).size()},
          {"protected_range_count", state.protected_ranges.get_range_count()}};
}

}  // namespace

void print_registry_status(const AllianceDescriptor& descriptor,
                           const std::vector<std::optional<Message>>& answers, const Ledger* ledger,
                           bool use_json) {
  Json summary{{"alliance", descriptor.name}, {"alliance_id", format_hex(descriptor.id)}};
  if (ledger) summary.update(summarize_ledger(*ledger));
  const Json replicas = format_replicas(descriptor.replicas, answers);
  if (use_json) {
    summary["replicas"] = replicas;
    return print_json(summary);
  }
  Table table;
  for (const auto& [key, value] : summary.items()) table.push_back({key, format_cell(value)});
  print_table(table);
  fmt::print("\n");
  print_table(tabulate_records(replicas));
}

void print_administrators(const AllianceState& state, bool use_json) {
  Json records = Json::array();
  for (const auto& [name, key, participant] : state.administrators) {
    records.push_back({{"name", name},
                       {"participant", participant ? Json(*participant) : Json()},
                       {"key", format_hex(key)}});
  }
  print_records("administrators", std::move(records), state.version.revision, use_json);
}

void print_audit_log(const Ledger& ledger, AuditReader audit_reader, const AuditOptions& options,
                     bool use_json) {
  AuditVerifier verifier(ledger.state.id);
  std::size_t invalid_count = 0;
  Json records = Json::array();
  const auto add_entry = [&](const AuditEntry& entry) {
    if (entry.revision < options.first_revision) return;
    Json record{{"revision", entry.revision},
                {"time", format_time(floor<std::chrono::seconds>(entry.time))},
                {"actor", entry.actor},
                {"change", describe_entry(entry)}};
    if (options.verifies_signatures) {
      const SignatureStatus status = verifier.verify_entry(entry);
      record["signature"] = to_string(status);
      if (status == SignatureStatus::kInvalid) ++invalid_count;
    }
    if (use_json || options.verifies_signatures) record["actor_key"] = format_hex(entry.actor_key);
    if (use_json) record["idempotency_key"] = entry.idempotency_key;
    records.push_back(std::move(record));
  };
  audit_reader.visit_records([&](const auto& record) { add_entry(record.entry); });
  std::ranges::for_each(ledger.audit_log, add_entry);
  print_records("entries", std::move(records), ledger.state.version.revision, use_json);
  if (invalid_count > 0)
    throw InputError("{} entries do not match their requester's signature", invalid_count);
}

void print_written_file(const Path& path, const AllianceState& state, bool use_json) {
  const auto [incarnation, revision] = state.version;
  if (use_json) {
    return print_json(
        {{"file", path.string()}, {"incarnation", incarnation}, {"revision", revision}});
  }
  fmt::print("wrote {}: alliance {}, incarnation {}, revision {}\n", path.string(), state.name,
             incarnation, revision);
}

}  // namespace zanmere
