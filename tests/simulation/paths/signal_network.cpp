#include "simulation/paths/signal_network.h"

namespace zanmere::simulation {

SignalNetwork::SignalNetwork(std::uint64_t random_seed, const PathTopology& topology,
                             HandlerFactory make_handlers)
    : LinkedNetwork(random_seed, topology), make_handlers_(std::move(make_handlers)) {
  for (PathRouter& router : routers) start_control_thread(router);
  for (std::size_t stage = 0; stage + 1 < kStageCount; ++stage)
    edit_state(stage, [](AllianceState& state) { state.active_version = kNewestVersion; });
  for (PathRouter& router : routers) restart_router(router);
  scheduler.run_for(4s);
}

void SignalNetwork::restart_router(PathRouter& router) {
  start_router(router);
  router.inputs.first_epoch = compute_first_epoch(read_clock(router).wall);
  publish_table(router);
  start_control_thread(router);
}

void SignalNetwork::publish_table(PathRouter& router) {
  router.snapshot.table =
      std::make_shared<ForwardingTable>(router.inputs, router.snapshot.table.get());
  ++router.snapshot.serial_number;
  for (std::size_t index = 0; index < router.workers.size(); ++index)
    wake_worker(router, index, {});
}

void SignalNetwork::start_control_thread(PathRouter& router) {
  const auto wake_first_worker = [this, &router] {
    if (!router.workers.empty()) wake_worker(router, 0, {});
  };
  std::unique_ptr<ControlThread>& control = controls_[&router];
  control = std::make_unique<ControlThread>(
      router.inputs, [this, &router] { schedule_poll(router); }, wake_first_worker);
  router.workers.front().forwarder->set_signal_queues(control->queues);
  control->handlers = make_handlers_(*this, router, control->signal_router);
  schedule_poll(router);
}

void SignalNetwork::edit_state(std::size_t first_stage,
                               const std::function<void(AllianceState&)>& edit) {
  std::shared_ptr<SignedState> edited;
  for (PathRouter& router : routers) {
    for (auto& [side, state] : router.inputs.states) {
      if (state->state.id[0] != first_stage) continue;
      if (!edited) {
        edited = std::make_shared<SignedState>(SignedState{.state = state->state});
        edit(edited->state);
      }
      state = edited;
      publish_table(router);
      schedule_poll(router);
    }
  }
}

SignalContext SignalNetwork::make_context(PathRouter& router) {
  schedule_poll(router);
  return {router.snapshot, read_clock(router), controls_.at(&router)->signal_router};
}

void SignalNetwork::schedule_poll(PathRouter& router, Duration delay) {
  const Duration time = scheduler.get_time() + delay;
  Duration& poll_time = controls_.at(&router)->poll_time;
  if (time >= poll_time) return;
  poll_time = time;
  scheduler.call_after(delay, [this, &router, time] {
    ControlThread& control = *controls_.at(&router);
    if (control.poll_time != time || router.workers.empty()) return;
    control.poll_time = Duration::max();
    const Instant now = read_clock(router);
    const BootTime deadline = control.signal_router.poll(ForwardingSnapshot(router.snapshot), now);
    if (deadline != BootTime::max())
      schedule_poll(router, std::max<Duration>(deadline - now.boot, 10us));
  });
}

}  // namespace zanmere::simulation
