// Ledger backups and routers' state files, as inputs of a recovery. The selector tells them apart.

#include "fuzz/example.h"
#include "fuzz/fuzzer.h"
#include "net/error.h"

namespace zanmere::fuzz {

constexpr std::uint8_t kLedger = 0;
constexpr std::uint8_t kStateFile = 1;

std::vector<Bytes> make_seeds() {
  const Example example;
  const simulation::ReplicaHost& replica = *example.child.replicas[0];
  return {join_frames({{kLedger, replica.store.log.snapshot}}),
          join_frames({{kStateFile,
                        encode_state_file(*sign_state(example.child.get_state(), replica.key))}})};
}

void run_input(ByteView input) {
  for (const auto& [selector, payload] : split_frames(input)) {
    const Ledger backup = selector == kLedger ? decode_ledger(payload) : Ledger();
    const AllianceState state =
        selector == kLedger ? backup.state : decode_state_file(payload)->state;
    const Bytes snapshot = encode_ledger(recover_ledger(backup, state, state.replicas, {}));
    check_invariant(encode_ledger(decode_ledger(snapshot)) == snapshot,
                    "the encoding is canonical");
  }
}

}  // namespace zanmere::fuzz
