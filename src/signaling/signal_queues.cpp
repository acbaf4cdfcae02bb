#include "signaling/signal_queues.h"

namespace zanmere {
namespace {

constexpr std::size_t kHeaderSize = offsetof(QueuedSignal, buffer);

}  // namespace

bool SignalQueue::push_signal(const SignalEnvelope& envelope, ByteView bytes) {
  const std::size_t size = kHeaderSize + bytes.size();
  if (bytes_.write_available() < size) return false;
  QueuedSignal signal{envelope, static_cast<std::uint16_t>(bytes.size())};
  std::ranges::copy(bytes, signal.buffer.begin());
  // One push publishes the header and the bytes together.
  bytes_.push(reinterpret_cast<const std::uint8_t*>(&signal), size);
  wake_consumer();
  return true;
}

bool SignalQueue::pop_signal(QueuedSignal& signal) noexcept {
  const auto pop_header = [&] {
    return bytes_.pop(reinterpret_cast<std::uint8_t*>(&signal), kHeaderSize) > 0;
  };
  if (!pop_header()) {
    // A push before this exchange is visible after it, and a later one wakes the consumer again.
    is_woken_.exchange(false);
    if (!pop_header()) return false;
    is_woken_ = true;
  }
  bytes_.pop(signal.buffer.data(), signal.size);
  return true;
}

}  // namespace zanmere
