#include "fuzz/example.h"

#include "support/signing.h"

namespace zanmere::fuzz {

std::vector<Bytes> Example::make_messages() const {
  const AllianceState& state = root.get_state();
  const std::string& name = child.descriptor.name;
  const Prefix prefix = *state.participants[1].prefixes.begin();
  const Endpoint endpoint = border.get_address().endpoint;
  const RouterDescriptor router{"new", {1}, {2}, parse_endpoint("192.0.2.2:1"), endpoint};
  const Change changes[] = {
      AddParticipant{"new", {simulation::make_block_prefix(1)}, {router}, {{3}, {4}, {5}}},
      RemoveParticipant{name},
      UpdatePrefixes{name, PrefixAction::kRemove, {prefix}},
      ReleasePrefix{prefix},
      RotateSeed{name},
      AddRouter{name, router},
      RevokeRouter{border.name},
      UpdateRouter{border.name, PublicKey{6}, endpoint, endpoint, false},
      DeclareWitness{border.name},
      AddAdministrator{{"new", {7}, name}},
      RevokeAdministrator{"new"},
      ReplaceReplica{1, {{8}, endpoint}},
      AttachParent{child.descriptor},
      DetachParent{},
  };
  const SignedStatePointer signed_state =
      sign_state(state, {root.replicas[0]->key, root.replicas[1]->key});
  const StateCertificate& certificate = signed_state->certificate;
  const ChunkedUpdate chunks(make_update(*signed_state, nullptr, NodeFormat::kColumns), nullptr,
                             signed_state);
  const Message messages[] = {
      Watch{.alliance = state.id, .release = get_own_release()},
      make_update(*signed_state, nullptr),
      Confirmation{1},
      Acknowledgement{state.version, 1},
      LeaseRequest{1},
      LeaseReply{1, {}, state.version},
      Revocation{state.version},
      SignedReport{
          {state.version, state.version, state.participants[1].replica_keys, RangeSet(prefix)},
          {},
          {certificate}},
      ReplicaHello{.alliance = state.id,
                   .incarnation = state.version.incarnation,
                   .chain = {{certificate}, certificate},
                   .release = get_own_release()},
      Endorsement{sign_state(state, {root.replicas[0]->key})->certificate},
      ConsensusMessage{},
      Redirect{state.replicas[0]},
      AccessDenied{},
      ChangeReply{},
      LedgerRequest{true},
      LedgerReply{},
      UsageRequest{1, state.protected_ranges},
      UsageReply{1, state.protected_ranges},
      SelectService{ReplicaServiceKind::kRegistry},
      SelectService{ReplicaServiceKind::kWitness},
      StateOffer{.certificate = certificate},
      StateOffer{.certificate = certificate, .manifest = chunks.manifest},
      ChunkRequest{.update_id = chunks.id, .target_digest = certificate.digest, .indices = {0}},
      ChunkReply{.update_id = chunks.id, .content = chunks.content},
      SharedAttestationRequest{.requests = {{}}},
      SharedAttestations{.requests = {{}}, .attestations = {{}}},
      Succession{certificate},
      StateRequest{.version = state.version},
      PositionQuery{.routers = {root.replicas[0]->key.public_key}},
      sign_position({.version = state.version}, state.id, root.replicas[0]->key),
  };
  std::vector<Bytes> encodings;
  for (const Message& message : messages) encodings.push_back(encode_message(message));
  for (const Change& change : changes) {
    encodings.push_back(encode_message(sign_request({std::to_string(change.index()), {change}},
                                                    state.id, {}, root.administrator.key)));
  }
  return encodings;
}

}  // namespace zanmere::fuzz
