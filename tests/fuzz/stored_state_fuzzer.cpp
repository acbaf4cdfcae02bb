// What nodes store: log entries, and the snapshots, backups and state files that a recovery reads.

#include "base/error.h"
#include "fuzz/example.h"
#include "fuzz/fuzzer.h"
#include "ledger/core/proposal.h"
#include "registry/recovery/backup_file.h"
#include "support/signing.h"

namespace zanmere::fuzz {

enum Selector : std::uint8_t { kLedger, kStateFile, kBackupFile, kCommand };

std::vector<Bytes> make_corpus() {
  const Example example;
  const simulation::ReplicaHost& replica = *example.child.replicas[0];
  const AllianceState& state = example.child.get_state();
  const AllianceState& parent = example.root.get_state();
  const ApplyGrant grant = make_grant({}, parent, state.delegation.value());
  const Path& backup_path = write_input_file({});
  Backup backup{decode_ledger(replica.store.log.snapshot)};
  const Bytes record = extend_audit_chain(backup.ledger.audit_head, {});
  backup.audit_reader = {backup.ledger.audit_head, 0,
                         [&](std::uint64_t) { return std::vector<Bytes>{record}; }};
  write_backup_file(backup_path, backup);
  return {join_frames({{kLedger, replica.store.log.snapshot}}),
          join_frames({{kStateFile, encode_state_file(*sign_state(state, {replica.key}))}}),
          join_frames({{kBackupFile, encode_texts({read_file(backup_path)})[0]}}),
          join_frames({{kCommand, encode_proposal(make_grant_proposal(grant, encode_state(parent),
                                                                      parent.participants[1]))}})};
}

void run_input(ByteView input) {
  for (const auto& [selector, payload] : split_frames(input)) {
    if (selector == kBackupFile)
      open_backup_file(write_input_file(payload))
          .audit_reader.visit_records([](const auto& /*record*/) {});
    if (selector == kCommand) std::ignore = decode_log_entry(payload);
    if (selector > kStateFile) continue;
    const Ledger backup = selector == kLedger ? decode_ledger(payload) : Ledger();
    const AllianceState state =
        selector == kLedger ? backup.state : decode_state_file(payload)->state;
    const Bytes snapshot = encode_ledger(recover_ledger(backup, state, state.replicas, {}));
    check_invariant(encode_ledger(decode_ledger(snapshot)) == snapshot,
                    "the encoding is canonical");
  }
}

}  // namespace zanmere::fuzz
