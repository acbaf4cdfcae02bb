#pragma once

#include <array>
#include <list>
#include <utility>

#include "path/stream/late_blocks.h"
#include "path/stream/stream_challenge.h"
#include "tag/payload.h"

namespace zanmere {

/// A receiver also acknowledges after this many datagrams, so several acknowledgements fit a replay
/// window.
constexpr std::uint32_t kMaxUnacknowledgedCount = 1024;

struct TrafficCounts {
  std::uint32_t packet_count = 0;
  /// Includes each packet's stamp.
  std::uint32_t byte_count = 0;
};

/// What a receiver has accepted of one stream.
class alignas(kCacheLineSize) IncomingStream {
 public:
  /// An earlier stream with this `id` may have accepted timestamps up to `evicted_timestamp`.
  IncomingStream(std::uint64_t id, WallTime evicted_timestamp)
      : id_(id), evicted_timestamp_(evicted_timestamp) {
    lowest_sequences_.fill(UINT32_MAX);
  }

  /// Starts to load what `accept_datagram` needs.
  [[gnu::always_inline]] void prefetch_state() const noexcept {
    __builtin_prefetch(&window_);
    __builtin_prefetch(&arrival_time_);
  }
  /// Returns whether `accept_datagram` can tell if the datagram is new.
  [[nodiscard]] bool matches_header(const TagHeader& header) const noexcept {
    return header.stream_id == id_ && header.get_timestamp() > evicted_timestamp_;
  }
  /// Returns true only if `accept_datagram` would reject the datagram. `header` may be unverified.
  [[nodiscard]] bool is_replay(const TagHeader& header) const noexcept {
    return matches_header(header) && !window_.is_new(header.sequence);
  }
  /// Returns false if the datagram may have been accepted before.
  [[nodiscard]] bool accept_datagram(const TagHeader& header, BootTime now, bool is_poll = false) {
    record_timestamp(header.get_timestamp());
    if (!window_.accept_sequence(header.sequence)) return false;
    if (header.type == DatagramType::kAcknowledgement && !is_poll) return true;
    record_arrival(header.get_timestamp(), now);
    if (window_.get_highest_sequence() - header.sequence < kMinLateDistance) [[likely]] {
      record_sequence(header.sequence);
    } else {
      late_blocks_.add_block(header.sequence / ReplayWindow::kBlockBitCount);
    }
    return true;
  }
  /// Like `matches_header` and `accept_datagram`, for a datagram with packets. It also returns
  /// false if the datagram could make an acknowledgement due earlier, or start a block of the
  /// window.
  [[nodiscard]] bool try_accept_next_datagram(const TagHeader& header, BootTime now) noexcept {
    const WallTime timestamp = header.get_timestamp();
    const std::uint32_t sequence = header.sequence;
    if (unacknowledged_count_ == 0 || unacknowledged_count_ >= kMaxUnacknowledgedCount - 1 ||
        !matches_header(header) || !window_.accept_nearby_sequence(sequence)) [[unlikely]]
      return false;
    record_timestamp(timestamp);
    record_arrival(timestamp, now);
    record_sequence(sequence);
    return true;
  }

  void count_packets(std::uint32_t packet_count, std::uint32_t byte_count) noexcept {
    counts_.packet_count += packet_count;
    counts_.byte_count += byte_count;
  }
  /// Returns what was counted since the previous call.
  [[nodiscard]] TrafficCounts take_counts() noexcept { return std::exchange(counts_, {}); }

  [[nodiscard]] std::uint64_t get_id() const noexcept { return id_; }
  [[nodiscard]] WallTime get_newest_timestamp() const noexcept {
    return WallTime(Duration(newest_timestamp_ns_));
  }
  [[nodiscard]] std::uint32_t get_unacknowledged_count() const noexcept {
    return unacknowledged_count_;
  }
  /// Returns whether an unacknowledged datagram could soon leave the newest blocks. The stream of a
  /// traffic class skips the sequence numbers of the others, so the count alone does not show that.
  [[nodiscard]] bool is_acknowledgement_urgent() const noexcept {
    return unacknowledged_count_ >= kMaxUnacknowledgedCount ||
           window_.get_highest_sequence() > std::uint64_t{lowest_sequences_[0]} + kMinLateDistance;
  }
  /// Returns when the latest datagram that needs an acknowledgement arrived, or `BootTime::min()`.
  [[nodiscard]] BootTime get_arrival_time() const noexcept { return arrival_time_; }

  /// Appends the acknowledgement to `output`, as records that each fit the minimum path MTU.
  /// The newest sequence numbers come first. `header` has the fields about the router.
  void write_acknowledgement(AcknowledgementHeader header, BootTime now, Bytes& output);

 private:
  /// A datagram that arrives this far below the highest sequence number belongs to `late_blocks_`.
  static constexpr std::uint32_t kMinLateDistance = ReplayWindow::kSize / 2;

  void record_timestamp(WallTime timestamp) noexcept {
    newest_timestamp_ns_ = std::max(newest_timestamp_ns_, timestamp.time_since_epoch().count());
  }
  void record_arrival(WallTime timestamp, BootTime now) noexcept {
    latest_timestamp_ = timestamp;
    arrival_time_ = now;
    ++unacknowledged_count_;
  }
  void record_sequence(std::uint32_t sequence) noexcept {
    lowest_sequences_[0] = std::min(lowest_sequences_[0], sequence);
  }
  /// Appends the records for the blocks from `last_index` down to `first_index`, but omits empty
  /// ones, and stops once `output` has `max_size` bytes.
  void append_records(AcknowledgementHeader header, std::uint32_t first_index,
                      std::uint32_t last_index, std::size_t max_size, Bytes& output) const;
  void resize_window(BootTime now);

  ReplayWindow window_;
  std::uint64_t id_;
  WallTime evicted_timestamp_;
  /// GCC would compare two `WallTime` values with a branch, which is unpredictable.
  std::int64_t newest_timestamp_ns_ = 0;
  WallTime latest_timestamp_;
  BootTime arrival_time_ = BootTime::min();
  std::uint32_t unacknowledged_count_ = 0;
  TrafficCounts counts_;
  /// The lowest new sequence number of the next acknowledgement, and those of the previous ones.
  /// Each acknowledgement repeats them all, so a congested reverse path causes no resend.
  std::array<std::uint32_t, 16> lowest_sequences_;
  LateBlocks late_blocks_;
  /// The datagrams of the current interval of `resize_window`, and of the previous one.
  std::array<std::uint32_t, 2> interval_counts_{};
  BootTime interval_end_time_;
};

/// The streams from one worker of a peer to one own worker.
class IncomingStreams {
 public:
  static constexpr std::size_t kMaxStreamCount = 32;

  /// Returns the stream of a datagram whose tag has been verified. Returns null if the stream
  /// `may_be_evicted`, or if `kMaxStreamCount` other streams have not expired.
  ///
  /// A new stream reuses the object of an expired one. The result thus stays a valid pointer, but
  /// each later use requires `matches_header`.
  [[nodiscard]] IncomingStream* open_stream(const TagHeader& header, WallTime now);
  [[nodiscard]] bool may_be_evicted(const TagHeader& header) const noexcept {
    return header.get_timestamp() <= find_evicted_timestamp(header.stream_id);
  }
  [[nodiscard]] std::list<IncomingStream>& get_streams() noexcept { return streams_; }
  [[nodiscard]] StreamChallenge& get_challenge() noexcept { return challenge_; }

 private:
  struct EvictedStream {
    std::uint64_t id;
    WallTime newest_timestamp;
  };

  [[nodiscard]] WallTime find_evicted_timestamp(std::uint64_t id) const noexcept;
  void record_eviction(const IncomingStream& stream);

  /// Keeps evicted streams from passing again after the clock steps back. Those with the newest
  /// timestamps are listed, so that a clock that was ahead blocks no other stream.
  std::vector<EvictedStream> evicted_streams_;
  /// Covers the evicted streams that are not listed.
  WallTime newest_evicted_timestamp_;
  std::list<IncomingStream> streams_;
  StreamChallenge challenge_;
};

}  // namespace zanmere
