#pragma once

#include <functional>

#include "ledger/core/ledger.h"

// The audit log is a hash chain of records on each replica's disk, followed by `Ledger::audit_log`.
// The ledger has only the chain's head, so neither it nor a snapshot grows with the log.

namespace zanmere {

/// Append new fields only (see codec.h).
struct AuditRecord {
  /// Of the previous record's encoding; zero in the first record.
  Digest previous_digest{};
  AuditEntry entry;
};

/// Returns the entry of an encoded record. Throws `InputError`.
[[nodiscard]] AuditEntry decode_audit_entry(ByteView record);

/// Returns the entry's change as one line of English.
[[nodiscard]] std::string describe_entry(const AuditEntry& entry);

/// Returns the refusal of a request whose `idempotency_key` belongs to `saved_description`.
[[nodiscard]] std::string describe_key_conflict(std::string_view idempotency_key,
                                                std::string_view saved_description);

/// Returns the key under which the record of a request is found when the request is repeated.
[[nodiscard]] Digest compute_audit_key(const PublicKey& actor_key,
                                       const std::string& idempotency_key);

/// Returns the encoded record that has this key.
using AuditLookup = std::function<std::optional<Bytes>(const Digest& audit_key)>;

/// Searches `ledger.audit_log` and, unless `find_record` is empty, the chain.
[[nodiscard]] std::optional<AuditEntry> find_audit_entry(const Ledger& ledger,
                                                         const AuditLookup& find_record,
                                                         const PublicKey& actor_key,
                                                         const std::string& idempotency_key);

/// Returns the encoded record that follows `head`, and advances `head` to it.
[[nodiscard]] Bytes extend_audit_chain(AuditHead& head, AuditEntry entry);

/// Throws `InputError` unless the encoded `record` has `audit_key` and follows `previous_digest`.
void verify_audit_record(ByteView record, const Digest& audit_key, const Digest& previous_digest);

/// Returns an index in the chain before which every entry has a revision below `revision`.
[[nodiscard]] std::uint64_t find_audit_start(const Ledger& ledger, Revision revision);

/// Reads the end of a chain in pages, and verifies that it leads to the head.
class AuditReader {
 public:
  /// Returns encoded records from `first_index` on.
  using PageSource = std::function<std::vector<Bytes>(std::uint64_t first_index)>;

  struct Record {
    Bytes encoding;
    AuditEntry entry;
  };

  /// Reads an empty chain.
  AuditReader() = default;
  AuditReader(const AuditHead& head, std::uint64_t first_index, PageSource source)
      : head_(head), index_(first_index), source_(std::move(source)) {}

  /// Returns the next records, or none at the end. Throws `InputError` if the chain is broken, so a
  /// record is verified only once the last page has been returned.
  [[nodiscard]] std::vector<Record> read_page();
  /// Calls `visit` for each remaining record.
  void visit_records(const std::function<void(const Record&)>& visit);

 private:
  AuditHead head_;
  std::uint64_t index_ = 0;
  PageSource source_;
  std::optional<Digest> previous_digest_;
};

}  // namespace zanmere
