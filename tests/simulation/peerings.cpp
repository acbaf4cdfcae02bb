#include "simulation/peerings.h"

#include "base/search.h"

namespace zanmere::simulation {
namespace {

constexpr Duration kTickInterval = 100ms;
/// Operators update their lists of peers every 2 s.
constexpr std::uint64_t kTicksPerReload = 20;

/// Returns null unless the registry of the member router `host` lists its member.
const Participant* find_member(const RouterHost& host) {
  return host.get_sides().front().alliance->get_state().find_participant(host.participant);
}

bool is_active_member_router(const RouterHost& host) {
  return !host.is_border() && host.has_lease() && host.is_registered();
}

}  // namespace

Peerings::Process::Process(RouterHost& host, Scheduler& scheduler)
    : nonce(host.get_snapshot().first_nonce),
      signal_router(queues, host.key.public_key),
      agent(host.key, std::bind_front(&Scheduler::draw_secret, &scheduler),
            std::bind_front(&RouterHost::set_direct_peers, &host)),
      checker(std::bind_front(&RouterHost::get_offer_deadlines, &host)) {
  signal_router.add_handler(host.is_border() ? static_cast<SignalHandler&>(checker) : agent,
                            {SignalKind::kOfferRequest, SignalKind::kOfferPart});
}

Peerings::Peerings(Federation& federation, unsigned percent)
    : federation_(federation), scheduler_(federation.scheduler), percent_(percent) {
  scheduler_.call_after(1s, [this] { run_timers(); });
}

void Peerings::run_timers() {
  const bool is_reloading = tick_count_++ % kTicksPerReload == 0;
  for (RouterHost& host : federation_.routers) {
    Process* process = find_process(host);
    if (process == nullptr || host.is_border()) continue;
    if (is_reloading) {
      // Nobody removes a former member from the list.
      std::vector<PeerConfig> peers = list_peers(host);
      for (const PeerConfig& peer : process->peers) {
        if (find_by(peers, &PeerConfig::name, peer.name) == nullptr) peers.push_back(peer);
      }
      if (peers != process->peers) process->agent.set_peers(process->peers = peers);
    }
    poll_process(host, *process);
    check_offers(host);
  }
  scheduler_.call_after(kTickInterval, [this] { run_timers(); });
}

Peerings::Process* Peerings::find_process(RouterHost& host) {
  if (!host.is_running() || host.is_paused()) return nullptr;
  std::unique_ptr<Process>& process = processes_[&host];
  if (!process || process->nonce != host.get_snapshot().first_nonce)
    process = std::make_unique<Process>(host, scheduler_);
  return process.get();
}

std::vector<PeerConfig> Peerings::list_peers(const RouterHost& host) const {
  std::vector<PeerConfig> peers;
  for (const RouterHost& other : federation_.routers) {
    const std::hash<std::string> hash;
    if (other.is_border() || !other.is_registered() || other.participant == host.participant ||
        mix_bits(hash(other.participant) ^ hash(host.participant)) % 100 >= percent_ ||
        find_by(peers, &PeerConfig::name, other.participant) != nullptr)
      continue;
    const Participant& member = *find_member(other);
    const StageMap& stages = other.get_sides().front().alliance->get_state().stages;
    const RangeSet addresses = member.owned - member.receivable - stages.untagged;
    if (addresses.empty()) continue;
    peers.push_back({member.name, addresses.to_prefixes().front().address,
                     transform_elements(member.routers, &Router::descriptor)});
  }
  return peers;
}

void Peerings::freeze_offers(const RouterHost& router, Duration duration) {
  const auto entry = processes_.find(&router);
  if (entry == processes_.end() || router.is_border()) return;
  entry->second->frozen_table = router.get_snapshot().table;
  entry->second->freeze_end_time = scheduler_.get_time() + duration;
}

void Peerings::poll_process(RouterHost& host, Process& process) {
  const Instant now = host.read_clock();
  ForwardingSnapshot snapshot = host.get_snapshot();
  if (!host.is_border()) snapshot.authorization = {BootTime::max(), now.get_wall_offset()};
  if (scheduler_.get_time() < process.freeze_end_time) snapshot.table = process.frozen_table;
  std::ignore = process.signal_router.poll(snapshot, now);
  for (QueuedSignal signal; process.queues.outgoing.pop_signal(signal);)
    transmit_signal(host, *snapshot.table, signal);
}

void Peerings::transmit_signal(RouterHost& sender, const ForwardingTable& table,
                               const QueuedSignal& signal) {
  const SignalEnvelope& envelope = signal.envelope;
  std::vector<RouterHost*> receivers;
  for (const Peer& peer : table.get_peers()) {
    const bool is_selected = envelope.router != RouterId{}
                                 ? peer.link.peer_id == envelope.router
                                 : peer.location.participant->id == envelope.participant;
    RouterHost& host = federation_.get_router(peer.link.endpoint);
    // A worker avoids the routers that do not answer or are not ready.
    if (peer.side == envelope.side && is_selected && host.is_running() &&
        !excluded_routers.contains(&host) &&
        (!host.is_border() || (host.has_lease() && host.is_registered())))
      receivers.push_back(&host);
  }
  const Network& network = federation_.network;
  if (receivers.empty() || scheduler_.draw_boolean(network.loss_percent)) return;
  RouterHost& receiver = *scheduler_.draw_element(receivers);
  if (network.cut_links.contains({&sender, &receiver})) return;
  const Duration max_delay =
      scheduler_.draw_boolean(network.loss_percent) ? kTimestampTolerance : network.max_delay;
  const AllianceId alliance = table.get_states().at(envelope.side)->state.id;
  const ByteView body = find_optional_record(signal.get_bytes(), kSignalRecordType);
  scheduler_.call_after(
      scheduler_.draw_duration(0s, max_delay),
      [this, &sender, &receiver, alliance, bytes = Bytes(body.begin(), body.end())] {
        Process* process = find_process(receiver);
        if (process == nullptr) return;
        for (const auto& [side, state] : receiver.get_snapshot().table->get_states()) {
          const auto location = state->state.find_router(sender.key.public_key);
          if (state->state.id == alliance && location)
            std::ignore = process->queues.received.push_signal({side, location->router->id}, bytes);
        }
        poll_process(receiver, *process);
      });
}

RangeSet Peerings::get_offered_addresses(const RouterHost& router, std::string_view member) {
  for (const Peer& peer : router.get_snapshot().table->get_peers()) {
    if (peer.has_offer(router.read_clock().boot) && peer.location.participant->name == member)
      return peer.location.participant->owned;
  }
  return {};
}

void Peerings::check_offers(const RouterHost& router) const {
  if (!is_active_member_router(router)) return;
  for (const Peer& peer : router.get_snapshot().table->get_peers()) {
    if (!peer.has_offer(router.read_clock().boot)) continue;
    scheduler_.count_event("checks of valid offers");
    const RouterHost& sender = federation_.get_router(peer.link.endpoint);
    require_that(
        !sender.removal_time || scheduler_.get_time() < *sender.removal_time + kLeaseDuration,
        "P4: {} uses an offer of the removed {}", router.name, sender.name);
    for (const RouterHost& other : federation_.routers) {
      if (!is_active_member_router(other)) continue;
      for (const Participant& member : other.get_sides().front().get_state().participants) {
        require_that(member.kind != ParticipantKind::kMember || member.name == sender.participant ||
                         !member.owned.overlaps(peer.location.participant->owned),
                     "P1: {} uses an offer of {} with an address that belongs to {} at {}",
                     router.name, sender.name, member.name, other.name);
      }
    }
  }
}

void Peerings::check_convergence() const {
  for (const RouterHost& router : federation_.routers) {
    if (!is_active_member_router(router)) continue;
    for (const RouterHost& other : federation_.routers) {
      const auto is_listed = [&](const RouterHost& host, const RouterHost& peer) {
        const std::vector<PeerConfig> peers = list_peers(host);
        return find_by(peers, &PeerConfig::name, peer.participant) != nullptr;
      };
      if (!is_active_member_router(other) || !is_listed(router, other) ||
          !is_listed(other, router) ||
          router.get_sides().front().alliance == other.get_sides().front().alliance)
        continue;
      require_that(get_offered_addresses(router, other.participant) ==
                       find_member(other)->owned - find_member(other)->receivable,
                   "{} lacks the current offer of {}", router.name, other.participant);
    }
  }
}

}  // namespace zanmere::simulation
