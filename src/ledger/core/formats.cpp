// The versioned encodings of log entries and ledgers.

#include "alliance/codec.h"
#include "alliance/release.h"
#include "ledger/core/proposal.h"

namespace zanmere {

constexpr std::uint8_t kCommandFormatVersion = 1;
constexpr std::uint8_t kProposalFormatVersion = 2;
constexpr std::uint8_t kLedgerFormatVersion = 1;

Bytes encode_proposal(const Proposal& proposal) {
  return encode_value(kProposalFormatVersion, proposal);
}

std::variant<Proposal, Command> decode_log_entry(ByteView bytes, ProtocolVersion active_version) {
  if (!bytes.empty() && bytes[0] == kCommandFormatVersion)
    return decode_value<Command>(kCommandFormatVersion, bytes);
  return decode_value<Proposal>(kProposalFormatVersion, bytes, {.version = active_version});
}

Digest compute_request_digest(const PublicKey& actor_key, const ChangeRequest& request) {
  return compute_digest(
      encode_value(kCommandFormatVersion,
                   std::pair<const PublicKey&, const ChangeRequest&>(actor_key, request)));
}

Bytes encode_ledger(const Ledger& ledger) {
  // The format byte keeps an earlier release from opening a ledger whose new fields it would lose.
  const ProtocolVersion version = ledger.state.active_version;
  return encode_value(version < kRollingUpgradeVersion ? kLedgerFormatVersion : version, ledger);
}

Ledger decode_ledger(ByteView bytes) {
  const std::uint8_t format_version =
      bytes.empty() || bytes[0] < kRollingUpgradeVersion ? kLedgerFormatVersion : bytes[0];
  if (format_version > get_own_release().supported_version)
    throw InputError("{}", describe_unsupported_version(format_version));
  auto ledger = decode_value<Ledger>(format_version, bytes,
                                     {.memory_per_input_byte = kLedgerMemoryPerInputByte});
  validate_structure(ledger.state);
  if (ledger.witness_sets.empty()) throw InputError("the ledger has no witness set");
  return ledger;
}

}  // namespace zanmere
