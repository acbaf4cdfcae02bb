// The bodies of offer signals, as a border and a requester handle them. The selector of a frame is
// the time since the previous one, in units of 10 ms.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "lease/offer_deadlines.h"
#include "peering/offer_collector.h"

namespace zanmere::fuzz {
namespace {

/// A frame with this selector is a request, and any other is an answer.
constexpr std::uint8_t kRequestSelector = 255;

const SigningKey kOwnKey{.public_key = {1}};
const SigningKey kPeerKey{.public_key = {2}};

RangeSet make_addresses() {
  std::vector<Ipv4Range> ipv4(130);
  for (std::uint32_t index = 0; index < ipv4.size(); ++index)
    ipv4[index] = {4 * index, 4 * index + 1};
  return {ipv4, {{Uint128{1} << 125, Uint128{1} << 126}}};
}

}  // namespace

std::vector<Bytes> make_corpus() {
  std::vector<OfferPart> parts = split_addresses(make_addresses());
  parts[0].key = sign_offer(kPeerKey, kOwnKey.public_key, 1, {3}, compute_offer_digest(parts));
  std::vector<Frame> frames;
  for (const int round : {0, 1}) {
    for (const OfferPart& part : parts)
      frames.push_back({static_cast<std::uint8_t>(60 * round), encode_offer_answer(0, part)});
  }
  return {join_frames(frames), join_frames({{kRequestSelector, encode_offer_request({1, 2, 3})}})};
}

void run_input(ByteView input) {
  OfferCollector collector(kOwnKey.public_key, kPeerKey.public_key);
  BootTime now;
  BootTime request_time;
  std::uint8_t request_count = 0;
  for (const Frame& frame : split_frames(input)) {
    now += frame.selector * std::chrono::milliseconds(10);
    if (collector.poll(now, [&] { return Secret{0, 0, 0, 0, 0, 0, 0, ++request_count}; }))
      request_time = now;
    if (frame.selector == kRequestSelector) {
      std::ignore = parse_offer_request(frame.payload);
      continue;
    }
    OfferAnswer answer = parse_offer_answer(frame.payload);
    check_invariant(encode_offer_answer(answer.challenge, answer.part) == frame.payload,
                    "a part has no byte that its border does not check");
    // The input counts the challenges backwards, so that 0 is always valid.
    answer.challenge = request_count - answer.challenge;
    collector.handle_answer(answer, ParticipantId{1}, now);
    if (const std::shared_ptr<const Offer>& offer = collector.get_offer()) {
      check_invariant(offer->deadline->load() <= request_time + kOfferLifetime,
                      "an offer ends with its challenge");
      check_invariant(offer->addresses == make_addresses(), "an offer has the signed addresses");
    }
  }
}

}  // namespace zanmere::fuzz
