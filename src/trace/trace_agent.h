#pragma once

#include <deque>
#include <map>

#include "filter/filter_table.h"
#include "signaling/signal_router.h"
#include "trace/trace_messages.h"

namespace zanmere {

struct TraceHop {
  HopReport report;
  Duration round_trip{};
};

/// The routers that have answered one request without a gap, the own one first.
using TracePath = std::vector<TraceHop>;

/// Starts a member's traces, and answers and forwards those of others (docs/monitoring.md).
///
/// A request takes the path of a packet, and each router answers it. The replies return along that
/// path, by a label that each router keeps for a few seconds. They thus need no route to the
/// source.
class TraceAgent final : public SignalHandler {
 public:
  /// Adds itself to `router`, which must outlive it. `secret` must be random.
  TraceAgent(SignalRouter& router, const Secret& secret);

  void set_contact(std::optional<std::string> contact) { contact_ = std::move(contact); }

  /// Returns the number of the new trace. Throws `InputError` for an invalid flow, or for a limit.
  [[nodiscard]] std::uint64_t start_trace(const SignalContext& context, const FlowFields& flow);
  /// Returns nothing while the trace runs. Throws `InputError` if `number` is unknown, which it
  /// becomes when this method has returned the path, or after a minute.
  [[nodiscard]] std::optional<TracePath> take_path(std::uint64_t number);

  void handle_signal(const SignalContext& context, const Peer& sender,
                     const Signal& signal) override;
  [[nodiscard]] bool accept_transit(const SignalContext& context, const Peer& sender,
                                    Signal& signal) override;
  void handle_drop(const SignalContext& context, const Peer& sender, const Signal& signal,
                   DropReason reason) override;
  [[nodiscard]] BootTime poll(const SignalContext& context) override;

 private:
  struct Attempt {
    TraceLabel label = 0;
    BootTime send_time;
    /// By position, in which the own router has 0.
    std::map<std::size_t, TraceHop> hops;

    [[nodiscard]] TracePath get_path() const;
  };

  struct Trace {
    FlowFields flow;
    std::vector<Attempt> attempts;
    /// When the next attempt is due, or the trace ends, or its result is discarded.
    BootTime deadline;
    std::optional<TracePath> result;
  };

  /// Where the replies to a forwarded request go.
  struct ReturnPath {
    PeerKey previous_hop;
    TraceLabel previous_label = 0;
    std::size_t reply_count = 0;
  };

  [[nodiscard]] TraceLabel generate_label();
  [[nodiscard]] HopReport make_report(const SignalContext& context, Verdict verdict) const;
  void send_reply(const SignalContext& context, const Peer& sender, TraceLabel label,
                  Verdict verdict) const;
  /// Gives the request in `signal` a new label, whose replies go to `sender`.
  void replace_label(const SignalContext& context, const Peer& sender, Signal& signal);
  void handle_request(const SignalContext& context, const Peer& sender, const Signal& signal);
  void handle_reply(const SignalContext& context, TraceReply reply);
  void start_attempt(const SignalContext& context, Trace& trace);
  static void finish_trace(Trace& trace, TracePath path, BootTime now);

  Secret secret_;
  std::uint64_t label_count_ = 0;
  std::optional<std::string> contact_;
  std::map<std::uint64_t, Trace> traces_;
  /// The state of the rate limit on the own requests.
  BootTime refill_time_;
  std::map<TraceLabel, ReturnPath> return_paths_;
  /// Their labels, in the order of these end times.
  std::deque<std::pair<BootTime, TraceLabel>> return_path_ends_;
};

}  // namespace zanmere
