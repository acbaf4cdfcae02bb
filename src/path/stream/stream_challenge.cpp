#include "path/stream/stream_challenge.h"

#include "path/stream/class_streams.h"

namespace zanmere {

constexpr std::chrono::milliseconds kChallengeInterval{10};

ChallengeRecord parse_challenge_record(ByteView payload) noexcept {
  ChallengeRecord record;
  if (payload.size() >= sizeof record) std::memcpy(&record, payload.data(), sizeof record);
  return record;
}

void StreamChallenge::record_response(const TagHeader& header, std::uint64_t nonce) noexcept {
  if (!follows_response(header, nonce)) response_ = {nonce, header.stream_id, header.sequence};
}

bool StreamChallenge::follows_response(const TagHeader& header,
                                       std::uint64_t nonce) const noexcept {
  if (!response_ || response_->nonce != nonce) return false;
  // The streams of all traffic classes and assumed worker counts share the sequence numbers.
  const std::uint64_t stream_id =
      ClassStreams::remove_class(header.stream_id, response_->stream_id);
  return ((stream_id ^ response_->stream_id) & kStreamNumberMask) == 0 &&
         header.sequence >= response_->sequence;
}

bool StreamChallenge::try_start_challenge(BootTime now) noexcept {
  if (now < next_challenge_time_) return false;
  next_challenge_time_ = now + kChallengeInterval;
  return true;
}

}  // namespace zanmere
