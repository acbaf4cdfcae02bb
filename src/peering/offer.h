#pragma once

#include <optional>

#include "alliance/state.h"

// An offer tells one router of a direct peer an exchange key and the addresses that its sender
// owns. The functions here write and read the bodies of its signals (docs/protocol.md).

namespace zanmere {

/// The bitmap of a request has one bit for each part.
constexpr std::size_t kMaxOfferPartCount = 64;
/// The limit on the bytes of one part's ranges.
constexpr std::size_t kMaxOfferRangeSize = 1000;

struct OfferRequest {
  /// Unpredictable, so that no part can precede the request.
  std::uint64_t challenge = 0;
  /// The bit of value 2^i asks for part i.
  std::uint64_t required_parts = 0;
  /// The `OfferKey::selector` that the requester offers in turn.
  std::uint8_t selector = 0;

  bool operator==(const OfferRequest&) const = default;
};

struct OfferKey {
  /// Below `kSeedSelectorCount`. It changes with the key, and names it in datagrams.
  std::uint8_t selector = 0;
  PublicKey exchange_key{};
  Signature signature{};

  bool operator==(const OfferKey&) const = default;
};

struct OfferPart {
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  /// Valid in part 0 only.
  OfferKey key;
  std::vector<Ipv4Range> ipv4_ranges;
  std::vector<Ipv6Range> ipv6_ranges;

  bool operator==(const OfferPart&) const = default;
};

struct OfferAnswer {
  std::uint64_t challenge = 0;
  OfferPart part;
};

[[nodiscard]] Bytes encode_offer_request(const OfferRequest& request);
[[nodiscard]] Bytes encode_offer_answer(std::uint64_t challenge, const OfferPart& part);
/// These two throw `InputError`.
[[nodiscard]] OfferRequest parse_offer_request(ByteView body);
[[nodiscard]] OfferAnswer parse_offer_answer(ByteView body);

/// Returns the parts of `addresses`, without a key. It omits the ranges beyond
/// `kMaxOfferPartCount` parts, and the smallest ones first.
[[nodiscard]] std::vector<OfferPart> split_addresses(const RangeSet& addresses);
[[nodiscard]] RangeSet join_addresses(std::span<const OfferPart> parts);
/// Covers the ranges of each part, and no key.
[[nodiscard]] Digest compute_offer_digest(std::span<const OfferPart> parts);

/// Returns the key of an offer to the router with the signing key `receiver`.
[[nodiscard]] OfferKey sign_offer(const SigningKey& sender, const PublicKey& receiver,
                                  std::uint8_t selector, const PublicKey& exchange_key,
                                  const Digest& digest);
[[nodiscard]] bool verify_offer(const PublicKey& sender, const PublicKey& receiver,
                                const OfferKey& key, const Digest& digest);

}  // namespace zanmere
