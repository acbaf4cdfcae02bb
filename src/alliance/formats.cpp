// The versioned encodings of messages, commands and ledgers.

#include "alliance/codec.h"
#include "alliance/command.h"
#include "alliance/ledger.h"
#include "alliance/messages.h"

namespace zanmere {

constexpr std::uint8_t kMessageFormatVersion = 1;
constexpr std::uint8_t kCommandFormatVersion = 1;
constexpr std::uint8_t kLedgerFormatVersion = 1;

Bytes encode_message(const Message& message) {
  return encode_value(kMessageFormatVersion, message);
}

Message decode_message(ByteView bytes, std::size_t max_element_count) {
  return decode_value<Message>(kMessageFormatVersion, bytes, max_element_count);
}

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
