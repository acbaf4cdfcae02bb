#include "simulation/paths/faulty_federation.h"

namespace zanmere::simulation {
namespace {

using enum FaultKind;

constexpr std::array kFaultNames{"Kill",      "Terminate",    "Pause",          "ClockStep",
                                 "NoLease",   "NoReception",  "NoTransmission", "CutFromSomePeers",
                                 "RateLimit", "BlockedPorts", "OnePercentLoss", "TenPercentLoss",
                                 "NarrowPath"};
constexpr std::size_t kSiteCount = 3;
/// One-way, by the sum of the indexes of two different sites.
constexpr std::array<Duration, 4> kSiteDelays{0ms, 10ms, 25ms, 40ms};
/// A router is ready this long after its start.
constexpr Duration kStartDelay = 3s;
/// The load is sent in bursts at this interval.
constexpr Duration kRoundInterval = 4ms;

bool has_sibling(const PathRouter& router) { return !router.inputs.is_border && router.index < 2; }

}  // namespace

FaultyFederation::FaultyFederation(std::uint64_t random_seed, std::size_t members_per_region)
    : PathNetwork(random_seed, {.router_counts = {2, 3, 3, 3, 3, 2},
                                .max_worker_count = 3,
                                .other_member_count = members_per_region - 1}) {
  // Either each stage is in one site, or each is in all.
  const bool is_spread = scheduler.draw_boolean(50);
  std::vector<std::size_t> sites;
  for (PathRouter& router : routers) {
    const std::size_t first_site = mix_bits(random_seed * kStageCount + router.stage) % kSiteCount;
    sites.push_back((first_site + (is_spread ? router.index : 0)) % kSiteCount);
    if (!router.inputs.is_border) senders.push_back(&router);
  }
  receivers = senders;
  max_queue_length = 20'000;
  get_delay = [=, this](const PathRouter& sender, const PathRouter& receiver) {
    const std::size_t from = sites[sender.inputs.signing_key[0] - 1];
    const std::size_t to = sites[receiver.inputs.signing_key[0] - 1];
    const Duration delay = from == to ? 500us : kSiteDelays[from + to];
    return delay + scheduler.draw_duration({}, delay / 20);
  };
  description_ = fmt::format("seed={} is_spread={}", random_seed, is_spread);
  scheduler.run_for(7s);
}

void FaultyFederation::add_fault(FaultKind kind, PathRouter& router, Duration delay,
                                 Duration duration) {
  const Duration start_time = scheduler.get_time() + delay;
  const Duration end_time = start_time + duration;
  description_ += fmt::format(", {} of {}.{} in {}-{} ms", kFaultNames[static_cast<int>(kind)],
                              router.stage, router.index, start_time / 1ms, end_time / 1ms);
  if (!router.inputs.is_border && kind < kBlockedPorts) {
    const bool restarts = kind <= kTerminate;
    outages_.push_back(
        {&router, start_time - kTimestampTolerance, end_time + (restarts ? kStartDelay : 0s) + 1s});
  }
  scheduler.call_after(delay, [=, this, &router] { start_fault(kind, router, duration); });
}

void FaultyFederation::add_stalls(Duration max_duration) {
  PathRouter& router = scheduler.draw_element(routers);
  const Duration duration = scheduler.draw_duration({}, max_duration);
  router.paused_until = std::max(router.paused_until, scheduler.get_time() + duration);
  if (has_sibling(router)) allow_copies(router, duration);
  scheduler.call_after(Duration(3s) / routers.size(), [=, this] { add_stalls(max_duration); });
}

void FaultyFederation::send_load(Duration duration, int rate_pps) {
  for (auto round_count = duration / kRoundInterval; round_count > 0; --round_count) {
    for (auto count = (rate_pps * kRoundInterval + scheduler.draw_duration({}, 1s)) / 1s;
         count > 0;) {
      PathRouter& sender = *scheduler.draw_element(senders);
      const PathRouter& receiver = *scheduler.draw_element(receivers);
      if (sender.address == receiver.address) continue;
      send_packet(sender, receiver, draw_flow_index(), scheduler.draw_element(packet_sizes));
      --count;
    }
    scheduler.run_for(kRoundInterval);
  }
}

std::string FaultyFederation::describe_losses() {
  scheduler.run_for(5s);
  std::vector<const PacketRecord*> lost;
  for (const PacketRecord& packet : packets) {
    const auto explains_loss = [&](const Outage& outage) {
      return packet.send_time >= outage.start_time && packet.send_time < outage.end_time &&
             (outage.router == packet.sender ||
              (outage.router == packet.receiver && !has_sibling(*outage.router)));
    };
    if (packet.delay || std::ranges::any_of(outages_, explains_loss)) continue;
    lost.push_back(&packet);
  }
  if (lost.empty()) return {};
  const PacketRecord& first = *lost.front();
  return fmt::format("lost {} in {}-{} ms, the first from {}.{} to {}.{}; {}; drops:{}",
                     lost.size(), first.send_time / 1ms, lost.back()->send_time / 1ms,
                     first.sender->stage, first.sender->index, first.receiver->stage,
                     first.receiver->index, description_, describe_drops());
}

void FaultyFederation::start_fault(FaultKind kind, PathRouter& router, Duration duration) {
  const Duration end_time = scheduler.get_time() + duration;
  if (has_sibling(router) && kind < kBlockedPorts) allow_copies(router, duration + kStartDelay);
  if (kind == kKill || kind == kTerminate) {
    router.snapshot.is_shutting_down = true;
    scheduler.call_after(kind == kKill ? 0ms : 500ms, [&] { kill_router(router); });
    scheduler.call_after(duration, [&] { start_router(router); });
  } else if (kind == kPause) {
    router.paused_until = end_time;
  } else if (kind == kClockStep) {
    const Duration step = scheduler.draw_boolean(50) ? 60s : -60s;
    router.clock_error += step;
    scheduler.call_after(duration, [=, &router] { router.clock_error -= step; });
  } else if (kind == kNoLease) {
    scheduler.call_after(duration, [&router, lease = router.snapshot.authorization] {
      router.snapshot.authorization = lease;
    });
    router.snapshot.authorization.lease_deadline = {};
  } else {
    faults.emplace_back([=, this, &router, salt = scheduler.draw_number(),
                         refill_time = Duration()](Transmission& sent) mutable {
      if (scheduler.get_time() < end_time && is_dropped(kind, router, sent, salt, refill_time))
        sent.delays.clear();
    });
  }
}

bool FaultyFederation::is_dropped(FaultKind kind, const PathRouter& router,
                                  const Transmission& sent, std::uint64_t salt,
                                  Duration& refill_time) {
  const bool is_incoming = &sent.receiver == &router;
  if (!is_incoming && &sent.sender != &router) return false;
  const Bytes& bytes = sent.datagram.bytes;
  const std::uint64_t destination_hash = mix_bits(salt + sent.datagram.destination.port);
  const Duration now = scheduler.get_time();
  switch (kind) {
    case kNoReception:
      return is_incoming;
    case kNoTransmission:
      return !is_incoming;
    case kCutFromSomePeers:
      return !is_incoming && destination_hash % 2 == 0;
    case kRateLimit:
      if (!is_incoming || refill_time > now + 1s) return is_incoming;
      refill_time = std::max(refill_time, now) + Duration(1s) * std::ssize(bytes) / 131'072;
      return false;
    case kBlockedPorts: {
      const std::uint64_t source = sent.sender.inputs.signing_key[0] << 16 |
                                   load_tag_header(bytes).get_sender_worker_index() << 8 |
                                   sent.datagram.source_port_index;
      return mix_bits(destination_hash + source) % 8 == 0;
    }
    case kOnePercentLoss:
      return scheduler.draw_boolean(1);
    case kTenPercentLoss:
      return scheduler.draw_boolean(10);
    default:
      return is_incoming && bytes.size() > 1372;
  }
}

}  // namespace zanmere::simulation
