#include "ledger/audit/audit_log.h"

#include "alliance/codec.h"

namespace zanmere {

constexpr std::uint8_t kAuditFormatVersion = 1;

AuditEntry decode_audit_entry(ByteView record) {
  return decode_value<AuditRecord>(kAuditFormatVersion, record).entry;
}

std::string describe_entry(const AuditEntry& entry) {
  return entry.request && entry.description.empty() ? describe_request(*entry.request)
                                                    : entry.description;
}

std::string describe_key_conflict(std::string_view idempotency_key,
                                  std::string_view saved_description) {
  return fmt::format("idempotency key {} was used for another request: {}", idempotency_key,
                     saved_description);
}

Digest compute_audit_key(const PublicKey& actor_key, const std::string& idempotency_key) {
  return compute_digest(as_bytes(std::string(as_text(actor_key)) + idempotency_key));
}

std::optional<AuditEntry> find_audit_entry(const Ledger& ledger, const AuditLookup& find_record,
                                           const PublicKey& actor_key,
                                           const std::string& idempotency_key) {
  for (const AuditEntry& entry : ledger.audit_log) {
    if (entry.idempotency_key == idempotency_key && entry.actor_key == actor_key) return entry;
  }
  if (!find_record) return std::nullopt;
  const std::optional<Bytes> record = find_record(compute_audit_key(actor_key, idempotency_key));
  if (!record) return std::nullopt;
  return decode_audit_entry(*record);
}

Bytes extend_audit_chain(AuditHead& head, AuditEntry entry) {
  // The digest of an unsigned request depends on the release that has applied it, and every replica
  // must derive the same chain.
  if (!entry.request) entry.request_digest = {};
  Bytes record = encode_value(kAuditFormatVersion, AuditRecord{head.digest, std::move(entry)});
  head = {head.record_count + 1, compute_digest(record)};
  return record;
}

void verify_audit_record(ByteView record, const Digest& audit_key, const Digest& previous_digest) {
  const auto decoded = decode_value<AuditRecord>(kAuditFormatVersion, record);
  if (decoded.previous_digest != previous_digest ||
      compute_audit_key(decoded.entry.actor_key, decoded.entry.idempotency_key) != audit_key)
    throw InputError("the audit record of revision {} has a wrong key or predecessor",
                     decoded.entry.revision);
}

std::uint64_t find_audit_start(const Ledger& ledger, Revision revision) {
  // Each entry has a revision of its own.
  const Revision end_revision = ledger.state.version.revision + 1;
  const std::uint64_t revision_count = end_revision - std::min(revision, end_revision);
  return ledger.audit_head.record_count - std::min(ledger.audit_head.record_count, revision_count);
}

std::vector<AuditReader::Record> AuditReader::read_page() {
  std::vector<Record> records;
  if (index_ == head_.record_count) return records;
  for (Bytes& encoding : source_(index_)) {
    auto record = decode_value<AuditRecord>(kAuditFormatVersion, encoding);
    const Digest digest = compute_digest(encoding);
    const bool is_last = ++index_ == head_.record_count;
    if ((previous_digest_ && previous_digest_ != record.previous_digest) ||
        (is_last && digest != head_.digest))
      throw InputError("the audit log is damaged: its hash chain breaks at entry {}", index_);
    previous_digest_ = digest;
    records.push_back({std::move(encoding), std::move(record.entry)});
    if (is_last) break;
  }
  if (records.empty()) {
    throw InputError("the audit log is damaged: it has {} of {} entries", index_,
                     head_.record_count);
  }
  return records;
}

void AuditReader::visit_records(const std::function<void(const Record&)>& visit) {
  while (index_ < head_.record_count) std::ranges::for_each(read_page(), visit);
}

}  // namespace zanmere
