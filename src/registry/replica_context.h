#pragma once

#include <map>
#include <optional>

#include "alliance/access.h"
#include "control/messages.h"
#include "control/transport.h"
#include "ledger/command.h"
#include "ledger/progress.h"
#include "registry/consensus/consensus.h"

namespace zanmere {

/// What the parts of a replica share. `Replica` updates it before it polls them.
struct ReplicaContext {
  Transport& transport;
  Consensus& consensus;
  Ledger ledger;
  /// Derived from `ledger.state`.
  std::map<PublicKey, ClientRole> roles;
  RouterPositions positions;
  bool is_leader = false;
  /// The answer to a request that needs the leader, while `is_leader` is false.
  Redirect redirect;
  std::uint64_t completed_read_id = 0;

  [[nodiscard]] std::optional<ClientRole> find_role(const PublicKey& key) const {
    const auto entry = roles.find(key);
    return entry == roles.end() ? std::nullopt : std::optional(entry->second);
  }

  void send_message(ConnectionId connection, const Message& message) const {
    transport.send(connection, encode_message(message));
  }

  void propose_command(const Command& command) const {
    consensus.propose_command(encode_command(command));
  }
};

}  // namespace zanmere
