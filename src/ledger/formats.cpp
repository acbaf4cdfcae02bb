// The versioned encodings of commands and ledgers.

#include "alliance/codec.h"
#include "ledger/command.h"
#include "ledger/ledger.h"

namespace zanmere {

constexpr std::uint8_t kCommandFormatVersion = 1;
constexpr std::uint8_t kLedgerFormatVersion = 1;

Bytes encode_command(const Command& command) {
  return encode_value(kCommandFormatVersion, command);
}

Command decode_command(ByteView bytes) {
  return decode_value<Command>(kCommandFormatVersion, bytes);
}

Digest compute_request_digest(const PublicKey& actor_key, const ChangeRequest& request) {
  return compute_digest(encode_command(SubmitRequest{actor_key, request}));
}

Bytes encode_ledger(const Ledger& ledger) { return encode_value(kLedgerFormatVersion, ledger); }

Ledger decode_ledger(ByteView bytes) {
  auto ledger = decode_value<Ledger>(kLedgerFormatVersion, bytes);
  validate_structure(ledger.state);
  if (ledger.witness_sets.empty()) throw InputError("the ledger has no witness set");
  return ledger;
}

}  // namespace zanmere
