#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "ledger/disconnection.h"
#include "registry/replica_context.h"

namespace zanmere {

/// Finds out which addresses are owned by members in or below this alliance, without writing to any
/// registry. A query goes to each child that owns some of them, which answers after a query of its
/// own.
class UsageProbe {
 public:
  /// The newest query that has been considered for one child's connection.
  using Session = std::uint64_t;

  explicit UsageProbe(ReplicaContext& context) : context_(context) {}

  /// Returns the number of a new query, which the next `serve_session` calls send.
  [[nodiscard]] std::uint64_t start_query(const RangeSet& addresses, BootTime now);
  /// Returns the answers so far, or nothing if the query has expired.
  [[nodiscard]] std::optional<AddressUsage> find_usage(std::uint64_t query_id) const;

  void serve_session(ConnectionId connection, const PublicKey& child_key, Session& session) const;
  void handle_reply(const PublicKey& child_key, const UsageReply& reply);
  /// Takes a request of the parent, which `poll` answers on `connection` if this replica leads.
  void handle_request(ConnectionId connection, const UsageRequest& request, BootTime now);
  /// Returns whether `changes` register addresses about which the parent has just asked. It may
  /// still withdraw them on the answer that they are unused, so the changes must wait.
  [[nodiscard]] bool is_reserved(const std::vector<Change>& changes) const;
  void poll(std::uint64_t term, BootTime now);

 private:
  struct Query {
    AddressUsage usage;
    BootTime expiry_time;
  };
  struct ParentRequest {
    ConnectionId connection;
    UsageRequest request;
    BootTime expiry_time;
    /// The leader of `term` completes a linearizable read, and then a query.
    std::optional<std::uint64_t> term;
    std::uint64_t read_id = 0;
    std::optional<std::uint64_t> query_id;
  };

  /// Returns whether `parent` has been answered.
  bool advance_request(ParentRequest& parent, std::uint64_t term, BootTime now);

  ReplicaContext& context_;
  std::uint64_t last_query_id_ = 0;
  std::map<std::uint64_t, Query> queries_;
  std::list<ParentRequest> parent_requests_;
  /// The requests that were answered with no used address, until they expire.
  std::deque<ParentRequest> reservations_;
};

}  // namespace zanmere
