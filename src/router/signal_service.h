#pragma once

#include "platform/event_loop.h"
#include "platform/metrics.h"
#include "router/data_plane.h"
#include "signaling/signal_router.h"

namespace zanmere {

/// Runs a router's `SignalRouter` and its handlers on the event loop.
class SignalService {
 public:
  /// `loop` and `data_plane` must outlive the service.
  SignalService(EventLoop& loop, DataPlane& data_plane, const PublicKey& signing_key);

  void add_handler(SignalHandler& handler, std::initializer_list<SignalKind> kinds) {
    router_.add_handler(handler, kinds);
  }
  [[nodiscard]] SignalRouter& get_router() noexcept { return router_; }
  /// For a call of a handler from elsewhere, such as a command. It also schedules a poll. The
  /// result is valid until the data plane's next change.
  [[nodiscard]] SignalContext make_context();
  /// Polls the handlers at once.
  void poll();
  void add_metrics(Metrics& metrics) const;

 private:
  EventLoop& loop_;
  DataPlane& data_plane_;
  SignalRouter router_;
  /// That of the earliest pending timer.
  BootTime timer_deadline_ = BootTime::max();
};

}  // namespace zanmere
