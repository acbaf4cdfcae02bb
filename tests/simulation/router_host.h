#pragma once

#include "control/router_agent.h"
#include "forward/forwarder.h"
#include "simulation/alliance.h"
#include "support/memory_port.h"

namespace zanmere::simulation {

struct RouterSide {
  Side side = Side::kUpper;
  Alliance* alliance = nullptr;
  /// The descriptor in the host's configuration, which is written at its first start.
  std::optional<AllianceDescriptor> descriptor;
  /// What the disk has held, oldest first. The last is the installed state.
  std::vector<SignedStatePointer> states{nullptr};

  /// Requires that the router has a lease.
  [[nodiscard]] const AllianceState& get_state() const { return states.back()->state; }
};

/// A router process. It starts with its current disk, an older one or an empty one.
class RouterHost final : public Host, private Enforcer {
 public:
  /// Called whenever the router's state or lease changes.
  using Observer = std::function<void(const RouterHost&)>;

  /// `lower` is null for a member router.
  RouterHost(Network& network, std::string host_name, std::string participant_name, Alliance& upper,
             Alliance* lower, Observer observer);

  /// Makes a new key the router's newest, and returns its public half.
  PublicKey generate_exchange_key();
  /// Changes the configuration, and reloads it if the process runs.
  void set_passes_until_enrolled(bool value);

  /// These two require a running process.
  void set_direct_peers(std::shared_ptr<const DirectPeers> peers);
  [[nodiscard]] OfferDeadlines& get_offer_deadlines(Side side) {
    return agent_->get_offer_deadlines(side);
  }
  [[nodiscard]] const ForwardingSnapshot& get_snapshot() const { return snapshot_; }

  /// Returns what the packet path sends for one input. Only a faulty router `ignores_lease`.
  std::vector<PortOutput> forward_datagram(Origin origin, ByteView bytes,
                                           bool ignores_lease = false);
  /// Returns the drops for all reasons up to that of a replay.
  [[nodiscard]] std::uint64_t count_rejected_datagrams() const;
  /// Tags `packet` for a random peer with a valid key, whatever its addresses are. It knows the
  /// peer's current nonce, and its timestamp is `age` old.
  std::optional<PortOutput> forge_datagram(ByteView packet, Duration age = {});
  /// Puts a record of the next release in front of the packets of this router's `datagram`.
  void insert_optional_record(PortOutput& datagram) const;

  [[nodiscard]] RouterDescriptor get_descriptor() const;
  /// The upper side is the first.
  [[nodiscard]] const std::vector<RouterSide>& get_sides() const { return sides_; }
  [[nodiscard]] bool is_border() const { return sides_.size() == 2; }
  /// Returns whether all of its alliances list the router and are part of the federation.
  [[nodiscard]] bool is_registered() const;
  [[nodiscard]] bool has_lease() const;
  /// Requires a running process.
  [[nodiscard]] std::vector<AllianceAgentStatus> get_status() const { return agent_->get_status(); }
  /// Returns the lease deadline in true time. Requires `has_lease()`.
  [[nodiscard]] Duration get_lease_end_time() const;

  /// The member or alliance that the router represents on its upper side.
  const std::string participant;
  bool is_revoked = false;
  /// If false, the disk may be old after a restart, but not empty.
  bool may_lose_disk = true;
  /// When an administrator was told that the router's removal is complete.
  std::optional<Duration> removal_time;

 private:
  ControlNode& create_node() override;
  void install_state(Side side, const SignedStatePointer& state) override;
  void set_authorization(const Authorization& authorization) override;
  /// Stands for the router's own announcement, which needs a timer of the packet path. Those run
  /// only with input here. `NonceTest` covers the real one, and its loss.
  void announce_nonce() const;

  Observer observer_;
  std::vector<RouterSide> sides_;
  TableInputs table_inputs_;
  ForwardingSnapshot snapshot_;
  ForwardingCounters counters_;
  MemoryPort port_;
  std::optional<Forwarder> forwarder_;
  std::optional<RouterAgent> agent_;
};

}  // namespace zanmere::simulation
