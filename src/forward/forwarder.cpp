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
      paths_(config_, random_values.stream_number, random_values.filter_secret, port, counters),
      decoder_(config_, paths_, counters),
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
  if (now.boot >= paths_.get_deadline()) run_timers(context);
}

BootTime Forwarder::poll(const ForwardingSnapshot& snapshot, Instant now) {
  if (now.boot >= paths_.get_deadline() || snapshot.serial_number != snapshot_serial_number_) {
    run_timers(start_batch(snapshot, now));
  }
  return paths_.get_deadline();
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
  return {table,
          snapshot.make_rules(now),
          HeaderChecker(snapshot, now, filtered_now.wall),
          filtered_now,
          now.wall - filtered_now.wall,
          is_ready_,
          snapshot.can_deliver};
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
      : details.is_tagged() ? rules.classify_tagged_packet(details.sender->get_peer().owner, bytes,
                                                           labels_[index], details.stamp)
      : origin == Origin::kInterior ? rules.classify_interior_packet(bytes, labels_[index])
                                    : rules.classify_bare_packet(bytes, labels_[index]);
  if (verdict.action == Action::kTag && bytes.size() > kMaxStampedPacketSize)
    verdict = DropReason::kMalformed;
  if (verdict.action == Action::kDrop) {
    if (details.stamp.has_flag(Stamp::kReturned) &&
        paths_.accept_returned_packet(context, *details.sender,
                                      {bytes, details.stamp, hash_flow(bytes)}))
      return;
    return counters_.record_drop(verdict.drop_reason, is_from_inside, context.now, bytes);
  }
  if (verdict.would_drop)
    counters_.record_would_drop(verdict.drop_reason, is_from_inside, context.now, bytes);
  if (verdict.must_replace_source)
    replace_icmp_source({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});

  StampedPacket packet{bytes, details.stamp, hash_flow(bytes), details.frame_index};
  const bool is_from_sibling = details.is_tagged() && details.sender->get_peer().is_sibling();
  packet.stamp.set_resend_count(0);
  if (!is_from_sibling) packet.stamp.set_relay_count(0);
  if (verdict.action == Action::kTag) {
    if (!details.is_tagged()) {
      prefetch_bytes(bytes);
      packet.stamp = make_stamp(context, packet.flow_hash);
    }
    // This router may have sent an earlier copy elsewhere.
    if (packet.stamp.has_flag(Stamp::kResent)) packet.stamp.bits |= Stamp::kDiverted;
    paths_.dispatch_packet(context, paths_.get_route(verdict.next_owner), packet,
                           /*may_detour=*/!is_from_sibling);
  } else if (verdict.action == Action::kDeliver && details.is_tagged()) {
    if (paths_.accept_delivery(context, packet, is_from_sibling)) deliver_packet(packet);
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

void Forwarder::route_mtu_reports(const BatchContext& context) {
  std::vector<ByteView>& messages = paths_.get_mtu_reports();
  for (const ByteView message : messages) {
    StampedPacket packet{.bytes = message, .flow_hash = hash_flow(message)};
    const Verdict verdict = context.rules.classify_tagged_packet(
        kOwnParticipant, message, context.table.get_addresses().find_labels(message));
    if (!context.table.is_border()) {
      deliver_packet(packet);
    } else if (verdict.action == Action::kTag) {
      packet.stamp.bits = make_stamp(context, packet.flow_hash).bits & ~Stamp::kReportsMtu;
      paths_.dispatch_packet(context, paths_.get_route(verdict.next_owner), packet);
    }
  }
  messages.clear();
}

void Forwarder::send_batch(const BatchContext& context) {
  route_mtu_reports(context);
  paths_.take_skipped_packets(context,
                              [&](const StampedPacket& packet) { deliver_packet(packet); });
  for (const Exit exit : {Exit::kInside, Exit::kUpstream}) {
    std::vector<BarePacket>& packets = bare_packets_[static_cast<std::size_t>(exit)];
    if (packets.empty()) continue;
    const std::size_t sent_count = port_.send_packets(exit, packets);
    counters_.forwarded_count.add(sent_count);
    counters_.count_drops(DropReason::kSendFailed, packets.size() - sent_count);
    packets.clear();
  }
  paths_.send_batch(context);
}

void Forwarder::run_timers(const BatchContext& context) {
  if (context.now.boot >= next_cleanup_time_) {
    next_cleanup_time_ = context.now.boot + kCleanupInterval;
    paths_.release_idle_resources(context);
    decoder_.release_idle_resources();
  }
  paths_.run_timers(context);
  send_batch(context);
}

}  // namespace zanmere
