#pragma once

#include "forward/forwarding_snapshot.h"
#include "net/datagram_writer.h"

namespace zanmere {

/// Runs the liveness sessions of one router and publishes each peer's health to the workers.
///
/// A busy router sends fast heartbeats to its siblings, and they report its silence to every peer.
/// So a failure is detected in milliseconds even by peers that send too little to watch it closely.
/// Probes use the corrected clock, so that peers hear a router withdraw when its own clock steps.
class PeerMonitor {
 public:
  /// All methods but `get_failover_count` are for the thread with `thread_index`.
  explicit PeerMonitor(std::size_t thread_index) : thread_index_(thread_index) {}

  /// Authenticates a datagram and passes it to its session. Returns the reason if its rejection is
  /// to be counted.
  [[nodiscard]] std::optional<DropReason> accept_probe(const ForwardingSnapshot& snapshot,
                                                       ByteView datagram, Instant now);

  /// Adapts the heartbeat rates. Call it periodically while there is traffic.
  static void sample_traffic(const ForwardingTable& table, std::uint64_t forwarded_count,
                             BootTime now);

  /// Writes the probes that are due, and returns when to poll again. The caller must have passed
  /// every probe received before `now` to `accept_probe`.
  BootTime poll_sessions(const ForwardingSnapshot& snapshot, bool is_ready, Instant now,
                         DatagramWriter& writer);

  /// Returns how often flows have moved away from a router that failed.
  [[nodiscard]] std::uint64_t get_failover_count() const { return failover_count_.get_value(); }

 private:
  /// A sibling's silence may instead be a failure of this router's own reception, so reports
  /// are sent only while that works.
  enum class Reception : std::uint8_t {
    kWorking,
    kUnconfirmed,  ///< Nothing arrives and a sibling is late. The router announces that it is late.
    kFailed,       ///< No sibling is live either. The router announces that it is not ready.
  };

  void report_sibling(const ForwardingTable& table, const Peer& sibling, Instant now,
                      DatagramWriter& writer) const;
  void write_probe(const Peer& peer, ProbeMessage message, WallTime now,
                   DatagramWriter& writer) const;
  /// Asks every peer for an answer, if no probe has arrived recently.
  void check_reception(const ForwardingTable& table, BootTime now);
  void expedite_requests(const ForwardingTable& table, Duration delay, BootTime now);
  void publish_health(const ForwardingTable& table, const Peer& peer, BootTime now);

  std::size_t thread_index_;
  BootTime next_poll_time_ = BootTime::max();
  Reception reception_ = Reception::kWorking;
  BootTime last_probe_time_;
  Counter failover_count_;
};

}  // namespace zanmere
