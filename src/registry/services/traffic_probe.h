#pragma once

#include <map>
#include <optional>

#include "alliance/state.h"
#include "control/traffic_messages.h"
#include "control/transport.h"

namespace zanmere {

struct ReplicaContext;

/// Collects the `UnlistedTraffic` of members on trial, in and below this alliance. A query goes to
/// their routers and to each child that leads to one, which answers after a query of its own.
class TrafficProbe {
 public:
  /// The newest query that has been considered for one connection.
  using Session = std::uint64_t;

  /// How long a query for an administrator waits for routers and children that do not answer.
  static constexpr std::chrono::seconds kTimeout{2};

  /// Returns the number of a new query about the members that have unenforced `addresses`.
  [[nodiscard]] std::uint64_t start_query(const AllianceState& state, const RangeSet& addresses,
                                          BootTime now, Duration timeout = kTimeout);
  /// Returns the answers and ends the query, once all have arrived or the timeout has passed.
  [[nodiscard]] std::optional<TrafficSurvey> take_survey(std::uint64_t query_id, BootTime now);

  /// Sends the new queries for the router or child replica with `key`.
  void serve_session(const ReplicaContext& context, ConnectionId connection, const PublicKey& key,
                     Session& session) const;
  /// Throws `InputError` for an invalid name in `reply`.
  void handle_reply(const PublicKey& key, const TrafficReply& reply);
  /// Takes a request of the parent, which `poll` answers on `connection` if this replica leads.
  void handle_request(const ReplicaContext& context, ConnectionId connection,
                      const TrafficRequest& request, BootTime now);
  /// Returns the time of the next timeout.
  BootTime poll(const ReplicaContext& context, BootTime now);

 private:
  struct Respondent {
    /// That of the router or child alliance.
    std::string name;
    /// Empty for a router.
    RangeSet addresses;
  };
  struct Query {
    /// By signing key. The first answer of a child's replica stands for all three.
    std::map<PublicKey, Respondent> awaited;
    std::vector<UnlistedTraffic> traffic;
    std::vector<std::string> silent_nodes;
    Duration timeout;
    BootTime deadline;
    /// The connection and the query of a parent that has asked.
    std::optional<std::pair<ConnectionId, std::uint64_t>> parent;
  };

  std::uint64_t last_query_id_ = 0;
  std::map<std::uint64_t, Query> queries_;
};

}  // namespace zanmere
