#include "forward/forwarder.h"

#include "base/cache.h"
#include "net/icmp_error.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The addresses of about this many packets are looked up together.
constexpr std::size_t kLookupGroupSize = 64;
constexpr Duration kCleanupInterval = 1s;
constexpr Duration kReadinessCheckInterval = 10ms;

}  // namespace

Forwarder::Forwarder(const ForwarderConfig& config, const RandomValues& random_values,
                     PacketPort& port, ForwardingCounters& counters)
    : config_(config),
      port_(port),
      counters_(counters),
      neighbors_(config.path_mtu, random_values.stream_number),
      encoder_(config_, neighbors_, port, counters),
      monitor_(config_, neighbors_, encoder_, counters),
      dispatcher_(neighbors_, encoder_, monitor_, counters),
      decoder_(config_, neighbors_, monitor_, dispatcher_, counters),
      duplicate_filter_(random_values.filter_secret),
      stamp_counter_(random_values.stamp_counter) {}

void Forwarder::forward_batch(const ForwardingSnapshot& snapshot, Instant now,
                              const FrameBatch& batch) {
  const BatchContext context = start_batch(snapshot, now);
  for (std::size_t index = 0; index < batch.frames.size();
       index += DatagramDecoder::kMaxFrameCount) {
    decoder_.decode_frames(context, batch, index, packets_);
    if (packets_.bytes.size() >= kLookupGroupSize) route_packets(context, batch.origin);
  }
  route_packets(context, batch.origin);
  send_batch(context);
  if (now.boot >= get_deadline()) run_timers(context);
}

BootTime Forwarder::poll(const ForwardingSnapshot& snapshot, Instant now) {
  if (now.boot >= get_deadline() || snapshot.serial_number != snapshot_serial_number_) {
    run_timers(start_batch(snapshot, now));
  }
  return get_deadline();
}

BatchContext Forwarder::start_batch(const ForwardingSnapshot& snapshot, Instant now) {
  const ForwardingTable& table = *snapshot.table;
  if (!neighbors_.has_table(table)) {
    neighbors_.update_table(table, now.boot);
    next_release_time_ = now.boot;
  }
  if (std::exchange(snapshot_serial_number_, snapshot.serial_number) != snapshot.serial_number ||
      now.boot >= next_readiness_check_time_) {
    next_readiness_check_time_ = now.boot + kReadinessCheckInterval;
    can_deliver_ = snapshot.can_deliver;
    const bool is_ready = snapshot.get_unready_reason(now).empty();
    if (std::exchange(is_ready_, is_ready) != is_ready) monitor_.announce_readiness(now.boot);
  }
  const Instant filtered_now = filter_clock_steps(snapshot.authorization, now);
  return {
      table,        snapshot.make_rules(now),     HeaderChecker(snapshot, now, filtered_now.wall),
      filtered_now, now.wall - filtered_now.wall, is_ready_};
}

// A step within the tolerance would otherwise put this router beyond that of some of its peers.
Instant Forwarder::filter_clock_steps(const Authorization& authorization, Instant now) noexcept {
  constexpr Duration kMaxIgnoredStep = 10ms;
  const Duration offset = now.get_wall_offset();
  const Duration reference = authorization.reference_wall_offset.value_or(offset);
  if (!wall_offset_ || std::chrono::abs(offset - reference) <=
                           std::chrono::abs(*wall_offset_ - reference) + kMaxIgnoredStep) {
    wall_offset_ = offset;
  }
  return authorization.correct_clock(
      {now.boot, WallTime(now.boot.time_since_epoch() + *wall_offset_)});
}

[[gnu::flatten, gnu::noinline]] void Forwarder::route_packets(const BatchContext& context,
                                                              Origin origin) {
  const std::size_t count = packets_.bytes.size();
  if (labels_.size() < count) labels_.resize(count);
  context.table.get_addresses().find_labels(packets_.bytes, labels_);
  for (std::size_t index = 0; index < count; ++index) route_packet(context, origin, index);
  packets_.bytes.clear();
  packets_.details.clear();
}

void Forwarder::route_packet(const BatchContext& context, Origin origin, std::size_t index) {
  const ByteView bytes = packets_.bytes[index];
  const ReceivedPackets::Details& details = packets_.details[index];
  const bool is_from_inside = origin == Origin::kInside;
  const Rules& rules = context.rules;
  Verdict verdict =
      is_from_inside        ? rules.classify_inside_packet(bytes, labels_[index])
      : details.is_tagged() ? rules.classify_tagged_packet(details.sender->peer->owner, bytes,
                                                           labels_[index], details.stamp)
      : origin == Origin::kInterior ? rules.classify_interior_packet(bytes, labels_[index])
                                    : rules.classify_bare_packet(bytes, labels_[index]);
  if (verdict.action == Action::kTag && bytes.size() > kMaxStampedPacketSize)
    verdict = DropReason::kMalformed;
  if (verdict.action == Action::kDrop) {
    if (details.stamp.has_flag(Stamp::kReturned) &&
        dispatcher_.accept_returned_packet(context, *details.sender,
                                           {bytes, details.stamp, hash_flow(bytes)}))
      return;
    return counters_.record_drop(verdict.drop_reason, is_from_inside, context.now, bytes);
  }
  if (verdict.would_drop)
    counters_.record_would_drop(verdict.drop_reason, is_from_inside, context.now, bytes);
  if (verdict.must_replace_source)
    replace_icmp_source({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});

  StampedPacket packet{bytes, details.stamp, hash_flow(bytes), details.frame_index};
  const bool is_from_sibling = details.is_tagged() && details.sender->peer->is_sibling();
  packet.stamp.set_resend_count(0);
  if (!is_from_sibling) packet.stamp.set_relay_count(0);
  if (verdict.action == Action::kTag) {
    if (!details.is_tagged()) {
      prefetch_bytes(bytes);
      packet.stamp = make_stamp(context, packet.flow_hash);
    }
    // This router may have sent an earlier copy elsewhere.
    if (packet.stamp.has_flag(Stamp::kResent)) packet.stamp.bits |= Stamp::kDiverted;
    Route& route = neighbors_.get_route(verdict.next_owner);
    if (route.detour != nullptr && !is_from_sibling &&
        dispatcher_.try_detour_packet(context, route, packet)) [[unlikely]]
      return;
    dispatcher_.dispatch_packet(context, route, packet);
  } else if (verdict.action == Action::kDeliver && details.is_tagged()) {
    deliver_tagged_packet(context, packet, is_from_sibling);
  } else {
    const Exit exit = verdict.action == Action::kDeliver ? Exit::kInside : Exit::kUpstream;
    bare_packets_[static_cast<std::size_t>(exit)].push_back(packet.remove_stamp());
  }
}

Stamp Forwarder::make_stamp(const BatchContext& context, std::uint32_t flow_hash) noexcept {
  Stamp stamp = Stamp::make_stamp(compute_time_slot(context.now.wall), flow_hash, stamp_counter_++);
  if (config_.reports_mtu) stamp.bits |= Stamp::kReportsMtu;
  return stamp;
}

// A diverted packet passes all unfenced routers of the member in the order of their identifiers.
// Each records it, and the last delivers it.
void Forwarder::deliver_tagged_packet(const BatchContext& context, const StampedPacket& packet,
                                      bool is_from_sibling) {
  const Neighbor* successor = nullptr;
  if (packet.stamp.has_flag(Stamp::kDiverted)) [[unlikely]] {
    const std::span siblings = neighbors_.get_siblings();
    const std::size_t position = neighbors_.count_preceding_siblings();
    std::size_t index = is_from_sibling ? position : 0;
    while (index < siblings.size() &&
           is_sibling_fenced(context, neighbors_, *siblings[index], packet))
      ++index;
    if (index < position)
      return dispatcher_.dispatch_packet(context, *siblings[index]->route, packet);
    if (index < siblings.size()) successor = siblings[index];
  }
  const auto drop_packet = [&](DropReason reason) {
    counters_.record_drop(reason, /*is_from_inside=*/false, context.now, packet.bytes);
  };
  if (context.header_checker.is_before_restart(packet.stamp))
    return drop_packet(DropReason::kBeforeRestart);
  switch (duplicate_filter_.record_packet(packet.stamp, packet.bytes, context.now.wall)) {
    case StampStatus::kNew:
      if (successor != nullptr)
        return dispatcher_.dispatch_packet(context, *successor->route, packet);
      if (!can_deliver_ && try_delegate_delivery(context, packet)) [[unlikely]]
        return;
      return bare_packets_[static_cast<std::size_t>(Exit::kInside)].push_back(
          packet.remove_stamp());
    case StampStatus::kDuplicate:
      return counters_.duplicate_count.add(1);
    case StampStatus::kExpired:
      return drop_packet(DropReason::kExpiredTimestamp);
    case StampStatus::kFuture:
      return drop_packet(DropReason::kFutureTimestamp);
  }
}

// Peers fall back to an unready router, and diverted packets pass it, so it cannot refuse them. The
// packet gets a new stamp, because the sibling may have recorded the old one.
[[gnu::cold, gnu::noinline]] bool Forwarder::try_delegate_delivery(const BatchContext& context,
                                                                   StampedPacket packet) {
  if (packet.stamp.get_relay_count() > 0) return false;
  for (const Neighbor* sibling : neighbors_.get_siblings()) {
    const Reachability reachability = sibling->peer->state->reachability;
    if (reachability == Reachability::kUnreachable || reachability == Reachability::kUnready ||
        sibling->route->routers.empty())
      continue;
    packet.stamp = make_stamp(context, packet.flow_hash);
    packet.stamp.set_relay_count(1);
    dispatcher_.dispatch_packet(context, *sibling->route, packet);
    return true;
  }
  return false;
}

void Forwarder::route_mtu_reports(const BatchContext& context) {
  std::vector<ByteView>& messages = dispatcher_.get_mtu_reports();
  for (const ByteView message : messages) {
    StampedPacket packet{.bytes = message, .flow_hash = hash_flow(message)};
    const Verdict verdict = context.rules.classify_tagged_packet(
        kOwnParticipant, message, context.table.get_addresses().find_labels(message));
    if (!context.table.is_border()) {
      bare_packets_[static_cast<std::size_t>(Exit::kInside)].push_back(packet.remove_stamp());
    } else if (verdict.action == Action::kTag) {
      packet.stamp.bits = make_stamp(context, packet.flow_hash).bits & ~Stamp::kReportsMtu;
      dispatcher_.dispatch_packet(context, neighbors_.get_route(verdict.next_owner), packet);
    }
  }
  messages.clear();
}

void Forwarder::send_batch(const BatchContext& context) {
  route_mtu_reports(context);
  for (const Exit exit : {Exit::kInside, Exit::kUpstream}) {
    std::vector<BarePacket>& packets = bare_packets_[static_cast<std::size_t>(exit)];
    if (packets.empty()) continue;
    const std::size_t sent_count = port_.send_packets(exit, packets);
    counters_.forwarded_count.add(sent_count);
    counters_.count_drops(DropReason::kSendFailed, packets.size() - sent_count);
    packets.clear();
  }
  dispatcher_.send_batch(context);
}

void Forwarder::run_timers(const BatchContext& context) {
  if (context.now.boot >= next_cleanup_time_) {
    next_cleanup_time_ = context.now.boot + kCleanupInterval;
    neighbors_.release_idle_resources(context.now.boot);
    decoder_.release_idle_resources();
    duplicate_filter_.free_idle_slots(context.now.wall);
    counters_.recovery_memory_size = neighbors_.retention_pool.get_memory_size() +
                                     neighbors_.wait_pool.get_memory_size() +
                                     duplicate_filter_.get_memory_size();
  }
  monitor_.poll_peers(context);
  monitor_.poll_channels(context);
  next_release_time_ = dispatcher_.poll_packets(context);
  send_batch(context);
}

}  // namespace zanmere
