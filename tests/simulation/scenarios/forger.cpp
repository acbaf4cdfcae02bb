#include "simulation/scenarios/forger.h"

#include "alliance/codec.h"
#include "ledger/addresses/ownership.h"
#include "ledger/core/ledger_encoder.h"
#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

constexpr Version kMaxVersion{UINT32_MAX, UINT64_MAX};
constexpr std::uint8_t kUnsignedFormatVersion = 1;

/// Returns what `proposal` would apply, without its signatures.
Command strip_signatures(const Proposal& proposal) {
  if (const auto* report = std::get_if<ReportProposal>(&proposal)) return report->command;
  if (const auto* grant = std::get_if<GrantProposal>(&proposal)) return grant->command;
  const auto* request = std::get_if<RequestProposal>(&proposal);
  if (request == nullptr) return RecordProgress{};
  return SubmitRequest{request->request.signature.signer,
                       decode_value<RequestStatement>(1, request->request.statement).request};
}

}  // namespace

Forger::Forger(Scheduler& scheduler, const SigningKey& key) : scheduler_(scheduler), key_(key) {
  for (SigningKey& attacker : attackers_) attacker = make_signing_key(scheduler.draw_secret());
}

void Forger::observe_message(const Message& message) {
  if (const auto* update = std::get_if<StateUpdate>(&message))
    genuine_signatures_ = update->certificate.signatures;
}

template <typename Kind>
const Kind* Forger::find_last_proposal() const {
  const Kind* last = nullptr;
  for (const Proposal& proposal : proposals_) {
    if (const auto* match = std::get_if<Kind>(&proposal)) last = match;
  }
  return last;
}

Change Forger::draw_change(const AllianceState& state) {
  std::vector<std::string> routers;
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      if (router.descriptor.signing_key != key_.public_key)
        routers.push_back(router.descriptor.name);
    }
  }
  const std::string router = scheduler_.draw_element(routers);
  const Participant& victim = state.participants.back();
  const PublicKey& attacker = attackers_[0].public_key;
  const Endpoint endpoint{parse_address("192.0.2.2"), 1};
  const std::vector<Change> changes{
      RemoveParticipant{victim.name},
      UpdatePrefixes{victim.name, PrefixAction::kRemove, victim.prefixes.to_vector()},
      AddAdministrator{{"attacker", attacker}},
      ReplaceReplica{static_cast<std::uint32_t>(scheduler_.draw_number(kReplicaCount)),
                     {attacker, endpoint}},
      SetRecoveryKey{attacker},
      RevokeRouter{router},
      UpdateRouter{.name = router, .exchange_key = attacker},
      UpdateRouter{.name = router, .outside = endpoint},
      UpdateRouter{.name = router, .is_drained = true}};
  return scheduler_.draw_element(changes);
}

AllianceState Forger::forge_state(AllianceState state) {
  state.version.revision += 1 + scheduler_.draw_number(3);
  Participant& victim = state.participants.back();
  const std::function<void()> alterations[] = {
      [&] { state.participants.pop_back(); },
      [&] { state.protected_ranges = state.protected_ranges - std::exchange(victim.owned, {}); },
      [&] {
        state.administrators.push_back({"attacker", attackers_[0].public_key});
      },
      [&] { state.recovery_key = attackers_[0].public_key; },
  };
  scheduler_.draw_element(alterations)();
  for (Participant& child : state.participants) child.grant_revision = state.version.revision;
  return state;
}

Successions Forger::forge_successions(const AllianceState& state) {
  AllianceState next = begin_revision(state);
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (next.replicas[slot].key != key_.public_key)
      next.replicas[slot].key = attackers_[slot].public_key;
  }
  return {forge_signatures(encode_state(next)).certificate};
}

SignedState Forger::forge_signatures(SignedState state) {
  StateCertificate& certificate = state.certificate;
  certificate.signatures.clear();
  add_signature(certificate, key_);
  const std::function<void()> additions[] = {
      [] {},
      [&] { add_signature(certificate, key_); },
      [&] {
        add_signature(certificate, attackers_[0]);
        add_signature(certificate, attackers_[1]);
      },
      [&] {
        if (!genuine_signatures_.empty())
          certificate.signatures.push_back(scheduler_.draw_element(genuine_signatures_));
      },
  };
  scheduler_.draw_element(additions)();
  return state;
}

ChildReport Forger::forge_report(ChildReport report, const RangeSet& owned) {
  if (scheduler_.draw_boolean(50)) report.child_version = kMaxVersion;
  if (scheduler_.draw_boolean(30)) ++report.settled_grant.revision;
  if (scheduler_.draw_boolean(30)) report.exclusions = owned;
  if (scheduler_.draw_boolean(30))
    report.replica_keys = {key_.public_key, attackers_[1].public_key, attackers_[2].public_key};
  return report;
}

Proposal Forger::forge_request(const Alliance& alliance) {
  const AllianceState& state = alliance.get_state();
  const ChangeRequest request{std::to_string(scheduler_.draw_number()), {draw_change(state)}};
  RequestProposal proposal{sign_request(request, state.id, WallTime::max(), key_)};
  KeySignature& signature = proposal.request.signature;
  if (scheduler_.draw_boolean(80)) signature.signer = alliance.administrator.key.public_key;
  const auto* genuine = find_last_proposal<RequestProposal>();
  if (genuine != nullptr && scheduler_.draw_boolean(30)) signature = genuine->request.signature;
  return proposal;
}

Proposal Forger::forge_child_proposal(const AllianceState& state) {
  const auto* genuine = find_last_proposal<ReportProposal>();
  const Participant* child = genuine ? state.find_participant(genuine->command.child) : nullptr;
  if (child == nullptr) return CertificateProposal{{forge_successions(state)}};
  if (scheduler_.draw_boolean(20)) {
    Successions successions = forge_successions(state);
    successions[0].version = kMaxVersion;
    for (std::size_t slot = 0; slot < kReplicaCount; ++slot)
      successions[0].replicas[slot].key = attackers_[slot].public_key;
    return ChildSuccessionProposal{child->id, successions};
  }
  ReportProposal proposal = *genuine;
  proposal.command.report = forge_report(proposal.command.report, child->owned);
  return proposal;
}

Proposal Forger::forge_grant(const Alliance& alliance) {
  if (alliance.parent == nullptr) return forge_request(alliance);
  const AllianceState& state = alliance.get_state();
  Ledger parent = alliance.parent->history.get_newest_ledger();
  parent.state = begin_revision(parent.state);
  const auto child = std::ranges::find(parent.state.participants, state.name, &Participant::name);
  child->owned = RangeSet(std::array{make_block_prefix(0, kBlockCount)});
  child->grant_revision = parent.state.version.revision;
  GrantProposal proposal =
      make_grant_proposal(make_grant(state, parent.state, derive_delegation(parent.state, *child)),
                          forge_signatures(*LedgerEncoder().encode_ledger_state(parent)), *child);
  if (const auto* genuine = find_last_proposal<GrantProposal>()) {
    if (scheduler_.draw_boolean(60)) proposal.chain = genuine->chain;
    if (scheduler_.draw_boolean(40)) proposal.grant_digests = genuine->grant_digests;
  }
  return proposal;
}

Bytes Forger::forge_log_entry(const Alliance& alliance) {
  if (scheduler_.draw_boolean(5)) return {};
  if (!proposals_.empty() && scheduler_.draw_boolean(40))
    return encode_proposal(scheduler_.draw_element(proposals_));
  const std::function<Proposal()> forgeries[] = {
      [&] { return forge_request(alliance); },
      [&] { return forge_child_proposal(alliance.get_state()); },
      [&] { return forge_grant(alliance); },
  };
  const Proposal proposal = scheduler_.draw_element(forgeries)();
  if (scheduler_.draw_boolean(70)) return encode_proposal(proposal);
  const Command command = strip_signatures(proposal);
  return scheduler_.draw_boolean(50) ? encode_proposal(command)
                                     : encode_value(kUnsignedFormatVersion, command);
}

}  // namespace zanmere::simulation
