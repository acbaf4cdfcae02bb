#pragma once

#include <functional>
#include <map>

#include "alliance/state.h"
#include "control/health_messages.h"

namespace zanmere {

/// Collects the `RouterHealth` of an alliance's routers for `alliance status`. Routers send nothing
/// unless they are asked.
class HealthProbe {
 public:
  /// The newest query that has been considered for one connection.
  using Session = std::uint64_t;

  /// How long a query waits for a connected router that does not answer.
  static constexpr std::chrono::seconds kTimeout{2};

  /// Returns the number of a new query for the holder of `client_key`. Only an administrator of the
  /// whole alliance gets the routers of other participants than its own and the edge. The query
  /// waits only for the routers whose signing key satisfies `can_answer`.
  [[nodiscard]] std::uint64_t start_query(const AllianceState& state, const PublicKey& client_key,
                                          const std::function<bool(const PublicKey&)>& can_answer,
                                          BootTime now);
  /// Returns the records and ends the query, once all answers have arrived or `kTimeout` has
  /// passed.
  [[nodiscard]] std::optional<std::vector<HealthRecord>> take_records(std::uint64_t query_id,
                                                                      BootTime now);

  /// Returns the requests that are due on a connection of the holder of `key`.
  [[nodiscard]] std::vector<HealthRequest> take_requests(const PublicKey& key,
                                                         Session& session) const;
  void handle_reply(const PublicKey& key, const HealthReply& reply);
  /// Returns the time of the next timeout.
  BootTime poll(BootTime now);

 private:
  struct Query {
    std::vector<HealthRecord> records;
    /// The index in `records`, by signing key.
    std::map<PublicKey, std::size_t> awaited;
    BootTime deadline;
  };

  std::uint64_t last_query_id_ = 0;
  std::map<std::uint64_t, Query> queries_;
};

}  // namespace zanmere
