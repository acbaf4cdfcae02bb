#pragma once

#include <array>
#include <vector>

#include "path/stream/outgoing_stream.h"
#include "tag/constants.h"

namespace zanmere {

/// Decides when the traffic classes to one peer use stream identifiers of their own.
///
/// A network can delay one class by more than a replay window of the others (RFC 4301, section
/// 4.1). The receiver has a window for each identifier. The classes of a channel still share its
/// sequence numbers, so one `OutgoingStream` applies the acknowledgements of all.
class ClassStreams {
 public:
  /// Precedes each resend to the peer's worker `worker_index`, whose channel is at `position`.
  /// Separate streams need more acknowledgements, so they start only once a channel has advanced by
  /// a replay window between two resends within `kTimestampTolerance`.
  void record_resend(std::size_t worker_index, StreamPosition position, BootTime now) {
    if (worker_index >= samples_.size()) samples_.resize(worker_index + 1);
    Sample& sample = samples_[worker_index];
    if (now >= sample.expiry_time) sample = {position, now + kTimestampTolerance};
    if (position <= sample.position + ReplayWindow::kSize) return;
    if (now >= end_time_) {
      indexes_ = {};
      class_count_ = 0;
    }
    end_time_ = now + kSeparationTime;
  }

  /// Returns the identifier for `traffic_class` in the channel whose usual one is `stream_id`.
  [[nodiscard]] std::uint64_t get_stream_id(std::uint64_t stream_id, std::uint8_t traffic_class,
                                            BootTime now) noexcept {
    const unsigned dscp = traffic_class >> 2;
    if (dscp == 0 || now >= end_time_) [[likely]]
      return stream_id;
    if (indexes_[dscp] == 0) indexes_[dscp] = ++class_count_;
    // If there are more values than streams, each class selector has a stream, and so have the
    // values that follow each of CS0 to CS5 (LE, the four AF classes, EF).
    const std::uint64_t index =
        class_count_ <= kMaxIndex ? indexes_[dscp] : dscp / 8 * 2 + (dscp < 48 && dscp % 8 != 0);
    return (stream_id & ~kStreamNumberMask) |
           ((stream_id + (index << kIndexShift)) & kStreamNumberMask);
  }

  /// Returns the usual stream number for a result of `get_stream_id`. `reference_number` is that of
  /// any stream of this worker.
  [[nodiscard]] static std::uint64_t remove_class(std::uint64_t stream_id,
                                                  std::uint64_t reference_number) noexcept {
    return stream_id - ((stream_id - reference_number) & std::uint64_t{15} << kIndexShift);
  }

 private:
  /// `NeighborTable` spaces a worker's stream numbers by 2^24. The class takes the top 4 of those
  /// bits. The others count the wraps of the sequence number, for 14 years at 10^7 datagrams/s.
  static constexpr unsigned kIndexShift = 20;
  /// The 15 streams fit `kMaxStreamCount` twice, which allows a restart.
  static constexpr unsigned kMaxIndex = 14;
  static constexpr Duration kSeparationTime = std::chrono::minutes(10);

  struct Sample {
    StreamPosition position = 0;
    BootTime expiry_time;
  };

  BootTime end_time_;
  /// By DSCP value, counted from 1 in the order of first use. It is 0 for an unused value.
  std::array<std::uint8_t, 64> indexes_{};
  std::uint8_t class_count_ = 0;
  /// By the peer's worker index.
  std::vector<Sample> samples_;
};

}  // namespace zanmere
