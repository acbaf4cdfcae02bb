// Control messages to all replicas of a running registry. A frame's selector is the client's role.

#include "fuzz/example.h"
#include "fuzz/fuzzer.h"
#include "simulation/sender_host.h"

namespace zanmere::fuzz {
namespace {

constexpr std::uint8_t kRoleCount = 5;

}  // namespace

std::vector<Bytes> make_corpus() {
  const std::vector<Bytes> messages = Example().make_messages();
  std::vector<Bytes> corpus;
  for (const Bytes& message : messages) {
    for (std::uint8_t role = 0; role < kRoleCount; ++role) {
      corpus.push_back(join_frames({{role, message}}));
      corpus.push_back(join_frames({{role, messages[0]}, {role, message}}));
    }
  }
  return corpus;
}

void run_input(ByteView input) {
  using namespace std::chrono_literals;
  // Most mutations break the encoding, and are refused without the cost of starting a registry.
  const std::vector<Frame> frames = split_frames(input);
  for (const Frame& frame : frames) std::ignore = decode_message(frame.payload);

  Example example;
  const auto& replicas = example.root.replicas;
  for (auto* replica : replicas) replica->set_enabled(true);
  example.scheduler.run_for(400ms);

  simulation::Network& network = example.federation.network;
  const ReplicaSet& addresses = example.root.descriptor.replicas;
  std::array<simulation::SenderHost, kRoleCount> senders{
      {{network, addresses, example.root.administrator.key},
       {network, addresses, example.border.key},
       {network, addresses, example.child.replicas[0]->key},
       {network, addresses, replicas[0]->key},
       {network, addresses, make_signing_key({})}}};
  for (const auto& [selector, payload] : frames) {
    simulation::SenderHost& sender = senders[selector % kRoleCount];
    // A mutated request is signed again, so that it reaches the ledger.
    Message message = decode_message(payload);
    if (auto* request = std::get_if<SignedRequest>(&message))
      request->signature = {sender.key.public_key, sign_message(sender.key, request->statement)};
    sender.broadcast_message(encode_message(message));
    example.scheduler.run_for(20ms);
  }
}

}  // namespace zanmere::fuzz
