#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "ledger/addresses/disconnection.h"
#include "registry/replica/replica_context.h"

namespace zanmere {

class ParentLink;

/// Finds out which addresses are owned by members in or below this alliance. A query goes to each
/// child that owns some of them, which answers after a query of its own.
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
  /// Returns whether `changes` register addresses about which the parent has asked. It may
  /// still withdraw them on the answer that they are unused, so the changes must wait.
  [[nodiscard]] bool is_reserved(const std::vector<Change>& changes) const;
  /// Ends the reservations whose decision has arrived. A leader calls it before `is_reserved`.
  void update_reservations(ParentLink& parent_link, BootTime now);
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
    /// The leader of `term` completes a linearizable read, a query and, if no address is used, a
    /// reservation. Each step waits until the log is applied up to `log_index`.
    std::optional<std::uint64_t> term;
    std::uint64_t read_id = 0;
    std::uint64_t log_index = 0;
    std::optional<std::uint64_t> query_id;
    bool has_reservation = false;
  };
  struct Reservation {
    RangeSet addresses;
    /// The alliance that has asked saves its decision before this time.
    BootTime decision_time;
  };

  /// Returns whether `parent` has been answered.
  bool advance_request(ParentRequest& parent, std::uint64_t term, BootTime now);
  [[nodiscard]] RangeSet merge_reservations() const;
  void store_reservations();

  ReplicaContext& context_;
  std::uint64_t last_query_id_ = 0;
  std::map<std::uint64_t, Query> queries_;
  std::list<ParentRequest> parent_requests_;
  /// The addresses that were reported as unused, until the decision on them has arrived.
  std::deque<Reservation> reservations_;
  /// The last term in which this replica has led, and taken over the ledger's reservations.
  std::optional<std::uint64_t> reservation_term_;
  BootTime next_renewal_time_;
};

}  // namespace zanmere
