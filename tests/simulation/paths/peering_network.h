#pragma once

#include "peering/offer_checker.h"
#include "peering/peering_agent.h"
#include "simulation/paths/signal_network.h"

namespace zanmere::simulation {

/// A network whose first and last member are direct peers. Each region has one further member. The
/// first member owns 10.1.0.0/24, and the last one 10.2.0.0/24.
class PeeringNetwork : public SignalNetwork {
 public:
  static constexpr std::size_t kLastStage = kStageCount - 1;

  /// Returns once the path is direct.
  PeeringNetwork(std::uint64_t random_seed, std::size_t member_router_count,
                 std::uint32_t max_worker_count = 3);

  /// Returns the routers of the first or the last member.
  [[nodiscard]] std::vector<PathRouter*> list_routers(std::size_t stage);
  [[nodiscard]] PeeringAgent& get_agent(const PathRouter& router) {
    return get_handlers<Handlers>(router).agent;
  }
  /// Returns the entry for the member at `stage`.
  [[nodiscard]] PeerConfig make_peer_config(std::size_t stage);
  void set_peers(PathRouter& router, const std::vector<PeerConfig>& peers);
  /// Edits the first or the last member in the state of its region.
  void edit_member(std::size_t stage, const std::function<void(Participant&)>& edit);

  /// Returns "direct" or the cause, for the first peer of `router`.
  [[nodiscard]] std::string_view describe_path(const PathRouter& router);
  /// Returns the packets that the borders have forwarded, each once for each border.
  [[nodiscard]] std::uint64_t count_border_packets() const;
  /// Sends 1,000 packets per second in each direction, between random routers of the two members.
  void exchange_packets(Duration duration);

  [[nodiscard]] static bool is_direct(const Transmission& sent) {
    return sent.sender.stage % kLastStage == 0 &&
           sent.sender.stage + sent.receiver.stage == kLastStage;
  }

 private:
  struct Handlers {
    PeeringAgent agent;
    OfferDeadlines deadlines{/*is_border=*/true};
    OfferChecker checker{[this](Side) -> OfferDeadlines& { return deadlines; }};
  };

  static std::shared_ptr<void> make_handlers(SignalNetwork& network, PathRouter& router,
                                             SignalRouter& signal_router);
};

}  // namespace zanmere::simulation
