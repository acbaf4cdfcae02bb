#pragma once

#include <deque>
#include <functional>

#include "peering/offer.h"
#include "rules/direct_peers.h"

namespace zanmere {

/// Returns unpredictable bytes.
using SecretSource = std::function<Secret()>;

/// A complete offer with a valid signature.
struct Offer {
  OfferKey key;
  Digest digest{};
  RangeSet addresses;
  /// The participant that has delivered all parts.
  ParticipantId voucher{};
  BootTime completion_time;
  /// The earliest deadline of the parts. Each offer has its own, so a renewal never extends the use
  /// of an earlier key.
  std::shared_ptr<OfferDeadline> deadline;
};

/// Requests, assembles and renews the offer of one router of a direct peer.
///
/// A part is valid for `kOfferLifetime` from the sending of its challenge. That precedes the check
/// of each border, however long the part is delayed.
class OfferCollector {
 public:
  /// The arguments are the signing keys of the two routers.
  OfferCollector(const PublicKey& own_key, const PublicKey& peer_key)
      : own_key_(own_key), peer_key_(peer_key) {}

  /// Discards an expired offer. Returns the request that is due, without its selector.
  [[nodiscard]] std::optional<OfferRequest> poll(BootTime now, const SecretSource& draw_secret);
  /// Returns when to call `poll` again.
  [[nodiscard]] BootTime get_deadline() const;
  /// Makes a request for all parts due as soon as the rate of requests allows.
  void start_round() { next_round_time_ = BootTime::min(); }
  /// Takes a part that `voucher` has delivered.
  void handle_answer(const OfferAnswer& answer, ParticipantId voucher, BootTime now);

  /// Returns null if there is none. The pointer changes with the offer, and not with a renewal.
  [[nodiscard]] const std::shared_ptr<const Offer>& get_offer() const { return offer_; }
  /// Changes after each unanswered request, so that the next one takes other borders.
  [[nodiscard]] std::uint8_t get_attempt() const { return attempt_; }

 private:
  struct Challenge {
    std::uint64_t value = 0;
    BootTime send_time;
    /// Each part counts once, so a request causes at most one check of a signature.
    std::uint64_t awaited_parts = 0;
  };

  /// Returns the bitmap of the parts that have not been received for this round's challenges.
  [[nodiscard]] std::uint64_t find_missing_parts() const;
  void verify_parts(BootTime now);
  void discard_parts();

  PublicKey own_key_;
  PublicKey peer_key_;
  /// Oldest first.
  std::deque<Challenge> challenges_;
  std::vector<OfferPart> parts_;
  /// By part: when its newest challenge was sent, or `BootTime::min()` if the part is missing.
  std::vector<BootTime> challenge_times_;
  ParticipantId voucher_{};
  std::shared_ptr<const Offer> offer_;
  BootTime round_start_time_ = BootTime::min();
  BootTime next_round_time_ = BootTime::min();
  BootTime request_time_ = BootTime::min();
  unsigned unanswered_count_ = 0;
  std::uint8_t attempt_ = 0;
};

}  // namespace zanmere
