#pragma once

#include "path/encoding/bundler.h"
#include "path/queue/fair_queue.h"
#include "path/selection/silence_probe.h"
#include "path/stream/incoming_streams.h"
#include "path/stream/outgoing_stream.h"
#include "path/stream/path_quality.h"
#include "tag/queue_secret.h"

namespace zanmere {

class Neighbor;

/// Decides when a channel acknowledges the datagrams that it has received.
class AcknowledgementTimer {
 public:
  /// The next acknowledgement is due `min_interval` after the previous one. A sparse channel thus
  /// acknowledges at once, which saves a wake-up, and a busy one covers many datagrams at a time.
  void record_datagram(Duration min_interval) noexcept {
    has_new_datagrams_ = true;
    deadline_ = std::min(deadline_, last_acknowledgement_time_ + min_interval);
  }
  /// A probe or a poll is acknowledged at once.
  void record_probe() noexcept {
    ++probe_count_;
    record_datagram(Duration());
  }
  /// Makes an acknowledgement due even if no datagram needs one.
  void request_announcement() noexcept { deadline_ = last_acknowledgement_time_; }
  void record_acknowledgement(BootTime now) noexcept {
    ++acknowledgement_count_;
    has_new_datagrams_ = false;
    probe_count_ = 0;
    deadline_ = BootTime::max();
    last_acknowledgement_time_ = now;
  }

  [[nodiscard]] BootTime get_deadline() const noexcept { return deadline_; }
  [[nodiscard]] bool has_new_datagrams() const noexcept { return has_new_datagrams_; }
  /// Returns how many times to send the next acknowledgement. Each probe of a round gets its own,
  /// because the loss of a single one would make the sender conclude that all paths have failed.
  [[nodiscard]] unsigned get_copy_count() const noexcept {
    return std::clamp(probe_count_, 1U, kMaxPathCount);
  }
  /// Wraps around. Successive acknowledgements use it to rotate their paths and sibling reports.
  [[nodiscard]] unsigned get_acknowledgement_count() const noexcept {
    return acknowledgement_count_;
  }

 private:
  std::uint32_t acknowledgement_count_ = 0;
  bool has_new_datagrams_ = false;
  unsigned probe_count_ = 0;
  BootTime deadline_ = BootTime::max();
  BootTime last_acknowledgement_time_;
};

/// What `StreamWriter` needs for each datagram of a channel. It repeats what the writer would
/// otherwise gather from several cache lines of the channel and its neighbor.
struct HeaderTemplate {
  /// The other fields are stale unless this is the writer's current version.
  std::uint32_t version = 0;
  TimestampMarker timestamp_marker;
  const MacKey* key = nullptr;
  /// That of the neighbor's route.
  std::int64_t* unacknowledged_count = nullptr;
  /// The bytes of the header before its timestamp.
  std::array<std::uint8_t, offsetof(TagHeader, timestamp_ns)> header_start{};
  boost::endian::big_uint64_t stream_id = 0;
};

/// Lets `FrameEncoder` tag packets in their frames without a check of the channel's state. Each
/// poll of the channel revokes it, because the poll may change that state.
struct FrameQuota {
  /// How many more datagrams it covers, and their largest size.
  std::uint32_t datagram_count = 0;
  std::uint16_t max_size = 0;
  /// The bundler has a datagram of the channel, which no frame may overtake.
  bool is_blocked = false;
  const Endpoint* destination = nullptr;
  /// Both are by `StampedPacket::get_path_slot`.
  std::array<std::uint8_t, kMaxPathCount> path_indexes{};
  std::array<std::uint8_t, kMaxPathCount> source_port_indexes{};
};

/// The exchange between this worker and one worker of a peer, in both directions.
class alignas(2 * kCacheLineSize) Channel {
 public:
  Channel(Neighbor& owner, std::uint8_t worker_index, std::uint64_t stream_number,
          const MtuSearch& mtu_search)
      : neighbor(owner), outgoing(stream_number, mtu_search), peer_worker_index(worker_index) {}

  /// Returns whether `packet` fits one datagram.
  [[nodiscard]] bool can_carry_packet(const StampedPacket& packet) noexcept {
    return packet.measure_datagram() <= outgoing.get_mtu_search().get_limit();
  }
  [[nodiscard]] bool is_limited() const noexcept { return rate.is_limited(); }
  /// Returns the index of one of `candidates`, round-robin. Requires `candidates != 0`.
  [[nodiscard]] unsigned select_probe_path(PathMask candidates) noexcept {
    do {
      probe_path_index_ = (probe_path_index_ + 1) % kMaxPathCount;
    } while ((candidates >> probe_path_index_ & 1) == 0);
    return probe_path_index_;
  }

  /// A poll shows that the peer misses acknowledgements, perhaps because some paths have failed.
  void request_path_check(BootTime now) noexcept {
    if (now < path_check_time_ + std::chrono::seconds(1)) return;
    path_check_time_ = now;
    is_path_check_due_ = true;
  }
  [[nodiscard]] bool take_path_check() noexcept { return std::exchange(is_path_check_due_, false); }

  /// An ordinary packet needs only the first two cache lines.
  Neighbor& neighbor;
  HeaderTemplate header_template;
  FrameQuota frame_quota;
  OutgoingStream outgoing;
  const std::uint8_t peer_worker_index;
  AcknowledgementTimer acknowledgement_timer;
  BootTime tail_probe_time;
  SilenceProbe silence_probe;
  /// When the peer last acknowledged datagrams of `outgoing`, even after their timeout.
  BootTime last_answer_time;
  /// The timeout that took `outgoing` down justifies a rewind, which has not happened yet.
  bool is_rewind_pending = false;
  RateController rate;
  /// The packets that wait for `rate`.
  FairQueue backlog;
  IncomingStreams incoming;
  std::array<BundlePath, kMaxPathCount> paths;

 private:
  friend class ActiveChannels;

  static constexpr std::uint32_t kInactive = UINT32_MAX;

  /// The index in the list of the channels that may have a deadline.
  std::uint32_t active_index_ = kInactive;
  bool is_path_check_due_ = false;
  std::uint8_t probe_path_index_ = 0;
  BootTime path_check_time_;
};

}  // namespace zanmere
