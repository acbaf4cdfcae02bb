#include "ledger/core/proposal.h"

#include <algorithm>

#include "base/search.h"
#include "ledger/core/ledger_encoder.h"
#include "ledger/core/removal_limits.h"

namespace zanmere {
namespace {

/// Verifies and applies each kind of proposal.
class ProposalApplier {
 public:
  using Result = std::optional<RequestOutcome>;

  ProposalApplier(Ledger& ledger, const AuditLookup& find_record)
      : ledger_(ledger), find_record_(find_record), initial_version_(ledger.state.version) {}

  Result operator()(const Command& command) const {
    if (std::holds_alternative<SubmitRequest>(command) ||
        std::holds_alternative<RecordReport>(command) ||
        std::holds_alternative<ApplyGrant>(command))
      return std::nullopt;
    // Progress beyond the current revision would outlast the leader that has claimed it.
    const auto* progress = std::get_if<RecordProgress>(&command);
    if (progress != nullptr &&
        std::max({progress->confirmed_revision, progress->settled_revision,
                  progress->oldest_leased_revision}) > initial_version_.revision)
      return std::nullopt;
    return apply_command(ledger_, command, find_record_);
  }

  Result operator()(const RequestProposal& proposal) const {
    RequestStatement statement =
        verify_request(proposal.request, ledger_.state.id, ledger_.state.active_version);
    const RequestIdentity identity{proposal.request.signature.signer,
                                   statement.request.idempotency_key, statement.time};
    const bool may_be_replay =
        ledger_.guard.may_be_replay(identity, statement.known_position, ledger_.state);
    Result outcome = apply_command(ledger_,
                                   SubmitRequest{.actor_key = identity.key,
                                                 .request = std::move(statement.request),
                                                 .context = proposal.context,
                                                 .signed_request = proposal.request,
                                                 .may_be_replay = may_be_replay},
                                   find_record_);
    if (!outcome->refusal && outcome->revision > initial_version_.revision)
      ledger_.guard.record_request(identity);
    return outcome;
  }

  Result operator()(const ReportProposal& proposal) const {
    const std::optional<RecordReport> command = verify_proposal(ledger_, proposal);
    if (!command) return std::nullopt;
    apply_command(ledger_, *command);
    if (has_new_revision())
      ledger_.guard.report_versions[command->child] = command->report.child_version;
    return std::nullopt;
  }

  Result operator()(const ChildSuccessionProposal& proposal) const {
    const std::optional<AllianceDescriptor> child = verify_proposal(ledger_, proposal);
    if (!child) return std::nullopt;
    AllianceState next = begin_revision(ledger_.state);
    std::ranges::find(next.participants, proposal.child, &Participant::id)->replica_keys =
        list_replica_keys(child->replicas);
    commit_revision(ledger_, std::move(next));
    ledger_.guard.report_versions[proposal.child] = child->version;
    return std::nullopt;
  }

  Result operator()(const GrantProposal& proposal) const {
    const AllianceState& state = ledger_.state;
    if (!state.parent || proposal.command.version <= state.get_grant_version()) return std::nullopt;
    ApplyGrant command = proposal.command;
    command.parent = verify_chain(proposal.chain, *state.parent);
    command.parent.state_digest.reset();
    if (is_own_grant(proposal)) apply_command(ledger_, command);
    return std::nullopt;
  }

  Result operator()(const CertificateProposal& /*proposal*/) const { return std::nullopt; }

  Result operator()(const BranchProposal& proposal) const {
    ledger_.next_branch = proposal.branch;
    return std::nullopt;
  }

  Result operator()(const ReservationProposal& proposal) const {
    ledger_.reserved_ranges = proposal.ranges;
    return std::nullopt;
  }

 private:
  [[nodiscard]] bool has_new_revision() const { return ledger_.state.version != initial_version_; }

  /// Returns whether the certificate of `proposal` covers its result, as a grant to this registry.
  [[nodiscard]] bool is_own_grant(const GrantProposal& proposal) const {
    const AllianceState& state = ledger_.state;
    return are_keys_of_registry(proposal.replica_keys, state.replicas) &&
           compute_grants_digest(proposal.grant_digests) == proposal.chain.newest.grants_digest &&
           std::ranges::count(proposal.grant_digests,
                              digest_grant(make_granted_state(state, proposal.command),
                                           proposal.replica_keys)) > 0;
  }

  Ledger& ledger_;
  const AuditLookup& find_record_;
  Version initial_version_;
};

}  // namespace

bool are_keys_of_registry(const std::vector<PublicKey>& keys, const ReplicaSet& replicas) {
  const std::size_t count = std::ranges::count_if(replicas, [&](const ServerAddress& replica) {
    return std::ranges::count(keys, replica.key) > 0;
  });
  return count >= kRequiredSignatureCount;
}

GrantProposal make_grant_proposal(ApplyGrant grant, const SignedState& parent,
                                  const Participant& child) {
  return {std::move(grant),
          {parent.successions, parent.certificate},
          parent.annex.grant_digests,
          child.replica_keys};
}

std::optional<RecordReport> verify_proposal(const Ledger& ledger, const ReportProposal& proposal) {
  RecordReport command = proposal.command;
  const Participant* child = ledger.state.find_participant(command.child);
  const auto& [first, second] = proposal.signatures;
  const auto is_valid = [&](const ReportSignature& entry) {
    return std::ranges::count(child->replica_keys, entry.signature.signer) > 0 &&
           verify_report(command.report, ledger.state.id, entry);
  };
  command.report.child_version = std::min(first.child_version, second.child_version);
  if (child == nullptr || first.signature.signer == second.signature.signer ||
      command.report.child_version < get_or_default(ledger.guard.report_versions, child->id) ||
      !std::ranges::all_of(proposal.signatures, is_valid))
    return std::nullopt;
  return command;
}

std::optional<AllianceDescriptor> verify_proposal(const Ledger& ledger,
                                                  const ChildSuccessionProposal& proposal) {
  const Participant* child = ledger.state.find_participant(proposal.child);
  if (child == nullptr || child->replica_keys.size() != kReplicaCount ||
      proposal.successions.empty())
    return std::nullopt;
  // A parent knows a child by its keys alone.
  AllianceDescriptor trusted{.id = proposal.successions.back().alliance,
                             .version = get_or_default(ledger.guard.report_versions, child->id)};
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot)
    trusted.replicas[slot].key = child->replica_keys[slot];
  follow_successions(trusted, proposal.successions);
  const std::vector<PublicKey> keys = list_replica_keys(trusted.replicas);
  if (keys == child->replica_keys || !are_valid_replica_keys(ledger.state, *child, keys))
    return std::nullopt;
  return trusted;
}

std::optional<RequestOutcome> apply_proposal(Ledger& ledger, const Proposal& proposal,
                                             const AuditLookup& find_record) {
  // The new revision gives every router a state with two signatures, which it can relay.
  if (!std::exchange(ledger.guard.requires_signatures, true))
    commit_revision(ledger, begin_revision(ledger.state));
  auto outcome = std::visit(ProposalApplier(ledger, find_record), proposal);
  compact_removals(ledger);
  return outcome;
}

void apply_unsigned_command(Ledger& ledger, Command command) {
  if (ledger.guard.requires_signatures) return;
  if (auto* submission = std::get_if<SubmitRequest>(&command))
    submission->router_scope = RouterScope::kParticipant;
  apply_command(ledger, command);
}

}  // namespace zanmere
