#pragma once

#include "peering/offer_collector.h"
#include "peering/peer_config.h"
#include "signaling/signal_router.h"

namespace zanmere {

/// Why the packets to a direct peer take the hierarchy.
enum class FallbackCause : std::uint8_t {
  kSameRegion,   ///< Its routers are ordinary peers, which need no offer.
  kOldVersion,   ///< The router's alliance has not activated `kPeeringVersion`.
  kNoOffer,      ///< None of its routers has a valid offer.
  kOverlap,      ///< Its offer overlaps that of another peer.
  kUnreachable,  ///< None of its routers answers on the direct path and is ready.
  kLossy,        ///< Loss or a rate limit moves some or all flows.
};

[[nodiscard]] std::string_view to_string(FallbackCause cause) noexcept;

struct DirectPeerStatus {
  std::string name;
  /// Absent while the path is direct.
  std::optional<FallbackCause> cause;
  /// Those of its offer.
  RangeSet addresses;
  /// The packets on the direct path.
  std::uint64_t sent_packet_count = 0;
  std::uint64_t received_packet_count = 0;
};

/// A member router's part in direct peering (docs/peering.md). It answers its peers' requests with
/// offers, collects theirs, and derives `DirectPeers` from both. It does no I/O.
class PeeringAgent final : public SignalHandler {
 public:
  /// Gets null without peers. It is called last in `poll`, and only for a change. When it returns,
  /// no worker may use the previous value.
  using Publisher = std::function<void(std::shared_ptr<const DirectPeers>)>;

  PeeringAgent(const SigningKey& signing_key, SecretSource draw_secret, Publisher publish_peers)
      : signing_key_(signing_key),
        draw_secret_(std::move(draw_secret)),
        publish_peers_(std::move(publish_peers)) {}

  /// Requires that `validate_peers` accepts `configs`. An unchanged router keeps its keys.
  void set_peers(const std::vector<PeerConfig>& configs);

  void handle_signal(const SignalContext& context, const Peer& sender,
                     const Signal& signal) override;
  [[nodiscard]] BootTime poll(const SignalContext& context) override;

  /// `table` has the workers' view of the direct paths.
  [[nodiscard]] std::vector<DirectPeerStatus> list_statuses(const ForwardingTable& table,
                                                            BootTime now) const;

 private:
  /// The exchange of offers with one router.
  struct Session {
    RouterDescriptor router;
    OfferCollector collector;
    /// Each session has its own, because the workers forget the replay windows of a router that is
    /// no longer listed. It is absent until `poll` has made one for the current addresses.
    std::optional<ExchangeKey> exchange_key;
    OfferKey offer_key;
    /// The states of the token buckets for requests from the peer's addresses, and from others.
    std::array<BootTime, 2> refill_times{};
  };

  struct Peering {
    std::string name;
    Address address;
    std::vector<Session> sessions;
    /// The newest complete offer of its routers, even after it has expired.
    std::shared_ptr<const Offer> last_offer;
    /// `kSameRegion` or `kOldVersion`. No offer is requested then.
    std::optional<FallbackCause> state_cause;
    /// That cause, `kNoOffer` or `kOverlap`.
    std::optional<FallbackCause> cause = FallbackCause::kNoOffer;
  };

  /// Follows the router's state, and discards the keys that it has outdated.
  void update_own_offer(const AllianceState& state);
  void update_state_causes(const AllianceState& state);
  BootTime poll_session(const SignalContext& context, const Peering& peering, Session& session);
  void answer_request(const SignalContext& context, const Peering& peering, Session& session,
                      const Signal& signal);
  /// Sends nothing unless this member has an address of the family of `peering.address`.
  void send_signal(const SignalContext& context, const Peering& peering, const Session& session,
                   SignalKind kind, Bytes body, std::uint8_t attempt) const;
  /// Sets each `Peering::cause`.
  void select_offers();
  [[nodiscard]] DirectPeer make_direct_peer(const Peering& peering) const;

  SigningKey signing_key_;
  SecretSource draw_secret_;
  Publisher publish_peers_;
  std::vector<Peering> peerings_;
  /// The version of the state from which the next five fields are derived.
  std::optional<Version> state_version_;
  std::vector<OfferPart> own_parts_;
  RangeSet own_addresses_;
  Digest own_digest_{};
  Salt own_salt_{};
  /// By `Family`: the source of this router's signals.
  std::array<std::optional<Address>, 2> sources_;
  /// The published peers and the causes are outdated.
  bool has_changes_ = false;
  /// No session needs a poll before this time.
  BootTime next_poll_time_ = BootTime::max();
};

}  // namespace zanmere
