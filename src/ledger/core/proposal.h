#pragma once

#include <variant>

#include "alliance/signed_request.h"
#include "alliance/signed_state.h"
#include "ledger/core/signed_report.h"

// The entries of a registry's log. The leader may be faulty, so an entry that acts for another
// principal carries that principal's signatures, and every replica verifies them when it applies
// the entry. Append new fields and alternatives only.

namespace zanmere {

struct RequestProposal {
  SignedRequest request;
  ChangeContext context;
};

struct ReportProposal {
  /// Its `child_version` is ignored. The lower one of the signatures counts.
  RecordReport command;
  std::array<ReportSignature, kRequiredSignatureCount> signatures;
};

/// Follows a child registry through replacements of its replicas.
struct ChildSuccessionProposal {
  ParticipantId child{};
  Successions successions;
};

struct GrantProposal {
  /// Its `parent` is ignored. It follows from `chain`.
  ApplyGrant command;
  /// The parent's certificates, and what `StateCertificate::grants_digest` of the newest covers.
  CertificateChain chain;
  std::vector<Digest> grant_digests;
  /// This registry's replicas, as the parent knows them.
  std::vector<PublicKey> replica_keys;
};

/// Changes no ledger. It stores the registry's own certificates on every replica's disk.
struct CertificateProposal {
  CertificateChain chain;
};

/// Sets `Ledger::next_branch`. It precedes all other proposals of a leader's term.
struct BranchProposal {
  Since<kProtocolVersion4> since_version_4;
  BranchId branch{};
};

/// Sets `Ledger::reserved_ranges`.
struct ReservationProposal {
  Since<kProtocolVersion4> since_version_4;
  RangeSet ranges;
};

/// A bare `Command` is what the leader itself has observed, and never a request, report or grant.
using Proposal =
    std::variant<Command, RequestProposal, ReportProposal, ChildSuccessionProposal, GrantProposal,
                 CertificateProposal, BranchProposal, ReservationProposal>;

/// Returns whether a parent that knows a child by `keys` means the registry of `replicas`.
[[nodiscard]] bool are_keys_of_registry(const std::vector<PublicKey>& keys,
                                        const ReplicaSet& replicas);

/// Returns the proposal of `grant`, which `parent` makes to its participant `child`.
[[nodiscard]] GrantProposal make_grant_proposal(ApplyGrant grant, const SignedState& parent,
                                                const Participant& child);

/// Returns the command of `proposal`, or `std::nullopt` unless two replicas of the child have
/// signed it, no earlier than the last report that changed the state.
[[nodiscard]] std::optional<RecordReport> verify_proposal(const Ledger& ledger,
                                                          const ReportProposal& proposal);

/// Returns the child's descriptor after `proposal`, or `std::nullopt` if that changes no key.
[[nodiscard]] std::optional<AllianceDescriptor> verify_proposal(
    const Ledger& ledger, const ChildSuccessionProposal& proposal);

/// Applies a committed proposal. Deterministic. One without valid signatures changes nothing, and
/// may throw `InputError`.
std::optional<RequestOutcome> apply_proposal(Ledger& ledger, const Proposal& proposal,
                                             const AuditLookup& find_record = {});

/// Applies a committed entry of format version 1, unless a proposal has preceded it.
void apply_unsigned_command(Ledger& ledger, Command command);

/// The versioned form of a proposal in the log.
[[nodiscard]] Bytes encode_proposal(const Proposal& proposal);
/// Returns a `Command` for an entry of format version 1. Throws `InputError`. Every release that
/// supports `active_version` gets the same result, even from a faulty leader's entry.
[[nodiscard]] std::variant<Proposal, Command> decode_log_entry(
    ByteView bytes, ProtocolVersion active_version = kNewestVersion);

}  // namespace zanmere
