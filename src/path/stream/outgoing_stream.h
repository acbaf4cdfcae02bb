#pragma once

#include <optional>

#include "path/stream/block_pool.h"
#include "path/stream/growing_ring.h"
#include "path/stream/mtu_search.h"
#include "path/stream/resend_timeout.h"
#include "tag/payload.h"

namespace zanmere {

/// Counts the datagrams of a stream. The bits above the 32 of a sequence number are added to the
/// stream number, so a nonce never repeats.
using StreamPosition = std::uint64_t;

/// Returns the highest position that `header` acknowledges, unless it is about another stream than
/// that with `stream_number`, or about a position from `next_position` on.
[[nodiscard]] std::optional<StreamPosition> find_highest_position(
    const AcknowledgementHeader& header, std::uint64_t stream_number,
    StreamPosition next_position) noexcept;

struct SentDatagram {
  /// Returns the stamped packets. They are empty for a probe, and if there was no memory for them.
  [[nodiscard]] PooledBytes get_packets() const noexcept { return {packet_data, packet_data_size}; }

  /// When it was sent or, once it is acknowledged, when that happened.
  BootTime time;
  /// These two replace a `PooledBytes`, whose padding would make each record a third larger.
  std::uint8_t* packet_data = nullptr;
  std::uint16_t packet_data_size = 0;
  /// The size of the UDP payload.
  std::uint16_t size = 0;
  std::uint16_t packet_count = 0;
  std::uint8_t path_index = 0;
  /// Its loss is a result of the MTU search, and no sign of a failure.
  bool is_size_probe : 1 = false;
  bool is_acknowledged : 1 = false;
  /// Lets a new record be written without a read of its uncached memory.
  std::uint8_t unused_bits : 6 = 0;
};

/// The datagrams from one worker to one worker of a peer that await an acknowledgement, and what
/// their acknowledgement or loss implies about the paths between the two.
class OutgoingStream {
 public:
  /// `stream_number` must be random: a repeated nonce breaks the MAC.
  OutgoingStream(std::uint64_t stream_number, const MtuSearch& mtu_search)
      : mtu_search_(mtu_search), stream_number_(stream_number) {}

  [[nodiscard]] std::uint64_t get_stream_number() const noexcept { return stream_number_; }
  [[nodiscard]] StreamPosition get_next_position() const noexcept {
    return datagrams_.get_end_position();
  }
  /// Returns how many datagrams may be added before the next call, which is at least 1. They all
  /// have the same stream identifier.
  std::uint32_t reserve_datagrams() {
    const std::uint32_t sequence = get_next_position();
    return std::min<std::uint64_t>(datagrams_.reserve_items() - 1, UINT32_MAX - sequence) + 1;
  }
  /// Returns the record for the next position. The stream owns the packets that the caller sets.
  SentDatagram& add_datagram(BootTime now, std::uint16_t size, std::uint8_t path_index) noexcept {
    return datagrams_.append_reserved_item() = {
               .time = now, .size = size, .path_index = path_index};
  }

  struct Progress {
    /// The acknowledgement covers a new datagram, sent since the stream last went down.
    bool is_current = false;
    /// It covers a new datagram of a working stream, so its round trip is valid.
    bool has_round_trip = false;
    /// When the oldest newly acknowledged datagram was sent. That may be the one whose timeout took
    /// the stream down.
    std::optional<BootTime> oldest_send_time;
    std::uint32_t datagram_count = 0;
    std::uint32_t packet_count = 0;
    /// The packets that the acknowledgement skips for the first time, less those that an earlier
    /// one has skipped and this one confirms.
    std::int32_t missing_count = 0;
    std::int64_t missing_size = 0;
    /// When the datagram with the highest position was sent, if this is its first acknowledgement.
    std::optional<BootTime> newest_send_time;
    /// The size of the packets with their stamps. It omits those that were not retained.
    std::uint64_t byte_count = 0;
  };

  /// Releases the acknowledged datagrams to `pool`. Returns nothing if `acknowledgement` is about
  /// another stream. `lateness` is the most that it can have waited in queues. Its `retention_time`
  /// counts from before that wait.
  [[nodiscard]] std::optional<Progress> apply_acknowledgement(
      const StreamAcknowledgement& acknowledgement, BootTime now, BlockPool& pool,
      Duration lateness = {});

  /// Returns when the oldest unacknowledged datagram was sent.
  [[nodiscard]] std::optional<BootTime> get_oldest_send_time() const noexcept {
    if (!has_unacknowledged_datagram()) return std::nullopt;
    return datagrams_.get_item(oldest_position_).time;
  }

  /// Returns when a datagram was sent that follows all acknowledged and expired ones by `offset`.
  [[nodiscard]] std::optional<BootTime> find_unanswered_send_time(
      std::uint32_t offset) const noexcept {
    const StreamPosition position = std::max(oldest_position_, acknowledged_end_) + offset;
    if (position >= get_next_position()) return std::nullopt;
    return datagrams_.get_item(position).time;
  }

  /// Returns when the newest of the packets that are kept for `retention_time` was acknowledged.
  [[nodiscard]] std::optional<BootTime> get_newest_retention_start() const noexcept {
    return newest_retention_start_;
  }

  /// Returns whether nothing that followed the oldest unacknowledged datagram is acknowledged.
  [[nodiscard]] bool is_silent() const noexcept {
    return has_unacknowledged_datagram() && oldest_position_ >= acknowledged_end_;
  }

  /// Returns whether the oldest unacknowledged datagram is lost, although its timeout has not
  /// expired: one of at least its size, sent `min_reordering_time` later on its path, has arrived
  /// (RFC 8985). The time grows if such a datagram has arrived after all.
  [[nodiscard]] bool is_overtaken(Duration min_reordering_time, BootTime now) const noexcept;

  struct Loss {
    /// The caller owns its packets.
    SentDatagram datagram;
    /// No earlier loss explains this one.
    bool is_unexpected = false;
    /// An acknowledgement has shown that it is missing. Otherwise it may have arrived.
    bool is_reported = false;
  };

  /// Declares the oldest unacknowledged datagram lost. Requires that there is one.
  [[nodiscard]] Loss expire_datagram(BootTime now);

  /// Calls `take(packets, acknowledgement_time)` for the acknowledged datagrams that are still
  /// kept, up to those of `end_time`. It passes their ownership.
  template <typename Function>
  void take_acknowledged_packets(BootTime end_time, const Function& take) {
    const StreamPosition end = std::max(acknowledged_end_, oldest_position_);
    StreamPosition position = datagrams_.get_begin_position();
    for (; position < end; ++position) {
      datagrams_.continue_prefetch(position, end);
      SentDatagram& datagram = datagrams_.get_item(position);
      if (!datagram.is_acknowledged || datagram.packet_data == nullptr) continue;
      if (datagram.time > end_time) break;
      take(datagram.get_packets(), datagram.time);
      datagram.packet_data = nullptr;
    }
    datagrams_.pop_until(std::min(position, oldest_position_));
    if (position == end) newest_retention_start_.reset();
  }
  void release_acknowledged_packets(BootTime end_time, BlockPool& pool) {
    take_acknowledged_packets(end_time, [&](const PooledBytes& packets, BootTime /*time*/) {
      pool.release_bytes(packets);
    });
  }

  /// Returns whether the peer's worker has stopped answering on all paths that were tried.
  [[nodiscard]] bool is_down() const noexcept { return is_down_; }
  /// One lost datagram can take a sparse stream down. Returns whether `round_count` whole rounds of
  /// probes have been lost since, which random loss does not explain.
  [[nodiscard]] bool is_confirmed_down(unsigned round_count) const noexcept {
    return is_down_ && lost_probe_count_ >= round_count * (kMaxPathCount - 1);
  }
  [[nodiscard]] PathMask get_failed_paths() const noexcept { return failed_paths_; }
  /// Returns those of the first `path_count` paths that have not failed. If each has, it returns
  /// the spare paths that have not, or else all paths.
  [[nodiscard]] PathMask get_usable_paths(unsigned path_count) const noexcept {
    const PathMask paths = failed_paths_ == kAllPaths ? kAllPaths : ~failed_paths_;
    const PathMask preferred_paths = ~failed_paths_ & ((1U << path_count) - 1);
    return preferred_paths != 0 ? preferred_paths : paths;
  }
  /// Returns the first usable path from `path_index` on, cyclically. `path_count` is a power of 2.
  [[nodiscard]] unsigned select_path(unsigned path_index, unsigned path_count) const noexcept {
    if (const unsigned index = path_index & (path_count - 1); (failed_paths_ >> index & 1) == 0)
        [[likely]]
      return index;
    const PathMask paths = get_usable_paths(path_count);
    while ((paths >> path_index % kMaxPathCount & 1) == 0) ++path_index;
    return path_index % kMaxPathCount;
  }

  [[nodiscard]] MtuSearch& get_mtu_search() noexcept { return mtu_search_; }
  /// Call it every second.
  void release_idle_resources() { datagrams_.shrink_if_sparse(); }

 private:
  [[nodiscard]] bool has_unacknowledged_datagram() const noexcept {
    return oldest_position_ < get_next_position();
  }
  /// Applies the bitmap from `position` to `end`.
  void acknowledge_datagrams(const StreamAcknowledgement& acknowledgement, StreamPosition position,
                             StreamPosition end, BootTime now, BlockPool& pool, Progress& progress);
  [[nodiscard]] Duration get_reordering_time(BootTime now) const noexcept {
    return now < reordering_expiry_time_ ? reordering_time_ : Duration();
  }
  /// Lengthens the reordering time if `acknowledgement` shows that a loss was none.
  void detect_reordering(const StreamAcknowledgement& acknowledgement, StreamPosition lowest,
                         StreamPosition highest, BootTime now) noexcept;
  /// Adds the unacknowledged datagrams from `position` to `end` to the missing ones.
  void count_missing_packets(StreamPosition position, StreamPosition end,
                             Progress& progress) const noexcept;
  /// Applies the delivery of a datagram to the state of the paths.
  void record_delivery(StreamPosition position, BootTime now) noexcept;
  /// Updates the state of the paths, and returns `Loss::is_unexpected`. `lost` is the oldest
  /// unacknowledged datagram.
  bool analyze_loss(const SentDatagram& lost, BootTime now);
  /// Returns the largest size, up to that of `lost`, that its path has carried since.
  [[nodiscard]] std::size_t find_carried_size(const SentDatagram& lost) const noexcept;
  void record_size_probe(StreamPosition position, BootTime now) noexcept;
  void restart_mtu_search(BootTime now) noexcept;
  void skip_acknowledged_datagrams() noexcept;

  /// By position. It starts with acknowledged packets that may not have reached the router after
  /// the peer yet.
  GrowingRing<SentDatagram> datagrams_;
  bool is_down_ = false;
  PathMask failed_paths_ = 0;
  /// The probes that were sent and lost since the stream last went down.
  std::uint32_t lost_probe_count_ = 0;
  MtuSearch mtu_search_;
  std::uint64_t stream_number_;
  /// That of the oldest datagram that is neither acknowledged nor lost, or the next position.
  StreamPosition oldest_position_ = 0;
  std::optional<BootTime> newest_retention_start_;
  /// The position after the highest acknowledged one.
  StreamPosition acknowledged_end_ = 0;
  /// The bitmaps of the received acknowledgements cover all positions from here to there.
  StreamPosition reported_start_ = 0;
  /// Earlier datagrams were sent before `is_down_` last changed, and cannot change it again.
  StreamPosition state_position_ = 0;
  /// The datagram whose timeout took the stream down, until it is acknowledged.
  std::optional<StreamPosition> timeout_position_;
  BootTime timeout_send_time_;
  /// Like `state_position_`, for the last restart of the MTU search.
  StreamPosition search_position_ = 0;
  BootTime last_analysis_time_;
  /// When the newest acknowledged datagram was sent.
  BootTime acknowledged_send_time_;
  /// The earliest datagram that has expired after later ones had arrived, while it may still
  /// turn out to be late.
  std::optional<StreamPosition> overtaken_position_;
  BootTime overtaken_send_time_;
  /// Twice the longest time by which such a datagram was late, and when that is forgotten. The
  /// first value applies until a loss has proved to be real.
  Duration reordering_time_ = kMaxAcknowledgementDelay;
  BootTime reordering_expiry_time_ = BootTime::max();
};

}  // namespace zanmere
