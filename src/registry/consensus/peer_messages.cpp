#include "registry/consensus/peer_messages.h"

#include "alliance/codec.h"

namespace zanmere::consensus {
namespace {

constexpr std::uint8_t kPeerFormatVersion = 1;
/// Keeps arithmetic on terms and indexes from overflowing.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

void check_range(const char* name, std::uint64_t value, std::uint64_t min, std::uint64_t max) {
  if (value < min || value > max) {
    throw InputError("{}={} must be between {} and {}", name, value, min, max);
  }
}

void check_position(LogPosition position, std::uint64_t max_term) {
  check_range("position.term", position.term, 1, max_term);
  check_range("position.index", position.index, 1, kMaxCounter);
}

}  // namespace

Bytes encode_peer_message(const PeerMessage& message) {
  return encode_value(kPeerFormatVersion, message);
}

PeerMessage decode_peer_message(ByteView bytes) {
  auto message = decode_value<PeerMessage>(kPeerFormatVersion, bytes);
  check_range("term", message.term, 0, kMaxCounter);
  if (const auto* request = std::get_if<SnapshotRequest>(&message.body)) {
    check_position(request->position, message.term);
  }
  if (const auto* request = std::get_if<AppendRequest>(&message.body)) {
    check_position(request->previous_position, message.term);
    std::uint64_t previous_term = request->previous_position.term;
    for (const LogEntry& entry : request->entries) {
      check_range("entry.term", entry.term, previous_term, message.term);
      previous_term = entry.term;
    }
  }
  return message;
}

}  // namespace zanmere::consensus
