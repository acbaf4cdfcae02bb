#pragma once

#include "registry/consensus/peer_messages.h"
#include "simulation/federation.h"
#include "simulation/scenarios/forger.h"

namespace zanmere::simulation {

/// Makes one replica or border faulty. The host's genuine node keeps running, so that it keeps its
/// connections and its role. The adversary reads all its messages, and while it is active it
/// replaces them and adds its own.
class Adversary {
 public:
  /// `alliance` is the registry of a replica, or the lower alliance of a border.
  Adversary(Federation& federation, Host& host, Alliance& alliance);

  bool is_active = false;
  /// Whether a faulty leader also sends snapshots, after which the followers sign nothing more.
  bool forges_snapshots = false;

 private:
  /// The end of the log that the adversary has given one follower.
  struct Follower {
    LogPosition position;
    bool is_captured = false;
  };

  void observe_message(const Message& message);
  /// Returns what the faulty host sends to `receiver` instead of `message`.
  [[nodiscard]] std::vector<Message> replace_message(const Host& receiver, Message message);
  [[nodiscard]] consensus::PeerMessage forge_consensus_message(const Host& receiver,
                                                               consensus::PeerMessage message);
  [[nodiscard]] Message forge_hello(const AllianceState& state);
  [[nodiscard]] Message forge_state_message(const AllianceState& state);

  Federation& federation_;
  Scheduler& scheduler_;
  Host& host_;
  Alliance& alliance_;
  Forger forger_;
  std::map<const Host*, Follower> followers_;
  /// What the adversary has put at each index, so that both followers get the same.
  std::map<std::uint64_t, decltype(consensus::PeerMessage::body)> forged_log_;
  /// The last signatures of the other replicas, which the adversary completes with its own.
  std::vector<StateCertificate> endorsements_;
};

}  // namespace zanmere::simulation
