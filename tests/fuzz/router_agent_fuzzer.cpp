// Control messages to a border's agent, from servers and from a client of its witness service.

#include "fuzz/example.h"
#include "fuzz/fuzzer.h"
#include "support/signing.h"

namespace zanmere::fuzz {
namespace {

/// A frame's selector is the connection's identifier plus this value per second that then passes.
constexpr std::uint8_t kTimeUnit = 32;
constexpr std::uint8_t kClientConnection = 1;
constexpr std::uint8_t kReplicaConnection = 2;

struct NullEnvironment final : Transport, Enforcer {
  std::set<ConnectionId> open_connections{ConnectionId{kClientConnection}};
  std::uint64_t next_connection = kReplicaConnection;

  ConnectionId connect(const ServerAddress&) override {
    return *open_connections.insert(ConnectionId{next_connection++}).first;
  }
  void send(ConnectionId, Bytes) override {}
  void admit(ConnectionId, const KeyLimits&) override {}
  void close(ConnectionId connection) override { open_connections.erase(connection); }
  void install_state(Side, const SignedStatePointer&) override {}
  void set_authorization(const Authorization&) override {}
};

}  // namespace

std::vector<Bytes> make_corpus() {
  const std::vector<Bytes> messages = Example().make_messages();
  std::vector<Bytes> corpus;
  for (const Bytes& message : messages) {
    corpus.push_back(join_frames({{kClientConnection, messages[0]}, {kClientConnection, message}}));
    corpus.push_back(join_frames({{kReplicaConnection + kTimeUnit, message}}));
  }
  return corpus;
}

void run_input(ByteView input) {
  static const Example example;
  AllianceState old_state = example.root.get_state();
  --old_state.version.revision;
  NullEnvironment environment;
  RouterAgent agent(example.border.key,
                    {{Side::kUpper, example.root.descriptor, sign_state(old_state, {})},
                     {Side::kLower, example.child.descriptor}},
                    environment, environment, 0);
  Instant now;
  agent.poll(now);
  agent.handle_accept(ConnectionId{kClientConnection}, example.child.replicas[0]->key.public_key,
                      now);
  for (const auto& [selector, payload] : split_frames(input)) {
    const auto connection = static_cast<ConnectionId>(selector % kTimeUnit);
    if (environment.open_connections.contains(connection))
      agent.handle_message(connection, payload, now);
    now.boot += std::chrono::seconds(selector / kTimeUnit);
    agent.poll(now);
  }
}

}  // namespace zanmere::fuzz
