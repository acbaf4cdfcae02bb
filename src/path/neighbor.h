#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "path/selection/detour.h"
#include "path/selection/next_hop_selector.h"
#include "path/stream/channel.h"
#include "path/stream/class_streams.h"
#include "rules/forwarding_table.h"
#include "rules/key_cache.h"

namespace zanmere {

/// Identifies a neighbor across forwarding tables.
using NeighborKey = std::pair<Side, RouterId>;

/// What one worker knows about one peer. `NeighborTable` creates it and its channels.
class Neighbor {
 public:
  /// Returns the entry of the current forwarding table.
  [[nodiscard]] const Peer& get_peer() const noexcept { return *peer_; }
  [[nodiscard]] NeighborKey get_key() const noexcept { return key_; }
  /// Returns the route to the peer's participant or, for a sibling, to the peer alone. It has no
  /// routers if this router lacks a sending key for the peer.
  [[nodiscard]] Route& get_route() const noexcept { return *route_; }

  /// Returns 0 until the peer's endpoint has acknowledged a probe.
  [[nodiscard]] std::uint8_t get_worker_count() const noexcept { return worker_count_; }
  /// Returns how many paths each channel uses while they work. It is a power of 2.
  [[nodiscard]] unsigned get_path_count() const noexcept { return path_count_; }
  /// Returns null unless the channel that carries `lane` may be sent packets.
  [[nodiscard]] Channel* find_usable_channel(std::uint8_t lane) const noexcept {
    if (worker_count_ == 0) return nullptr;
    Channel* channel = channels_.data()[worker_count_ == 1 ? 0 : lane % worker_count_].get();
    return channel->outgoing.is_down() ? nullptr : channel;
  }
  /// Returns the channel to each of the peer's current workers.
  [[nodiscard]] std::span<const std::unique_ptr<Channel>> get_channels() const noexcept {
    return {channels_.data(), worker_count_};
  }
  /// Also returns the channels to its former and unconfirmed workers. Some elements may be null.
  [[nodiscard]] std::span<const std::unique_ptr<Channel>> get_all_channels() const noexcept {
    return {channels_.data(), channels_.size()};
  }

  /// Returns whether no probe to the endpoint has been answered or has timed out yet.
  [[nodiscard]] bool is_unprobed() const noexcept { return worker_count_ == 0 && !failure_time_; }
  /// Returns the readiness that the peer's latest acknowledgement stated.
  [[nodiscard]] bool is_ready() const noexcept { return is_ready_; }
  [[nodiscard]] Health get_health() const noexcept;
  /// Returns whether the rate of one of the channels is limited.
  [[nodiscard]] bool is_limited() const noexcept {
    return std::ranges::any_of(get_channels(), &Channel::is_limited);
  }
  /// Returns whether one of the channels drops the excess of a lasting overload.
  [[nodiscard]] bool is_overloaded(BootTime now) const noexcept {
    return std::ranges::any_of(get_channels(), [&](const std::unique_ptr<Channel>& channel) {
      return channel->backlog.is_overloaded(now);
    });
  }
  /// Returns whether a member's router must pass diverted packets to this sibling. Skipping it can
  /// duplicate them, so they wait while it is unprobed, and until probes have confirmed a failure.
  [[nodiscard]] bool is_in_ring() const noexcept;
  /// Returns when a channel went down, if the peer has acknowledged nothing new since.
  [[nodiscard]] std::optional<BootTime> get_failure_time() const noexcept { return failure_time_; }
  /// Returns the `retention_time` that the peer asks for, in `kRetentionTimeUnit`.
  [[nodiscard]] std::uint8_t get_retention_time() const noexcept { return retention_time_; }
  [[nodiscard]] BootTime get_last_probe_time() const noexcept { return last_probe_time_; }
  [[nodiscard]] BootTime get_last_reception_time() const noexcept { return last_reception_time_; }

  void record_probe(BootTime now) noexcept { last_probe_time_ = now; }
  void record_delivered_bytes(std::uint64_t size) noexcept { delivered_size_ += size; }
  void record_reception(BootTime now) noexcept { last_reception_time_ = now; }
  /// `is_current` is that of `OutgoingStream::Progress`. Only then does a failure end.
  void record_acknowledgement(const AcknowledgementHeader& header, bool is_current) noexcept;
  /// Follows each acknowledgement of new datagrams. `send_time` is that of the oldest.
  void record_acknowledgement_delay(BootTime send_time, BootTime now) noexcept;
  /// Follows each timeout on a channel that is down. Publishes that the peer is unreachable once it
  /// has also left polls unanswered, and answered no worker, for a second or, if starved, three.
  void record_silence(BootTime now) noexcept;
  /// Follows each acknowledgement, whichever stream it covers.
  void publish_answer(const AcknowledgementHeader& header, BootTime now) const noexcept;
  /// Must precede the encoding of each poll.
  void record_poll(BootTime now) noexcept;
  /// Publishes that the peer is reachable if `header` answers a poll.
  void record_poll_answer(const AcknowledgementHeader& header) noexcept;
  /// Makes `reachability` visible to the other threads, for readiness and status.
  void publish_reachability(Reachability reachability) const noexcept;

  /// Acknowledgements overtake data, so those of all channels form a stream of their own.
  [[nodiscard]] std::uint64_t get_acknowledgement_stream_number() const noexcept {
    return acknowledgement_stream_number_;
  }
  [[nodiscard]] StreamPosition take_acknowledgement_position() noexcept {
    return acknowledgement_position_++;
  }

  /// These return whether the peer or this worker, or both, were often late at the last
  /// acknowledgement. A timeout is then probably false.
  [[nodiscard]] bool is_starved() const noexcept {
    return is_late_ || quality.is_own_worker_starved();
  }
  [[nodiscard]] bool are_both_starved() const noexcept {
    return is_late_ && quality.is_own_worker_starved();
  }
  /// Returns after how long a silence of the peer counts as a failure.
  [[nodiscard]] Duration get_failure_timeout() const noexcept;

  PathQuality quality;
  StallAllowance stall_allowance;
  SiblingReports sibling_reports;
  ClassStreams class_streams;
  KeyCache keys;
  /// The `PeerState::nonce` in the header templates of the channels.
  ReceiverNonce nonce = kNoNonce;
  /// The own nonce that `Prober::announce_nonce` has sent last.
  ReceiverNonce announced_nonce = kNoNonce;
  /// For a direct peer: the consecutive polls of `DirectPaths` that have found heavy loss.
  std::uint8_t lossy_poll_count = 0;

 private:
  friend class NeighborTable;

  struct SentPoll {
    BootTime send_time;
    StreamPosition position;
  };

  const Peer* peer_ = nullptr;
  Route* route_ = nullptr;
  /// All channels below this index exist.
  std::uint8_t worker_count_ = 0;
  std::uint8_t path_count_ = 1;
  bool is_ready_ = false;
  bool is_late_ = false;
  std::uint8_t retention_time_ = 0;
  /// By the index of the peer's worker.
  boost::container::small_vector<std::unique_ptr<Channel>, 8> channels_;
  /// The bytes that the peer has acknowledged since the path count was last updated.
  std::uint64_t delivered_size_ = 0;
  NeighborKey key_;
  Endpoint endpoint_;
  SilenceTimeout silence_timeout_;
  std::optional<BootTime> failure_time_;
  /// The first poll since the peer's latest answer.
  std::optional<SentPoll> unanswered_poll_;
  BootTime last_probe_time_;
  BootTime last_reception_time_;
  std::uint64_t acknowledgement_stream_number_ = 0;
  StreamPosition acknowledgement_position_ = 0;
};

}  // namespace zanmere
