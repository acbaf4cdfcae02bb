#pragma once

#include <list>
#include <map>

#include "control/alliance_agent.h"
#include "control/attestation_relay.h"
#include "control/client_table.h"

namespace zanmere {

/// A primary witness's service to the routers of its alliances: it relays states, attests its own,
/// and relays the signed attestations of auxiliary witnesses, which accept no connections.
class WitnessServer {
 public:
  /// `agents` and `transport` must outlive the object.
  WitnessServer(std::list<AllianceAgent>& agents, Transport& transport)
      : agents_(agents), transport_(transport), clients_(transport) {}

  void handle_accept(ConnectionId connection, const PublicKey& key, BootTime now);
  void handle_message(ConnectionId connection, ByteView message, Instant now);
  void handle_close(ConnectionId connection);
  /// Sends the router's own requests and newer states, and closes the connections that are idle or
  /// no longer authorized. Returns the time of the next timeout.
  BootTime poll(BootTime now);
  /// The next `poll` sends `notice` to the clients of `agent`, if it has changed.
  void set_grant_notice(const AllianceAgent& agent, GrantNotice notice);
  void set_repeated_time_end(WallTime time) { repeated_time_end_ = time; }

 private:
  struct Session {
    /// Null until the client has sent `Watch` or `Standby`.
    AllianceAgent* agent = nullptr;
    ProtocolVersion supported_version = 0;
    StateFeed feed;
    GrantNotice sent_notice;
    /// When `request_states` last asked this client.
    BootTime state_request_time = BootTime::min();
    /// How many answers each auxiliary witness may still send to this client.
    std::map<PublicKey, int> awaited_counts;
  };
  using Client = ClientTable<Session>::Client;

  /// Throws `InputError` for a message that the client may not send.
  void dispatch_message(ConnectionId connection, Client& client, const Message& message,
                        Instant now);
  [[nodiscard]] AllianceAgent* find_agent(const AllianceId& alliance);
  /// Returns the connections of the auxiliary witnesses, with their keys.
  [[nodiscard]] std::map<ConnectionId, PublicKey> list_auxiliary_clients(
      const AllianceAgent& agent) const;
  /// Sends `request` to the connected auxiliary witnesses, and returns their keys.
  std::vector<PublicKey> broadcast_request(const AllianceAgent& agent,
                                           const AttestationRequest& request);
  void relay_request(ConnectionId connection, Client& requester, const Digest& challenge,
                     BootTime now);
  void relay_attestation(const Client& witness, const Attestation& attestation, BootTime now);
  BootTime poll_relay(AllianceAgent& agent, BootTime now);
  void relay_position_query(const AllianceAgent& agent, const PositionQuery& query);
  /// In each alliance whose registry is overdue, asks some clients on standby for a newer state.
  /// Those still reach the registry, so they may have a removal that no witness server has.
  void request_states(BootTime now);
  /// Returns whether `client` supports the active version, and tells it if it does not.
  bool check_version(ConnectionId connection, const Client& client);
  void deny_access(ConnectionId connection);

  std::list<AllianceAgent>& agents_;
  Transport& transport_;
  ClientTable<Session> clients_;
  std::map<const AllianceAgent*, AttestationRelay> relays_;
  const AllianceAgent* notice_agent_ = nullptr;
  GrantNotice notice_;
  WallTime repeated_time_end_;
  RateLimiter<PublicKey> request_limiter_;
  RateLimiter<PublicKey> query_limiter_;
  BootTime next_state_request_time_ = BootTime::min();
};

}  // namespace zanmere
