#include "registry/recovery/replica_backup.h"

#include "alliance/ancestry.h"
#include "ledger/core/ledger_encoder.h"
#include "ledger/core/proposal.h"
#include "registry/consensus/sqlite_log_store.h"

namespace zanmere {
namespace {

constexpr std::size_t kPageSize = std::size_t{8} << 20;

/// Applies `log` until the state has `last_version`. The proof of the result has the newest
/// certificates that were logged until then.
Ledger replay_log(const StoredLog& log, const AuditLookup& find_record,
                  std::optional<Version> last_version) {
  Ledger ledger = decode_ledger(log.snapshot);
  for (const LogEntry& stored_entry : log.entries) {
    if (ledger.state.version == last_version) break;
    if (!stored_entry.command) continue;
    try {
      auto entry = decode_log_entry(*stored_entry.command, ledger.state.active_version);
      const auto* proposal = std::get_if<Proposal>(&entry);
      if (proposal == nullptr) {
        apply_unsigned_command(ledger, std::get<Command>(std::move(entry)));
        continue;
      }
      apply_proposal(ledger, *proposal, find_record);
      const auto* certificates = std::get_if<CertificateProposal>(proposal);
      if (certificates != nullptr &&
          certificates->chain.newest.version > ledger.proof.chain.newest.version &&
          certificates->chain.newest.version <= ledger.state.version)
        ledger.proof.chain = certificates->chain;
    } catch (const InputError&) {
      // Replicas skip a forged or malformed entry too.
    }
  }
  return ledger;
}

}  // namespace

Backup open_replica_backup(const Path& data_directory) {
  const auto store = SqliteLogStore::has_database(data_directory)
                         ? std::make_shared<SqliteLogStore>(data_directory)
                         : nullptr;
  const StoredLog log = store ? store->load_log() : StoredLog{};
  if (log.snapshot.empty()) throw InputError("{} has no log of a replica", data_directory.string());
  const std::uint64_t record_count = log.snapshot_record_count;
  const auto find_record = [store, record_count](const Digest& key) {
    return store->find_record(key, record_count);
  };
  const CertificateChain chain = replay_log(log, find_record, std::nullopt).proof.chain;
  const bool has_certificate = !chain.newest.signatures.empty();
  Ledger ledger = replay_log(log, find_record,
                             has_certificate ? std::optional(chain.newest.version) : std::nullopt);
  if (has_certificate && ledger.state.version != chain.newest.version)
    throw InputError("{} has no state that two replicas have signed", data_directory.string());
  ledger.proof = {chain};
  AuditReader reader(ledger.audit_head, 0, [store, record_count](std::uint64_t first_index) {
    std::vector<Bytes> records;
    std::size_t size = 0;
    store->read_records(first_index, record_count, [&](ArchiveRecord record) {
      size += records.emplace_back(std::move(record.value)).size();
      return size < kPageSize;
    });
    return records;
  });
  const auto replay_until = std::bind_front(replay_log, log, find_record);
  const auto find_earlier_digest = [replay_until](Version version) {
    const Ledger earlier = replay_until(version);
    return earlier.state.version == version ? describe_first_ledger(earlier).state_digest
                                            : std::nullopt;
  };
  const LogPosition last_position{
      log.entries.empty() ? log.snapshot_position.term : log.entries.back().term,
      log.snapshot_position.index + log.entries.size()};
  return {std::move(ledger), std::move(reader), find_earlier_digest, replay_until, last_position};
}

Ledger replay_uncertified_entries(const Backup& backup, const AllianceState& certified) {
  if (!backup.replay_log) return backup.ledger;
  Ledger ledger = backup.replay_log(certified.version);
  if (ledger.state != certified) {
    // The log ends before `certified`, or has entries that were never committed.
    const HistoryPosition position = get_position(ledger.state);
    return position.branch != BranchId{} && descends_from(certified, position) ? ledger
                                                                               : backup.ledger;
  }
  Ledger last = backup.replay_log(std::nullopt);
  // Nodes follow a change of the signers only with its certificate.
  const bool has_same_signers = last.state.replicas == certified.replicas &&
                                last.state.recovery_key == certified.recovery_key;
  return has_same_signers ? last : ledger;
}

}  // namespace zanmere
