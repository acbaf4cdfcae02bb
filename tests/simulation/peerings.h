#pragma once

#include "peering/offer_checker.h"
#include "peering/peering_agent.h"
#include "simulation/federation.h"

namespace zanmere::simulation {

/// Makes members direct peers, and runs the offers of all routers. It throws `Violation` if a
/// router uses an offer for too long.
///
/// Signals pass from one control thread to the next with the delay, loss and cuts of the network.
/// `tests/simulation/paths` covers their way through the workers. Members ignore their own leases.
class Peerings {
 public:
  /// `percent` of the pairs of members become peers, including members that join later.
  Peerings(Federation& federation, unsigned percent);
  Peerings(const Peerings&) = delete;

  /// Makes the offers of `router` ignore the changes of its state for `duration`.
  void freeze_offers(const RouterHost& router, Duration duration);
  /// Returns the addresses for which `router` has a valid offer of `member`.
  [[nodiscard]] static RangeSet get_offered_addresses(const RouterHost& router,
                                                      std::string_view member);
  /// Checks that all registered peers in different alliances have each other's offers.
  void check_convergence() const;

  /// No signal is sent to these.
  std::set<const RouterHost*> excluded_routers;

 private:
  /// The handlers of one process.
  struct Process {
    Process(RouterHost& host, Scheduler& scheduler);

    ReceiverNonce nonce;
    SignalQueues queues{/*is_border=*/false, [] {}, [] {}};
    SignalRouter signal_router;
    PeeringAgent agent;
    OfferChecker checker;
    std::vector<PeerConfig> peers;
    std::shared_ptr<const ForwardingTable> frozen_table;
    Duration freeze_end_time{};
  };

  void run_timers();
  /// Returns null unless `host` runs and is not paused.
  Process* find_process(RouterHost& host);
  [[nodiscard]] std::vector<PeerConfig> list_peers(const RouterHost& host) const;
  void poll_process(RouterHost& host, Process& process);
  void transmit_signal(RouterHost& sender, const ForwardingTable& table,
                       const QueuedSignal& signal);
  void check_offers(const RouterHost& router) const;

  Federation& federation_;
  Scheduler& scheduler_;
  unsigned percent_;
  std::uint64_t tick_count_ = 0;
  std::map<const RouterHost*, std::unique_ptr<Process>> processes_;
};

}  // namespace zanmere::simulation
