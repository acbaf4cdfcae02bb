#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <optional>

#include "path/failure_detector.h"
#include "tag/header.h"

namespace zanmere {

constexpr std::chrono::milliseconds kMinHeartbeatInterval{2};
constexpr std::chrono::seconds kIdleProbeInterval{10};
constexpr std::chrono::milliseconds kMinRecoveryProbeInterval{200};
/// How often a border samples its traffic, and a request for faster heartbeats than this is
/// renewed.
constexpr std::chrono::milliseconds kHeartbeatRenewalInterval{100};
/// Member routers are far more numerous, so they wake less often.
constexpr std::chrono::milliseconds kMemberSampleInterval{1000};

/// What a probe asks senders to do with a router's traffic. The values are those on the wire.
enum class Readiness : std::uint8_t {
  kUnready,  ///< Move it.
  kReady,    ///< Send it.
  kLate,     ///< Hold it, until it is known whether the router has failed or only stalled.
};

/// The payload of a probe datagram, as on the wire (docs/protocol.md).
struct ProbeMessage {
  Readiness readiness = Readiness::kUnready;
  /// Not 0 in a request, which the receiver answers at once.
  std::uint8_t request_id = 0;
  /// Not 0 in the answer to that request.
  std::uint8_t answered_request_id = 0;
  /// In a request: the heartbeat interval, or 0 for no heartbeats.
  std::uint8_t requested_interval_ms = 0;
  /// The time until the sender's next heartbeat, or 0 if it promises none.
  std::uint8_t promised_interval_ms = 0;
  /// If not 0, the message only reports the `readiness` of this sibling of the sender.
  boost::endian::big_uint32_t sibling_id = 0;
  /// The `ProbeCookie` of the pair seed that tags the datagram.
  boost::endian::big_uint32_t cookie = 0;
};

constexpr std::size_t kProbeCookieOffset = kTagHeaderSize + offsetof(ProbeMessage, cookie);

enum class SessionRole : std::uint8_t {
  kResponder,  ///< Only answers.
  kPoller,     ///< Polls slowly, because no other router could take over from the peer.
  kMonitor,    ///< Asks for heartbeats at a rate that follows the traffic to the peer.
  kSibling,    ///< Sends and asks for heartbeats at a rate that follows this router's traffic.
};

/// Both directions of the liveness protocol with one peer. A failure shows as missing heartbeats,
/// so detection does not wait for a round trip.
class LivenessSession {
 public:
  void handle_message(const ProbeMessage& message, BootTime now);

  /// Adapts the heartbeat interval to the growth of `total_packet_count`.
  void sample_traffic(std::uint64_t total_packet_count, BootTime now);
  /// Makes the next request due at most `delay` after the last one.
  void expedite_request(Duration delay) noexcept {
    latest_request_time_ = std::min(latest_request_time_, request_time_ + delay);
  }
  void set_role(SessionRole role) noexcept { role_ = role; }

  /// Applies expired deadlines and returns the message to send, if one is due or `readiness` has
  /// changed. The caller must have passed every message received before `now` to `handle_message`.
  [[nodiscard]] std::optional<ProbeMessage> poll(Readiness readiness, BootTime now);
  [[nodiscard]] BootTime get_next_poll_time() const;
  /// Reports are due at a limited rate while a sibling that has been ready is late or suspect. One
  /// is due at once when a sibling that was reported as late is so no longer.
  [[nodiscard]] BootTime get_next_report_time() const;
  /// Returns what to report, and schedules the next report.
  [[nodiscard]] Readiness take_report(BootTime now);

  [[nodiscard]] FailureDetector& get_detector() noexcept { return detector_; }
  /// Returns whether the peer has been heard and is not dead, or nothing while that is unknown.
  [[nodiscard]] std::optional<bool> is_reachable() const;

 private:
  [[nodiscard]] Readiness get_report() const;
  [[nodiscard]] BootTime get_next_request_time() const;
  void add_request(ProbeMessage& message, BootTime now);
  void add_heartbeat(ProbeMessage& message, BootTime now);

  SessionRole role_ = SessionRole::kResponder;
  FailureDetector detector_;
  bool has_been_heard_ = false;

  // The reports of the peer's failure to other routers.
  Readiness last_report_ = Readiness::kReady;
  BootTime report_time_;
  Duration report_interval_{};

  // The probe interval that the last sample of the traffic calls for.
  Duration interval_ = kIdleProbeInterval;
  BootTime sample_time_;
  std::uint64_t sampled_packet_count_ = 0;
  /// The interval while the peer is not live. It grows on an idle router, which takes no samples:
  /// otherwise an overload would multiply the probes by 50 (journal/overload.md).
  Duration recovery_interval_ = kMinRecoveryProbeInterval;

  // This router's last request, and the limit for its next.
  std::uint8_t request_id_ = 0;
  BootTime request_time_;
  Duration round_trip_time_ = kHeartbeatRenewalInterval;
  BootTime latest_request_time_ = BootTime::max();

  // What this router must send to the peer.
  std::uint8_t unanswered_request_id_ = 0;
  BootTime peer_request_time_;
  Readiness announced_readiness_ = Readiness::kUnready;
  std::uint8_t requested_interval_ms_ = 0;
  BootTime heartbeat_time_ = BootTime::max();
};

}  // namespace zanmere
