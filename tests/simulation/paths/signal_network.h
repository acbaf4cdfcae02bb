#pragma once

#include <map>

#include "signaling/signal_router.h"
#include "simulation/paths/linked_network.h"

namespace zanmere::simulation {

/// A network with the newest protocol version, whose routers also run their control threads' end of
/// the signals.
class SignalNetwork : public LinkedNetwork {
 public:
  /// Runs at each start of a router's process. The result owns the handlers that it has added.
  using HandlerFactory =
      std::function<std::shared_ptr<void>(SignalNetwork&, PathRouter&, SignalRouter&)>;

  /// Returns once the routers are ready.
  SignalNetwork(std::uint64_t random_seed, const PathTopology& topology,
                HandlerFactory make_handlers);

  void restart_router(PathRouter& router);
  /// Derives the router's table from its inputs, and wakes its workers.
  void publish_table(PathRouter& router);
  /// Makes the control thread hang until the router restarts.
  void stop_control_thread(const PathRouter& router) {
    controls_.at(&router)->poll_time = Duration::min();
  }
  /// Applies `edit` to the state of the alliance that joins `first_stage` and the next stage.
  void edit_state(std::size_t first_stage, const std::function<void(AllianceState&)>& edit);

  /// For a call of a handler of `router`. It also schedules a poll.
  [[nodiscard]] SignalContext make_context(PathRouter& router);
  template <typename Handlers>
  [[nodiscard]] Handlers& get_handlers(const PathRouter& router) {
    return *static_cast<Handlers*>(controls_.at(&router)->handlers.get());
  }
  void schedule_poll(PathRouter& router, Duration delay = {});

 private:
  struct ControlThread {
    ControlThread(const TableInputs& inputs, std::function<void()> wake_control_thread,
                  std::function<void()> wake_first_worker)
        : queues(inputs.is_border, std::move(wake_control_thread), std::move(wake_first_worker)),
          signal_router(queues, inputs.signing_key) {}

    SignalQueues queues;
    SignalRouter signal_router;
    std::shared_ptr<void> handlers;
    Duration poll_time = Duration::max();
  };

  void start_control_thread(PathRouter& router);

  HandlerFactory make_handlers_;
  std::map<const PathRouter*, std::unique_ptr<ControlThread>> controls_;
};

}  // namespace zanmere::simulation
