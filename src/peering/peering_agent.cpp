#include "peering/peering_agent.h"

#include "base/search.h"
#include "lease/position_query.h"
#include "peering/offer_checker.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr RateLimit kRequestLimit{.burst_count = 8, .interval = 125ms};

std::uint32_t get_key_prefix(const PublicKey& key) {
  return boost::endian::load_big_u32(key.data());
}

template <typename Value>
std::optional<Address> find_first_address(Family family, const RangeList<Value>& ranges) {
  return ranges.empty() ? std::nullopt : std::optional(Address{family, ranges.begin()->first});
}

/// The salt binds the pair seed to the addresses of the offer.
Seed make_seed(const OfferKey& key, const Digest& digest) {
  Seed seed{
      .selector = key.selector, .exchange_key = key.exchange_key, .phase = SeedPhase::kActive};
  std::copy_n(digest.begin(), seed.salt.size(), seed.salt.begin());
  return seed;
}

bool is_recent(const std::atomic<BootTime>& time, BootTime now) {
  return now < time.load() + 2 * kDirectPollInterval;
}

}  // namespace

std::string_view to_string(FallbackCause cause) noexcept {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"same_region", "old_version", "no_offer", "overlap", "unreachable", "lossy"});
  return kNames[static_cast<std::size_t>(cause)];
}

void PeeringAgent::set_peers(const std::vector<PeerConfig>& configs) {
  std::vector<Peering> previous_peerings = std::exchange(peerings_, {});
  for (const PeerConfig& config : configs) {
    Peering& peering = peerings_.emplace_back(Peering{config.name, config.address});
    Peering* previous = find_by(previous_peerings, &Peering::name, config.name);
    for (const RouterDescriptor& router : config.routers) {
      const Session* session =
          previous != nullptr ? find_by(previous->sessions, &Session::router, router) : nullptr;
      peering.sessions.push_back(
          session != nullptr ? *session
                             : Session{router, {signing_key_.public_key, router.signing_key}});
    }
  }
  state_version_.reset();
  has_changes_ |= !peerings_.empty() || !previous_peerings.empty();
}

void PeeringAgent::update_own_offer(const AllianceState& state) {
  const std::optional<RouterLocation> own = state.find_router(signing_key_.public_key);
  std::vector<OfferPart> parts =
      split_addresses(own ? get_offerable_addresses(*own->participant) : RangeSet());
  const Salt salt = own ? own->router->get_sending_seed().salt : Salt{};
  if (parts != own_parts_ || salt != own_salt_) {
    own_parts_ = std::move(parts);
    own_addresses_ = join_addresses(own_parts_);
    own_digest_ = compute_offer_digest(own_parts_);
    own_salt_ = salt;
    for (Peering& peering : peerings_) {
      for (Session& session : peering.sessions) session.exchange_key.reset();
    }
    has_changes_ = true;
  }
  const RangeSet tagged = own_addresses_ - state.stages.untagged;
  sources_ = {find_first_address(Family::kIpv4, tagged.get_ipv4_ranges()),
              find_first_address(Family::kIpv6, tagged.get_ipv6_ranges())};
}

BootTime PeeringAgent::poll(const SignalContext& context) {
  const ForwardingTable& table = *context.snapshot.table;
  if (peerings_.empty() && has_changes_) {
    has_changes_ = false;
    publish_peers_(nullptr);
  }
  if (peerings_.empty() || !table.has_states()) return BootTime::max();
  const AllianceState& state = table.get_states().at(Side::kUpper)->state;
  if (state_version_ != state.version) {
    state_version_ = state.version;
    update_own_offer(state);
    update_state_causes(state);
    next_poll_time_ = BootTime::min();
  }
  if (context.now.boot >= next_poll_time_) {
    next_poll_time_ = BootTime::max();
    for (Peering& peering : peerings_) {
      for (Session& session : peering.sessions)
        next_poll_time_ = std::min(next_poll_time_, poll_session(context, peering, session));
    }
  }
  if (!has_changes_) return next_poll_time_;
  select_offers();
  has_changes_ = false;
  DirectPeers result{own_addresses_};
  for (const Peering& peering : peerings_) result.peers.push_back(make_direct_peer(peering));
  publish_peers_(std::make_shared<DirectPeers>(std::move(result)));
  return next_poll_time_;
}

BootTime PeeringAgent::poll_session(const SignalContext& context, const Peering& peering,
                                    Session& session) {
  OfferCollector& collector = session.collector;
  if (!session.exchange_key) {
    session.exchange_key = make_exchange_key(draw_secret_());
    // A random step also makes the selector differ from the previous process's, in most cases.
    const unsigned step = 1 + draw_secret_()[0] % (kSeedSelectorCount - 1);
    session.offer_key = sign_offer(signing_key_, session.router.signing_key,
                                   (session.offer_key.selector + step) % kSeedSelectorCount,
                                   session.exchange_key->public_key, own_digest_);
    // The request tells the peer that it needs the new offer.
    collector.start_round();
  }
  if (peering.state_cause) return BootTime::max();
  const std::shared_ptr<const Offer> previous_offer = collector.get_offer();
  if (std::optional request = collector.poll(context.now.boot, draw_secret_)) {
    request->selector = session.offer_key.selector;
    send_signal(context, peering, session, SignalKind::kOfferRequest,
                encode_offer_request(*request), collector.get_attempt());
  }
  has_changes_ |= collector.get_offer() != previous_offer;
  return collector.get_deadline();
}

void PeeringAgent::handle_signal(const SignalContext& context, const Peer& sender,
                                 const Signal& signal) {
  // Only a border has checked the signal.
  const Participant& voucher = *sender.location.participant;
  if (voucher.kind == ParticipantKind::kMember) return;
  for (Peering& peering : peerings_) {
    for (Session& session : peering.sessions) {
      if (get_key_prefix(session.router.signing_key) != signal.source_router) continue;
      OfferCollector& collector = session.collector;
      const std::shared_ptr<const Offer> previous_offer = collector.get_offer();
      if (signal.kind == SignalKind::kOfferRequest) {
        answer_request(context, peering, session, signal);
      } else {
        collector.handle_answer(parse_offer_answer(signal.body), voucher.id, context.now.boot);
      }
      has_changes_ |= collector.get_offer() != previous_offer;
      next_poll_time_ = std::min(next_poll_time_, collector.get_deadline());
    }
  }
}

void PeeringAgent::answer_request(const SignalContext& context, const Peering& peering,
                                  Session& session, const Signal& signal) {
  const OfferRequest request = parse_offer_request(signal.body);
  // Any member can name the peer's router in a request, but cannot send from the peer's addresses.
  const bool is_from_peer =
      peering.last_offer && peering.last_offer->addresses.contains(signal.source);
  if (!session.exchange_key || peering.state_cause ||
      !kRequestLimit.take_token(session.refill_times[is_from_peer], context.now.boot))
    return;
  for (OfferPart part : own_parts_) {
    if ((request.required_parts >> part.index & 1) == 0) continue;
    part.key = session.offer_key;
    send_signal(context, peering, session, SignalKind::kOfferPart,
                encode_offer_answer(request.challenge, part), signal.attempt);
  }
  const std::shared_ptr<const Offer>& offer = session.collector.get_offer();
  if (!offer || (is_from_peer && offer->key.selector != request.selector))
    session.collector.start_round();
}

void PeeringAgent::send_signal(const SignalContext& context, const Peering& peering,
                               const Session& session, SignalKind kind, Bytes body,
                               std::uint8_t attempt) const {
  const std::optional<Address>& source = sources_[static_cast<std::size_t>(peering.address.family)];
  if (!source) return;
  context.router.send_routed_signal(
      context, {.kind = kind,
                .body = std::move(body),
                .source = *source,
                .destination = peering.address,
                .source_router = context.router.get_key_prefix(),
                .destination_router = get_key_prefix(session.router.signing_key),
                .attempt = attempt});
}

void PeeringAgent::update_state_causes(const AllianceState& state) {
  const RouterId own_id = derive_direct_router_id(signing_key_.public_key);
  const auto is_in_region = [&](const Session& session) {
    // Equal identifiers would also give both directions the same key.
    const PublicKey& key = session.router.signing_key;
    return state.find_router(key) || derive_direct_router_id(key) == own_id;
  };
  for (Peering& peering : peerings_) {
    std::optional<FallbackCause> cause;
    if (state.active_version < kPeeringVersion) cause = FallbackCause::kOldVersion;
    if (std::ranges::any_of(peering.sessions, is_in_region)) cause = FallbackCause::kSameRegion;
    has_changes_ |= cause != peering.state_cause;
    peering.state_cause = cause;
  }
}

void PeeringAgent::select_offers() {
  for (Peering& peering : peerings_) {
    std::shared_ptr<const Offer> newest;
    for (const Session& session : peering.sessions) {
      const std::shared_ptr<const Offer>& offer = session.collector.get_offer();
      if (offer && (!newest || offer->completion_time > newest->completion_time)) newest = offer;
    }
    if (newest) peering.last_offer = newest;
    peering.cause = peering.state_cause;
    if (!peering.cause && !newest) peering.cause = FallbackCause::kNoOffer;
  }
  // Only a faulty border, or a member that is listed as two peers, causes an overlap.
  RangeSet offered = own_addresses_;
  RangeSet disputed;
  for (const Peering& peering : peerings_) {
    if (peering.cause) continue;
    disputed = disputed | (offered & peering.last_offer->addresses);
    offered = offered | peering.last_offer->addresses;
  }
  for (Peering& peering : peerings_) {
    if (!peering.cause && peering.last_offer->addresses.overlaps(disputed))
      peering.cause = FallbackCause::kOverlap;
  }
}

DirectPeer PeeringAgent::make_direct_peer(const Peering& peering) const {
  const RouterId first_id = derive_direct_router_id(peering.sessions.front().router.signing_key);
  DirectPeer peer{.participant = {.id = ParticipantId{static_cast<std::uint32_t>(first_id)},
                                  .name = peering.name}};
  if (peering.cause == FallbackCause::kSameRegion) return peer;
  const Offer* newest = peering.cause ? nullptr : peering.last_offer.get();
  if (newest != nullptr) {
    peer.participant.owned = newest->addresses;
    peer.voucher = newest->voucher;
  }
  // A router without an offer stays in the table, so that the workers keep its replay windows.
  for (const Session& session : peering.sessions) {
    Router& router = peer.participant.routers.emplace_back(Router{
        .id = derive_direct_router_id(session.router.signing_key), .descriptor = session.router});
    DirectSession& direct_session = peer.sessions.emplace_back(
        DirectSession{.own_router = {.id = derive_direct_router_id(signing_key_.public_key),
                                     .seeds = {make_seed(session.offer_key, own_digest_)}},
                      .own_key = *session.exchange_key});
    const Offer* offer = session.collector.get_offer().get();
    if (offer == nullptr || newest == nullptr || offer->digest != newest->digest ||
        offer->voucher != newest->voucher)
      continue;
    router.seeds = {make_seed(offer->key, offer->digest)};
    direct_session.deadline = offer->deadline;
  }
  return peer;
}

std::vector<DirectPeerStatus> PeeringAgent::list_statuses(const ForwardingTable& table,
                                                          BootTime now) const {
  return transform_elements(peerings_, [&](const Peering& peering) {
    DirectPeerStatus status{peering.name, peering.cause.value_or(FallbackCause::kUnreachable)};
    if (!peering.cause) status.addresses = peering.last_offer->addresses;
    for (const Session& session : peering.sessions) {
      const Peer* peer =
          table.find_peer(Side::kUpper, derive_direct_router_id(session.router.signing_key));
      if (peer == nullptr) continue;
      const PeerState& state = *peer->state;
      status.sent_packet_count += state.sent_packet_count;
      status.received_packet_count += state.received_packet_count;
      if (peer->has_offer(now) && state.reachability == Reachability::kReady &&
          !is_recent(state.last_failure_time, now) && status.cause != FallbackCause::kLossy) {
        status.cause = is_recent(state.last_loss_time, now) ? std::optional(FallbackCause::kLossy)
                                                            : std::nullopt;
      }
    }
    return status;
  });
}

}  // namespace zanmere
