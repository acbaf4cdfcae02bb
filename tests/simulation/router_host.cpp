#include "simulation/router_host.h"

#include "base/search.h"
#include "forward/datagram_sealer.h"

namespace zanmere::simulation {

RouterHost::RouterHost(Network& network, std::string host_name, std::string participant_name,
                       Alliance& upper, Alliance* lower, Observer observer)
    : Host(network, std::move(host_name)),
      participant(std::move(participant_name)),
      observer_(std::move(observer)),
      sides_{{Side::kUpper, &upper}},
      table_inputs_{.signing_key = key.public_key, .is_border = lower != nullptr} {
  if (lower != nullptr) sides_.push_back({Side::kLower, lower});
  generate_exchange_key();
}

PublicKey RouterHost::generate_exchange_key() {
  return table_inputs_.exchange_keys.emplace_back(make_exchange_key(scheduler.draw_secret()))
      .public_key;
}

void RouterHost::set_passes_until_enrolled(bool value) {
  table_inputs_.rule_options.pass_until_enrolled = value;
  if (!is_running()) return;
  snapshot_.table = std::make_shared<ForwardingTable>(table_inputs_, snapshot_.table.get());
  agent_->set_passes_until_enrolled(value);
}

void RouterHost::set_direct_peers(std::shared_ptr<const DirectPeers> peers) {
  table_inputs_.direct_peers = std::move(peers);
  snapshot_.table = std::make_shared<ForwardingTable>(table_inputs_, snapshot_.table.get());
}

std::vector<PortOutput> RouterHost::forward_datagram(Origin origin, ByteView bytes,
                                                     bool ignores_lease) {
  if (!is_running() || is_paused()) return {};
  const Instant now = read_clock();
  const Epoch first_epoch = compute_first_epoch(snapshot_.authorization.correct_clock(now).wall);
  if (std::exchange(table_inputs_.first_epoch, first_epoch) != first_epoch) {
    snapshot_.table = std::make_shared<ForwardingTable>(table_inputs_, snapshot_.table.get());
  }
  ++snapshot_.serial_number;
  ForwardingSnapshot snapshot = snapshot_;
  if (ignores_lease) snapshot.authorization = {BootTime::max(), now.get_wall_offset()};
  Bytes copy(bytes.begin(), bytes.end());
  const Frame frame = make_frame(copy);
  forwarder_->forward_batch(snapshot, now, {origin, {&frame, 1}});
  return port_.take_outputs();
}

std::uint64_t RouterHost::count_rejected_datagrams() const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index <= static_cast<std::size_t>(DropReason::kReplay); ++index)
    count += counters_.drop_counts[index].get_value();
  return count;
}

std::optional<PortOutput> RouterHost::forge_datagram(ByteView packet, Duration age) {
  if (!is_running() || snapshot_.table->get_peers().empty()) return std::nullopt;
  const Peer& peer = scheduler.draw_element(snapshot_.table->get_peers());
  // A sibling delivers only into the network into which this router can deliver anything itself.
  if (!peer.link.sending_seed_index || peer.is_sibling()) return std::nullopt;
  DatagramSealer sealer(peer.link, scheduler.draw_number());
  const auto& receiver = dynamic_cast<RouterHost&>(get_network().get_host(peer.link.endpoint));
  if (peer.uses_nonces) sealer.set_receiver_nonce(receiver.snapshot_.get_nonce());
  return PortOutput{.bytes = sealer.seal_packet(0, read_clock().wall - age, packet),
                    .destination = peer.link.endpoint};
}

void RouterHost::insert_optional_record(PortOutput& datagram) const {
  constexpr std::array<std::uint8_t, 5> kRecord{0x3f, 0, 2, 0xff, 0xff};
  const WallTime now = read_clock().wall;
  for (const Peer& peer : snapshot_.table->get_peers()) {
    if (peer.link.endpoint != datagram.destination) continue;
    KeyCache keys;
    const MacKey* mac_key = keys.find_sending_key(peer.link, now, peer.state->nonce);
    const auto replace_tag = [&](Bytes bytes) {
      const MacJob job = make_mac_job(*mac_key, bytes, &bytes[offsetof(TagHeader, tag)]);
      compute_tags({&job, 1});
      return bytes;
    };
    // A sibling border has one endpoint, but a link on each side.
    if (mac_key == nullptr || replace_tag(datagram.bytes) != datagram.bytes) continue;
    scheduler.count_event("datagrams with a new record");
    datagram.bytes.insert(datagram.bytes.begin() + kTagHeaderSize, kRecord.begin(), kRecord.end());
    datagram.bytes = replace_tag(datagram.bytes);
  }
}

RouterDescriptor RouterHost::get_descriptor() const {
  const Endpoint endpoint = get_address().endpoint;
  return {name, key.public_key, table_inputs_.exchange_keys.back().public_key, endpoint,
          is_border() ? std::optional(endpoint) : std::nullopt};
}

bool RouterHost::is_registered() const {
  return std::ranges::all_of(sides_, [&](const RouterSide& side) {
    return side.alliance->is_federated() && side.alliance->get_state().find_router(key.public_key);
  });
}

bool RouterHost::has_lease() const {
  return is_running() && snapshot_.authorization.has_lease(read_clock());
}

Duration RouterHost::get_lease_end_time() const {
  return scheduler.get_time() + (snapshot_.authorization.lease_deadline - read_clock().boot);
}

ControlNode& RouterHost::create_node() {
  std::vector<AllianceAgentConfig> configs;
  for (RouterSide& side : sides_) {
    if (!side.descriptor) side.descriptor = side.alliance->descriptor;
    const std::size_t min_count = std::min<std::size_t>(may_lose_disk ? 1 : 2, side.states.size());
    if (scheduler.draw_boolean(50))
      side.states.resize(std::max(min_count, 1 + scheduler.draw_number(side.states.size())));
    // A router ignores a stored state that it cannot decode.
    if (side.states.back() && side.get_state().active_version > get_own_release().supported_version)
      side.states.resize(1);
    configs.push_back({side.side, *side.descriptor, side.states.back()});
  }
  table_inputs_.states.clear();
  table_inputs_.direct_peers.reset();
  snapshot_ = {.table = std::make_shared<ForwardingTable>(table_inputs_, nullptr),
               .process_start_time = read_clock().boot,
               .first_nonce = mix_bits(snapshot_.first_nonce)};
  forwarder_.emplace(ForwarderConfig{.use_bundles = false},
                     Forwarder::RandomValues{scheduler.draw_number(), 0,
                                             static_cast<std::uint32_t>(scheduler.draw_number())},
                     port_, counters_);
  agent_.emplace(key, configs, *this, static_cast<Enforcer&>(*this), scheduler.draw_number());
  agent_->set_passes_until_enrolled(table_inputs_.rule_options.pass_until_enrolled);
  return *agent_;
}

void RouterHost::install_state(Side side, const SignedStatePointer& state) {
  const Version version = state->state.version;
  scheduler.trace_event("{} installs revision {} of {}", name, version.revision, state->state.name);
  RouterSide& entry = *find_by(sides_, &RouterSide::side, side);
  require_that(!entry.states.back() || entry.get_state().version <= version,
               "{} returns to an older state", name);
  entry.alliance->history.record_state(state->state);
  entry.states.push_back(state);
  table_inputs_.states[side] = state;
  snapshot_.table = std::make_shared<ForwardingTable>(table_inputs_, snapshot_.table.get());
  observer_(*this);
}

void RouterHost::set_authorization(const Authorization& authorization) {
  const bool is_renewed = authorization.lease_deadline > snapshot_.authorization.lease_deadline;
  snapshot_.authorization = authorization;
  if (!is_renewed || !has_lease()) return;
  announce_nonce();
  scheduler.trace_event("{} has a lease until {:.3f}", name, get_lease_end_time() / 1.0s);
  observer_(*this);
}

void RouterHost::announce_nonce() const {
  for (const Peer& peer : snapshot_.table->get_peers()) {
    const auto& host = dynamic_cast<RouterHost&>(get_network().get_host(peer.link.endpoint));
    if (!peer.uses_nonces || !host.is_running()) continue;
    for (const Peer& entry : host.snapshot_.table->get_peers()) {
      if (entry.link.endpoint == get_address().endpoint) entry.state->nonce = snapshot_.get_nonce();
    }
  }
}

}  // namespace zanmere::simulation
