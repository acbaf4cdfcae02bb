#include "simulation/router_host.h"

#include "base/search.h"
#include "support/memory_writer.h"

namespace zanmere::simulation {

RouterHost::RouterHost(Network& network, std::string host_name, std::string participant_name,
                       Alliance& upper, Alliance* lower, Observer observer)
    : Host(network, std::move(host_name)),
      participant(std::move(participant_name)),
      observer_(std::move(observer)),
      sides_{{Side::kUpper, &upper}},
      table_inputs_{.signing_key = key.public_key,
                    .is_border = lower != nullptr,
                    .thread_count = 1,
                    .generate_stream_id = [this] { return scheduler.draw_number(); }} {
  if (lower != nullptr) sides_.push_back({Side::kLower, lower});
  generate_exchange_key();
}

PublicKey RouterHost::generate_exchange_key() {
  return table_inputs_.exchange_keys.emplace_back(make_exchange_key(scheduler.draw_secret()))
      .public_key;
}

std::optional<Datagram> RouterHost::forward_datagram(Port port, ByteView bytes, bool is_rogue) {
  if (!is_running() || is_paused()) return std::nullopt;
  const Instant now = read_clock();
  ForwardingSnapshot snapshot = snapshot_;
  if (is_rogue) snapshot.authorization = {BootTime::max(), now.get_wall_offset()};
  MemoryWriter writer;
  forwarder_.forward_datagrams(snapshot, now, port, {&bytes, 1}, writer);
  if (writer.datagrams.empty()) return std::nullopt;
  return Datagram{writer.datagrams[0].destination, std::move(writer.datagrams[0].bytes)};
}

std::optional<Datagram> RouterHost::forge_datagram(ByteView packet) {
  if (!is_running() || snapshot_.table->get_peers().empty()) return std::nullopt;
  const Peer& peer = scheduler.draw_element(snapshot_.table->get_peers());
  if (!peer.link.sending_seed_index) return std::nullopt;
  Bytes bytes(kTagHeaderSize + packet.size());
  std::ranges::copy(packet, bytes.begin() + kTagHeaderSize);
  peer.state->threads[0].channel.seal_datagram(peer.link, DatagramType::kData, 0, read_clock().wall,
                                               bytes);
  return Datagram{peer.link.endpoint, bytes};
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
  std::vector<AttachmentConfig> attachments;
  for (RouterSide& side : sides_) {
    if (!side.descriptor) side.descriptor = side.alliance->descriptor;
    if (scheduler.draw_boolean(50))
      side.states.resize(1 + scheduler.draw_number(side.states.size()));
    attachments.push_back({side.side, *side.descriptor, side.states.back()});
  }
  table_inputs_.states.clear();
  snapshot_ = {.table = std::make_shared<ForwardingTable>(table_inputs_, nullptr),
               .process_start_time = read_clock().boot};
  return agent_.emplace(key.public_key, attachments, *this, static_cast<Enforcer&>(*this),
                        scheduler.draw_number());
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
  scheduler.trace_event("{} has a lease until {:.3f}", name, get_lease_end_time() / 1.0s);
  observer_(*this);
}

}  // namespace zanmere::simulation
