#pragma once

#include <optional>

#include "tag/header.h"

namespace zanmere {

/// The payload of a probe that asks for, or gives, the proof that its stream is live
/// (docs/protocol.md).
struct ChallengeRecord {
  enum class Type : std::uint8_t { kNone, kChallenge, kResponse };

  Type type = Type::kNone;
  boost::endian::big_uint64_t nonce = 0;
};

/// Returns a record of type `kNone` if the `payload` of a probe is too short.
[[nodiscard]] ChallengeRecord parse_challenge_record(ByteView payload) noexcept;

/// Tells the new datagrams of one channel from old ones while timestamps repeat. A datagram is new
/// if it follows the response to `nonce` in its stream. `nonce` must differ for each process and
/// each clock step.
class StreamChallenge {
 public:
  void record_response(const TagHeader& header, std::uint64_t nonce) noexcept;
  [[nodiscard]] bool follows_response(const TagHeader& header, std::uint64_t nonce) const noexcept;
  /// Returns whether to send a challenge for a datagram that follows no response.
  [[nodiscard]] bool try_start_challenge(BootTime now) noexcept;

 private:
  struct Response {
    std::uint64_t nonce;
    std::uint64_t stream_id;
    std::uint32_t sequence;
  };

  std::optional<Response> response_;
  BootTime next_challenge_time_;
};

}  // namespace zanmere
