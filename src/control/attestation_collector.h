#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "control/transport.h"
#include "control/witness_messages.h"

namespace zanmere {

/// Stands for the router's own witness server.
constexpr ConnectionId kLocalConnection{0};

/// A connection to a witness server that has answered on it.
struct WitnessConnection {
  PublicKey key;
  ConnectionId connection;
  /// When the last request was sent that the server has answered with an installed version.
  std::optional<BootTime> attestation_time;
};

/// Finds the time at which a quorum of witnesses had nothing newer than a router's state. While the
/// witnesses that the router reaches directly are no quorum, it asks the auxiliary ones through one
/// server after another. Once every server has failed, it backs off exponentially.
class AttestationCollector {
 public:
  /// `random_seed` must differ between the processes of one router.
  AttestationCollector(const SigningKey& own_key, Duration renewal_interval,
                       std::uint64_t random_seed);

  void set_state(const AllianceState& state);
  void set_renewal_interval(Duration interval) { renewal_interval_ = interval; }
  [[nodiscard]] const std::vector<Witness>& get_witnesses() const { return witnesses_; }

  /// Ignores an attestation that is invalid or was not requested on `connection`.
  void handle_attestation(ConnectionId connection, const Attestation& attestation);
  /// Does the same, and verifies only as many signatures as a quorum needs.
  void handle_attestations(ConnectionId connection, const SharedAttestations& shared);

  struct Result {
    std::optional<BootTime> quorum_time;
    BootTime next_deadline = BootTime::max();
    /// The caller sends it on `connection`.
    std::optional<AttestationRequest> request;
    ConnectionId connection{};
  };
  /// Call it while the registry is overdue, which it has been since `start_time`. `has_own_vote`
  /// says whether this router may attest.
  Result poll(std::span<const WitnessConnection> connections, bool has_own_vote,
              BootTime start_time, BootTime now);

 private:
  struct Request {
    Digest challenge;
    ConnectionId connection;
    BootTime time;
    /// Each witness costs at most one signature check per request.
    std::set<PublicKey> answered_keys;
  };

  /// A witness had nothing newer than `version` at some moment after `time`.
  struct Evidence {
    Version version;
    BootTime time = BootTime::min();
  };

  using Times = std::map<PublicKey, BootTime>;
  /// Returns `BootTime::min()` if `times` has no quorum.
  [[nodiscard]] BootTime find_quorum_time(const Times& times) const;
  /// Adds the witnesses that have attested an installed version, unless `times` has them.
  [[nodiscard]] Times add_evidence(Times times) const;
  [[nodiscard]] bool has_quorum(const Request& request) const;
  /// Returns null unless this router has sent `received` on `connection`.
  [[nodiscard]] Request* find_request(ConnectionId connection, const AttestationRequest& received);
  void record_attestation(Request& request, const Attestation& attestation, AttestationKind kind);
  /// Returns how long `request` has to bring a quorum.
  [[nodiscard]] Duration compute_timeout(const Request& request, std::size_t server_count) const;

  PublicKey own_key_;
  Duration renewal_interval_;
  /// Known to this process only. Each challenge is derived from it.
  Digest challenge_secret_;
  std::uint64_t request_count_ = 0;
  /// Selects the server of the next request. It advances while requests bring no quorum.
  std::uint64_t server_index_ = 0;
  /// Spreads the routers over the servers, unless those share their rounds.
  std::uint64_t server_offset_;
  /// The consecutive requests without a quorum before the last one.
  std::size_t failure_count_ = 0;
  bool are_rounds_shared_ = false;
  /// The witnesses that need no relay, as of the last `poll`.
  Times direct_times_;
  AllianceId alliance_{};
  Version version_;
  std::vector<Witness> witnesses_;
  std::deque<Request> requests_;
  std::map<PublicKey, Evidence> evidence_;
};

}  // namespace zanmere
