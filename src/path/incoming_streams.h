#pragma once

#include <array>
#include <boost/container/small_vector.hpp>

#include "tag/payload.h"

namespace zanmere {

/// What a receiver has accepted of one stream.
class IncomingStream {
 public:
  explicit IncomingStream(std::uint64_t id) : id_(id) { lowest_sequences_.fill(UINT32_MAX); }

  /// Returns false if the datagram may have been accepted before.
  [[nodiscard]] bool accept_datagram(const TagHeader& header, BootTime now,
                                     bool is_poll = false) noexcept;

  [[nodiscard]] std::uint64_t get_id() const noexcept { return id_; }
  [[nodiscard]] WallTime get_newest_timestamp() const noexcept { return newest_timestamp_; }
  [[nodiscard]] std::uint32_t get_unacknowledged_count() const noexcept {
    return unacknowledged_count_;
  }
  /// Returns when the latest datagram that needs an acknowledgement arrived, or `BootTime::min()`.
  [[nodiscard]] BootTime get_arrival_time() const noexcept { return arrival_time_; }

  [[nodiscard]] std::size_t measure_acknowledgement() const noexcept;
  /// Writes `measure_acknowledgement()` bytes to `output`. `header` has the fields about the
  /// router.
  void write_acknowledgement(AcknowledgementHeader header, BootTime now,
                             std::uint8_t* output) noexcept;

 private:
  [[nodiscard]] std::uint8_t count_blocks() const noexcept;

  std::uint64_t id_;
  WallTime newest_timestamp_;
  WallTime latest_timestamp_;
  BootTime arrival_time_ = BootTime::min();
  std::uint32_t unacknowledged_count_ = 0;
  /// The lowest new sequence number of the next acknowledgement, and those of the previous ones.
  /// Each acknowledgement repeats them all, so the loss of a few causes no resend.
  std::array<std::uint32_t, 4> lowest_sequences_;
  ReplayWindow window_;
};

enum class Freshness : std::uint8_t {
  kFresh,
  kReplay,       ///< The datagram may have been accepted before.
  kStreamLimit,  ///< `kMaxStreamCount` other streams have not expired.
};

/// The streams from one worker of a peer to one own worker.
class IncomingStreams {
 public:
  static constexpr std::size_t kMaxStreamCount = 32;

  /// Records a datagram whose tag has been verified.
  [[nodiscard]] Freshness record_datagram(const TagHeader& header, Instant now,
                                          bool is_poll = false);
  /// The result is valid until the next call of `record_datagram`.
  [[nodiscard]] std::span<IncomingStream> get_streams() noexcept {
    return {streams_.data(), streams_.size()};
  }

 private:
  void evict_expired_streams(WallTime now);

  /// Keeps evicted streams from passing again after the clock steps back.
  WallTime newest_evicted_timestamp_;
  /// A worker usually has one stream of data and one of acknowledgements.
  boost::container::small_vector<IncomingStream, 2> streams_;
};

}  // namespace zanmere
