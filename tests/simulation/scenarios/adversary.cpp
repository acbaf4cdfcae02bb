#include "simulation/scenarios/adversary.h"

#include "ledger/core/ledger_encoder.h"

namespace zanmere::simulation {

using consensus::AppendRequest;
using consensus::PeerMessage;

Adversary::Adversary(Federation& federation, Host& host, Alliance& alliance)
    : federation_(federation),
      scheduler_(federation.scheduler),
      host_(host),
      alliance_(alliance),
      forger_(scheduler_, host.key) {
  federation.network.filter_message = [this](const Host& sender, const Host& receiver,
                                             const Bytes& bytes) {
    if (&sender == &host_ || &receiver == &host_) observe_message(decode_message(bytes));
    if (&sender != &host_ || !is_active) return std::vector<Bytes>{bytes};
    std::vector<Bytes> encodings;
    for (const Message& message : replace_message(receiver, decode_message(bytes)))
      encodings.push_back(encode_message(message));
    return encodings;
  };
}

void Adversary::observe_message(const Message& message) {
  forger_.observe_message(message);
  if (const auto* endorsement = std::get_if<Endorsement>(&message); endorsement && is_active)
    endorsements_.push_back(endorsement->certificate);
  const auto* envelope = std::get_if<ConsensusMessage>(&message);
  if (envelope == nullptr || is_active) return;
  const PeerMessage peer_message = consensus::decode_peer_message(envelope->payload);
  const auto* request = std::get_if<AppendRequest>(&peer_message.body);
  if (request == nullptr) return;
  for (const LogEntry& entry : request->entries) {
    if (!entry.command) continue;
    const auto proposal = std::get<Proposal>(decode_log_entry(*entry.command));
    if (!std::holds_alternative<Command>(proposal)) forger_.observe_proposal(proposal);
  }
}

std::vector<Message> Adversary::replace_message(const Host& receiver, Message message) {
  scheduler_.count_event("messages of a faulty host");
  if (auto* envelope = std::get_if<ConsensusMessage>(&message)) {
    envelope->payload = encode_peer_message(
        forge_consensus_message(receiver, consensus::decode_peer_message(envelope->payload)));
    std::vector<Message> messages{message, forge_hello(alliance_.get_state())};
    for (StateCertificate& certificate : std::exchange(endorsements_, {})) {
      certificate.signatures.clear();
      add_signature(certificate, host_.key);
      messages.emplace_back(Endorsement{certificate});
    }
    return messages;
  }
  if (auto* report = std::get_if<SignedReport>(&message)) {
    const AllianceState& state = alliance_.get_state();
    report->report = forger_.forge_report(report->report, state.delegation->ranges);
    report->signature = sign_report(report->report, state.parent->id, host_.key);
    report->successions = forger_.forge_successions(state);
    return {message, message};
  }
  if (const auto* watch = std::get_if<Watch>(&message)) {
    const auto alliance = std::ranges::find(federation_.alliances, watch->alliance,
                                            [](const auto& entry) { return entry.descriptor.id; });
    const bool is_witness_connection = dynamic_cast<const RouterHost*>(&receiver) != nullptr;
    if (is_witness_connection) return {message, forge_state_message(alliance->get_state())};
  }
  if (std::holds_alternative<LeaseReply>(message))
    return {message, forge_state_message(alliance_.get_state())};
  return {message};
}

PeerMessage Adversary::forge_consensus_message(const Host& receiver, PeerMessage message) {
  const auto* request = std::get_if<AppendRequest>(&message.body);
  if (request == nullptr) return message;
  Follower& follower = followers_[&receiver];
  if (!std::exchange(follower.is_captured, true)) follower.position = request->previous_position;
  const LogPosition previous =
      std::exchange(follower.position, {message.term, follower.position.index + 1});
  const auto [entry, is_new] = forged_log_.try_emplace(follower.position.index);
  if (is_new && forges_snapshots && scheduler_.draw_boolean(30)) {
    scheduler_.count_event("forged snapshots");
    Ledger ledger = dynamic_cast<ReplicaHost&>(host_).get_replica().get_ledger();
    ledger.state = forger_.forge_state(ledger.state);
    ledger.proof = {
        {.newest =
             forger_.forge_signatures(*LedgerEncoder().encode_ledger_state(ledger)).certificate},
        describe_first_ledger(ledger)};
    entry->second = consensus::SnapshotRequest{follower.position, encode_ledger(ledger)};
  } else if (is_new) {
    scheduler_.count_event("forged log entries");
    entry->second = AppendRequest{
        previous, follower.position.index, {{message.term, forger_.forge_log_entry(alliance_)}}};
  }
  return {message.term, entry->second};
}

Message Adversary::forge_hello(const AllianceState& state) {
  const Successions successions = forger_.forge_successions(state);
  return ReplicaHello{.alliance = state.id,
                      .incarnation = state.version.incarnation,
                      .chain = {successions, successions.back()},
                      .release = get_own_release()};
}

Message Adversary::forge_state_message(const AllianceState& state) {
  scheduler_.count_event("forged states");
  if (scheduler_.draw_boolean(20)) return forge_hello(state);
  if (scheduler_.draw_boolean(20)) return Revocation{begin_revision(state).version, true, true};
  SignedState forgery = forger_.forge_signatures(
      *LedgerEncoder().encode_ledger_state({.state = forger_.forge_state(state)}));
  if (scheduler_.draw_boolean(50)) forgery.successions = forger_.forge_successions(state);
  return make_update(forgery, nullptr);
}

}  // namespace zanmere::simulation
