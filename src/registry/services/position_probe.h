#pragma once

#include <map>
#include <optional>

#include "ledger/progress/confirmation_tracker.h"
#include "registry/replica/replica_context.h"

namespace zanmere {

/// Obtains through the witnesses the acknowledgements of routers that are cut off from the leader.
/// A `PositionReport` counts like an acknowledgement and an answer to a query, and its `process_id`
/// stands for the connection.
class PositionProbe {
 public:
  /// The number of the last query that a connection was considered for.
  using Session = std::uint64_t;

  /// `challenge_secret` must be known to this process only.
  PositionProbe(ReplicaContext& context, const Digest& challenge_secret)
      : context_(context), challenge_secret_(challenge_secret) {}

  /// Starts a query if one is due, and returns the time of the next.
  BootTime poll(BootTime now);
  /// Sends the current query if the holder of `key` is a witness.
  void serve_session(ConnectionId connection, const PublicKey& key, Session& session) const;
  /// Throws `InputError` for a forged report.
  void handle_report(const PositionReport& report, BootTime now);

 private:
  /// The leader's progress when it started a query.
  struct QueryContext {
    QueryRound round;
    Revision confirmed_revision;
    BootTime time;
  };

  /// An overloaded router is silent too, and each query costs it and the witnesses more than a
  /// renewal. A router is therefore asked only about as often as it answers.
  struct Backoff {
    /// A power of two, so that the queries of routers coincide.
    std::uint64_t period_ticks = 1;
    BootTime query_time;
  };

  struct Process {
    std::uint64_t id = 0;
    AcknowledgementHistory history;
  };

  /// Returns the silent routers for which the settlement of the newest revision may wait, apart
  /// from those whose `Backoff` skips this tick.
  [[nodiscard]] std::vector<PublicKey> list_awaited_routers(BootTime now) const;

  ReplicaContext& context_;
  Digest challenge_secret_;
  std::optional<PositionQuery> query_;
  std::uint64_t query_count_ = 0;
  std::uint64_t tick_count_ = 0;
  BootTime next_query_time_ = BootTime::min();
  PendingPositionQueries<QueryContext> pending_queries_;
  /// By signing key.
  std::map<PublicKey, Process> processes_;
  std::map<PublicKey, Backoff> backoffs_;
};

}  // namespace zanmere
