#include "router/signal_service.h"

#include "platform/clock.h"

namespace zanmere {

SignalService::SignalService(EventLoop& loop, DataPlane& data_plane, const PublicKey& signing_key)
    : loop_(loop), data_plane_(data_plane), router_(data_plane.get_signal_queues(), signing_key) {
  loop.handle_notifications(data_plane.get_signal_notifier(), [this] { poll(); });
}

SignalContext SignalService::make_context() {
  data_plane_.get_signal_notifier().notify();
  return {data_plane_.get_snapshot(), read_clocks(), router_};
}

void SignalService::poll() {
  // A handler may publish a new snapshot, which frees the current one.
  const ForwardingSnapshot snapshot = data_plane_.get_snapshot();
  const Instant now = read_clocks();
  const BootTime deadline = router_.poll(snapshot, now);
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  loop_.call_after(deadline - now.boot, [this, deadline] {
    if (deadline != timer_deadline_) return;
    timer_deadline_ = BootTime::max();
    poll();
  });
}

void SignalService::add_metrics(Metrics& metrics) const {
  const SignalQueues& queues = data_plane_.get_signal_queues();
  for (const auto& [outcome, counters] : {std::pair("sent", &queues.sent_counts),
                                          {"received", &queues.received_counts},
                                          {"throttled", &queues.throttled_counts},
                                          {"refused", &queues.refused_counts}}) {
    for (std::size_t index = 0; index < kSignalTraits.size(); ++index) {
      metrics.add_sample("zanmere_signals_total", "Control messages between routers, by outcome.",
                         (*counters)[index].get_value(),
                         {{"kind", std::string(kSignalTraits[index].name)}, {"outcome", outcome}});
    }
  }
}

}  // namespace zanmere
