#include "forward/forwarder.h"

#include "net/icmp_error.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBusyTimerInterval = 1ms;
constexpr Duration kCleanupInterval = 1s;
constexpr Duration kReadinessCheckInterval = 10ms;

/// Returns the stamp of a received packet without the counts that applied to the previous hop. If
/// it `is_forwarded`, this router may have sent an earlier copy elsewhere.
Stamp renew_stamp(const PacketGroup::Details& details, bool is_forwarded) {
  Stamp stamp = details.stamp;
  if (!stamp.is_resent_or_relayed()) [[likely]]
    return stamp;
  stamp.set_resend_count(0);
  if (!details.is_from_sibling()) stamp.set_relay_count(0);
  if (is_forwarded && stamp.has_flag(Stamp::kResent)) stamp.bits |= Stamp::kDiverted;
  return stamp;
}

StampedPacket make_stamped_packet(ByteView bytes, Stamp stamp,
                                  const PacketGroup::Details& details = {}) {
  return {bytes, stamp, hash_lane(bytes, stamp.get_lane()), details.frame_index,
          details.sender_owner};
}

}  // namespace

Forwarder::Forwarder(const ForwarderConfig& config, const RandomValues& random_values,
                     PacketPort& port, ForwardingCounters& counters)
    : config_(config),
      port_(port),
      counters_(counters),
      paths_(config_, random_values.stream_number, random_values.filter_secret, port, counters),
      decoder_(config_, mix_bits(random_values.filter_secret), random_values.stream_number, paths_,
               counters),
      stamp_counter_(random_values.stamp_counter) {}

void Forwarder::forward_batch(const ForwardingSnapshot& snapshot, Instant now,
                              const FrameBatch& batch) {
  BatchContext context = start_batch(snapshot, now);
  context.can_send_frames = batch.can_send_frames;
  if (batch.may_lose_acknowledgements) paths_.record_input_loss(now.boot);
  for (std::span rest = batch.frames; !rest.empty();) {
    const std::span group = rest.first(std::min(rest.size(), kFrameGroupSize));
    rest = rest.subspan(group.size());
    rest.empty() ? start_prefetch(context, batch.next_origin, batch.next_frames)
                 : start_prefetch(context, batch.origin, rest);
    decoder_.decode_frames(context, batch, group, group_lines_, packets_);
    if (snapshot.filters) [[unlikely]]
      filter_stage_.drop_matching_packets(context, *snapshot.filters, batch.origin, packets_);
    route_packets(context, batch.origin);
  }
  send_batch(context);
  context.prefetch_cursor.prefetch_remaining_lines();
  has_backlog_ = !batch.next_frames.empty();
  if (now.boot >= get_timer_deadline()) run_timers(context);
}

BootTime Forwarder::poll(const ForwardingSnapshot& snapshot, Instant now) {
  if (now.boot >= get_timer_deadline() || snapshot.serial_number != snapshot_serial_number_) {
    run_timers(start_batch(snapshot, now));
  }
  SignalPort& signals = decoder_.get_signal_port();
  if (signals.has_outgoing_signals()) [[unlikely]] {
    const BatchContext context = start_batch(snapshot, now);
    signals.send_signals(context);
    send_batch(context);
  }
  return signals.has_outgoing_signals() ? now.boot : paths_.get_deadline();
}

BatchContext Forwarder::start_batch(const ForwardingSnapshot& snapshot, Instant now) {
  const ForwardingTable& table = *snapshot.table;
  paths_.update_table(table, now.boot);
  if (std::exchange(snapshot_serial_number_, snapshot.serial_number) != snapshot.serial_number ||
      now.boot >= next_readiness_check_time_) {
    next_readiness_check_time_ = now.boot + kReadinessCheckInterval;
    const bool is_ready = snapshot.get_unready_reason(now).empty();
    if (std::exchange(is_ready_, is_ready) != is_ready) paths_.announce_readiness(now.boot);
  }
  const Instant filtered_now = filter_clock_steps(snapshot.authorization, now);
  paths_.update_epoch(filtered_now.wall);
  return {table,
          snapshot.make_rules(now),
          HeaderChecker(snapshot, now, filtered_now.wall),
          filtered_now,
          now.wall - filtered_now.wall,
          is_ready_,
          snapshot.can_deliver,
          snapshot.inside_routes};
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
  // If all clocks have stepped, each peer follows at its next lease renewal. So this router stays
  // near both those that have followed and those that have not.
  constexpr Duration kMaxLag = kTimestampTolerance / 2;
  const Duration tag_offset = authorization.is_clock_valid(now)
                                  ? std::clamp(*wall_offset_, offset - kMaxLag, offset + kMaxLag)
                                  : *wall_offset_;
  return authorization.correct_clock(
      {now.boot, WallTime(now.boot.time_since_epoch() + tag_offset)});
}

[[gnu::noinline]] void Forwarder::start_prefetch(const BatchContext& context, Origin origin,
                                                 std::span<const Frame> frames) {
  context.prefetch_cursor.prefetch_remaining_lines();
  // Only a MAC reads more than the headers.
  const bool needs_payloads =
      origin == Origin::kOutside || (origin == Origin::kInside && tags_inside_packets_);
  context.prefetch_cursor = group_lines_.list_next_group(
      frames.first(needs_payloads ? std::min(frames.size(), kFrameGroupSize) : 0));
}

[[gnu::flatten, gnu::noinline]] void Forwarder::route_packets(const BatchContext& context,
                                                              Origin origin) {
  const std::size_t count = packets_.get_count();
  if (labels_.size() < count) labels_.resize(count);
  context.table.get_addresses().find_labels(packets_.bytes.get_items(), labels_);
  const bool has_direct_peers = context.table.get_addresses().has_direct_peers();
  if (has_direct_peers && origin == Origin::kOutside) resolve_direct_senders(context);
  packets_to_dispatch_.reserve_items(count);
  packets_to_deliver_.reserve_items(count);
  const PacketGroup::Details* details = packets_.details.get_items().data();
  const PacketLabels* labels = labels_.data();
  context.run_stage(packets_.bytes.get_items(), [&](ByteView bytes) {
    OwnerIndex receiver = context.rules.find_ordinary_receiver(details->sender_owner, *labels);
    if (receiver == kNoOwner || details->is_from_sibling()) [[unlikely]]
      receiver = classify_packet(context, origin, labels - labels_.data());
    if (receiver < kNoOwner) {
      add_departure(context, bytes, *details, receiver);
    } else if (receiver == kOwnParticipant) {
      packets_to_deliver_.append_reserved_item() = labels - labels_.data();
    }
    ++details;
    ++labels;
  });
  if (counters_.flow_sampler.is_enabled()) [[unlikely]]
    sample_tagged_packets(context, origin);
  if (has_direct_peers && origin != Origin::kOutside) select_direct_routes(context);
  dispatch_packets(context);
  deliver_packets(context);
  paths_.send_frames(context);
  if (origin == Origin::kInside) tags_inside_packets_ = 8 * packets_to_dispatch_.size() >= count;
  packets_.remove_packets_from(0);
  packets_to_dispatch_.clear();
  packets_to_deliver_.clear();
}

[[gnu::noinline]] void Forwarder::resolve_direct_senders(const BatchContext& context) {
  const AddressTable& addresses = context.table.get_addresses();
  for (const PacketLabels* labels = labels_.data(); auto& details : packets_.details.get_items())
    details.sender_owner = addresses.resolve_sender(details.sender_owner, *labels++);
}

[[gnu::noinline]] void Forwarder::select_direct_routes(const BatchContext& context) {
  std::size_t index = 0;
  for (auto& [packet, route, channel] : packets_to_dispatch_.get_items()) {
    // The departures are in the order of `packets_`.
    while (packets_.bytes[index].data() != packet.bytes.data()) ++index;
    const Offerer* receiver = context.table.get_addresses().find_direct_receiver(labels_[index]);
    if (receiver == nullptr || route != &paths_.get_route(receiver->voucher)) continue;
    if (Route* direct_route = paths_.find_direct_route(context, receiver->owner, packet))
      route = direct_route;
  }
}

[[gnu::flatten, gnu::noinline]] OwnerIndex Forwarder::classify_packet(const BatchContext& context,
                                                                      Origin origin,
                                                                      std::size_t index) {
  const ByteView bytes = packets_.bytes[index];
  const PacketGroup::Details& details = packets_.details[index];
  // If the source is valid in both directions, the rules would forward the packet the wrong way.
  if (details.stamp.is_returning() &&
      paths_.accept_returned_packet(context, *details.sender,
                                    make_stamped_packet(bytes, details.stamp))) {
    return kNoOwner;
  }
  const Rules& rules = context.rules;
  const bool is_host_input = origin == Origin::kHostInput || origin == Origin::kInteriorHostInput;
  const Verdict verdict =
      details.is_tagged()
          ? rules.classify_tagged_packet(details.sender_owner, bytes, labels_[index], details.stamp)
      : origin == Origin::kInside   ? rules.classify_inside_packet(bytes, labels_[index])
      : origin == Origin::kInterior ? rules.classify_interior_packet(bytes, labels_[index])
      : is_host_input
          ? rules.classify_host_input(bytes, labels_[index], origin == Origin::kInteriorHostInput)
      : origin == Origin::kHostOutput ? rules.classify_host_output(bytes, labels_[index])
                                      : rules.classify_bare_packet(bytes, labels_[index]);
  if ((verdict.action == Action::kDrop || verdict.would_drop || verdict.must_replace_source) &&
      !apply_exceptional_verdict(context, origin, index, verdict)) {
    return kNoOwner;
  }
  if (verdict.action == Action::kTag) return verdict.next_owner;
  if (verdict.action == Action::kDeliver && details.is_tagged()) return kOwnParticipant;
  const Exit exit = verdict.action == Action::kDeliver ? Exit::kInside : Exit::kUpstream;
  counters_.flow_sampler.offer_packet(
      context.now.wall, [&] { return packets_.get_input_interface(origin, index); },
      get_bare_interface(exit == Exit::kInside), bytes);
  const bool is_host_packet =
      is_host_input || (origin == Origin::kHostOutput && exit == Exit::kUpstream);
  (is_host_packet ? host_packets_ : bare_packets_[static_cast<std::size_t>(exit)]).append_item() = {
      bytes.data(), static_cast<std::uint32_t>(bytes.size()), details.frame_index};
  return kNoOwner;
}

bool Forwarder::apply_exceptional_verdict(const BatchContext& context, Origin origin,
                                          std::size_t index, Verdict verdict) {
  const ByteView bytes = packets_.bytes[index];
  const bool is_from_inside = origin == Origin::kInside;
  if (verdict.action == Action::kDrop) {
    counters_.record_drop(verdict.drop_reason, is_from_inside, context.now, bytes,
                          [&] { return packets_.get_input_interface(origin, index); });
    return false;
  }
  if (verdict.would_drop)
    counters_.record_would_drop(verdict.drop_reason, is_from_inside, context.now, bytes);
  if (verdict.must_replace_source)
    replace_icmp_source({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  return true;
}

void Forwarder::add_departure(const BatchContext& context, ByteView bytes,
                              const PacketGroup::Details& details, OwnerIndex next_owner) {
  if (!details.is_tagged()) {
    if (bytes.size() > kMaxStampedPacketSize) [[unlikely]]
      return counters_.record_drop(DropReason::kMalformed, /*is_from_inside=*/true, context.now,
                                   bytes);
    if (details.frame_index != kNoFrame) {
      // These two lines will take the new headers.
      prefetch_for_writing(bytes.data(), -kCacheLineSize);
      prefetch_for_writing(bytes.data(), -2 * kCacheLineSize);
    }
  }
  const Stamp stamp = details.is_tagged() ? renew_stamp(details, /*is_forwarded=*/true)
                                          : make_stamp(context, bytes);
  Departure& departure = packets_to_dispatch_.append_reserved_item();
  departure.packet = make_stamped_packet(bytes, stamp, details);
  departure.route = &paths_.get_route(next_owner);
  if (details.is_from_sibling() && stamp.get_relay_count() > 0) [[unlikely]]
    departure.route->record_sibling_relay(*details.sender, context.now.boot);
}

[[gnu::flatten, gnu::noinline]] void Forwarder::dispatch_packets(const BatchContext& context) {
  // The selection is a chain of dependent loads. In a loop of its own, many chains overlap.
  const BootTime now = context.now.boot;
  for (auto& [packet, route, channel] : packets_to_dispatch_.get_items())
    channel = PathManager::select_channel(*route, packet.flow_hash, packet.stamp.get_lane(), now);
  context.run_stage(packets_to_dispatch_.get_items(), [&](const Departure& departure) {
    const auto& [packet, route, channel] = departure;
    if (channel == nullptr || !paths_.send_packet(context, *channel, packet)) [[unlikely]]
      paths_.dispatch_packet(context, *route, packet);
  });
}

[[gnu::flatten, gnu::noinline]] void Forwarder::deliver_packets(const BatchContext& context) {
  context.run_stage(packets_to_deliver_.get_items(), [&](std::uint32_t index) {
    const PacketGroup::Details& details = packets_.details[index];
    const Stamp stamp = renew_stamp(details, /*is_forwarded=*/false);
    // Only a packet that goes on to a sibling needs the hash, to select a path. Its lane suffices.
    const StampedPacket packet{packets_.bytes[index], stamp, stamp.get_lane() * 0x0101'0101U,
                               details.frame_index};
    const Neighbor* sibling = details.is_from_sibling() ? details.sender : nullptr;
    if (paths_.accept_delivery(context, packet, sibling)) deliver_packet(packet);
  });
}

Stamp Forwarder::make_stamp(const BatchContext& context, ByteView packet) noexcept {
  Stamp stamp =
      Stamp::make_stamp(compute_time_slot(context.now.wall), hash_flow(packet), stamp_counter_++);
  stamp.bits |= config_.reports_mtu * Stamp::kReportsMtu;
  return stamp;
}

void Forwarder::route_mtu_reports(const BatchContext& context) {
  std::vector<ByteView>& messages = paths_.get_mtu_reports();
  for (const ByteView message : messages) {
    const Verdict verdict = context.rules.classify_tagged_packet(
        kOwnParticipant, message, context.table.get_addresses().find_labels(message));
    if (!context.table.is_border()) {
      deliver_packet({message});
    } else if (verdict.action == Action::kTag) {
      const Stamp stamp{make_stamp(context, message).bits & ~Stamp::kReportsMtu};
      paths_.dispatch_packet(context, paths_.get_route(verdict.next_owner),
                             make_stamped_packet(message, stamp));
    }
  }
  messages.clear();
}

void Forwarder::send_batch(const BatchContext& context) {
  route_mtu_reports(context);
  paths_.take_skipped_packets(context,
                              [&](const StampedPacket& packet) { deliver_packet(packet); });
  for (const Exit exit : {Exit::kInside, Exit::kUpstream}) {
    BatchArray<BarePacket>& packets = bare_packets_[static_cast<std::size_t>(exit)];
    if (packets.empty()) continue;
    const std::size_t sent_count = port_.send_packets(exit, packets.get_items());
    counters_.forwarded_count.add(sent_count);
    std::uint64_t byte_count = 0;
    for (const BarePacket& packet : packets.get_items().first(sent_count))
      byte_count += packet.size;
    counters_.forwarded_byte_count.add(byte_count);
    counters_.count_drops(DropReason::kSendFailed, packets.size() - sent_count);
    packets.clear();
  }
  if (!host_packets_.empty()) [[unlikely]] {
    port_.send_host_packets(host_packets_.get_items());
    host_packets_.clear();
  }
  paths_.send_batch(context);
  decoder_.finish_batch();
}

// A run of the timers visits every active channel, and each acknowledgement makes one due.
BootTime Forwarder::get_timer_deadline() const noexcept {
  const BootTime deadline = paths_.get_deadline();
  return has_backlog_ ? std::max(deadline, last_timer_time_ + kBusyTimerInterval) : deadline;
}

void Forwarder::run_timers(const BatchContext& context) {
  last_timer_time_ = context.now.boot;
  if (context.now.boot >= next_cleanup_time_) {
    next_cleanup_time_ = context.now.boot + kCleanupInterval;
    paths_.release_idle_resources(context);
    decoder_.release_idle_resources();
  }
  paths_.run_timers(context);
  send_batch(context);
}

}  // namespace zanmere
