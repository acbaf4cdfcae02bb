#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <functional>

#include "alliance/identifiers.h"
#include "diagnosis/counter.h"
#include "lease/lease.h"
#include "signaling/signal.h"

namespace zanmere {

/// The sender or the receiver of a queued signal. Identifiers stay valid across forwarding tables.
struct SignalEnvelope {
  Side side = Side::kUpper;
  /// If it is 0, the worker selects a router of `participant`, by the fields after that.
  RouterId router{};
  ParticipantId participant{};
  std::uint32_t flow_hash = 0;
  std::uint8_t attempt = 0;
  bool may_be_relayed = false;
  /// Unless it is 0, this direct peer gets the signal if it would get a packet with `lane`.
  ParticipantId direct_peer{};
  std::uint8_t lane = 0;
  /// Of a received signal.
  BootTime receive_time;
};

struct QueuedSignal {
  SignalEnvelope envelope;
  std::uint16_t size = 0;
  /// A whole record on its way to the worker, and the body of one on its way from there.
  std::array<std::uint8_t, kMaxSignalRecordSize> buffer;

  [[nodiscard]] ByteView get_bytes() const noexcept { return ByteView(buffer).first(size); }
};

/// Passes signals from one thread to another, without a lock or an allocation.
class SignalQueue {
 public:
  /// `wake_consumer` runs on the producer's thread, once until the next `pop_signal` that fails.
  SignalQueue(std::size_t byte_count, std::function<void()> wake_consumer)
      : bytes_(byte_count), wake_consumer_(std::move(wake_consumer)) {}

  /// For the producer. Returns false if the queue is full. Requires at most `kMaxSignalRecordSize`.
  [[nodiscard]] bool push_signal(const SignalEnvelope& envelope, ByteView bytes);
  /// For the consumer. Returns false if the queue is empty.
  [[nodiscard]] bool pop_signal(QueuedSignal& signal) noexcept;

  /// Thread-safe. Wakes the consumer, unless it has been woken since it last found the queue empty.
  void wake_consumer() {
    if (!is_woken_.exchange(true)) wake_consumer_();
  }
  /// Returns whether the consumer must call `pop_signal`.
  [[nodiscard]] bool is_woken() const noexcept { return is_woken_; }

 private:
  boost::lockfree::spsc_queue<std::uint8_t> bytes_;
  std::function<void()> wake_consumer_;
  std::atomic<bool> is_woken_ = false;
};

/// By `SignalKind`.
using SignalCounters = std::array<Counter, kSignalTraits.size()>;

/// Joins the control thread and the first worker, which sends and receives all of a router's
/// signals.
struct SignalQueues {
  SignalQueues(bool is_border, std::function<void()> wake_control_thread,
               std::function<void()> wake_worker)
      : received(get_byte_count(is_border), std::move(wake_control_thread)),
        outgoing(get_byte_count(is_border), std::move(wake_worker)) {}

  SignalQueue received;
  SignalQueue outgoing;
  /// The worker writes these two. The second counts what exceeds a rate limit or the queue.
  SignalCounters received_counts;
  SignalCounters throttled_counts;
  /// The control thread writes these two. The second counts what is invalid or against the rules.
  SignalCounters sent_counts;
  SignalCounters refused_counts;

 private:
  [[nodiscard]] static std::size_t get_byte_count(bool is_border) noexcept {
    return is_border ? 2 << 20 : 256 << 10;
  }
};

}  // namespace zanmere
