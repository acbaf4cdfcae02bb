#include "simulation/paths/path_faults.h"

namespace zanmere::simulation {
namespace {

bool involves(const Transmission& transmission, const PathRouter& router) {
  return &transmission.sender == &router || &transmission.receiver == &router;
}

template <unsigned Percent>
void make_link_lossy(PathNetwork& network, PathRouter& border) {
  drop_datagrams(network, [&](const auto& sent) {
    return involves(sent, border) && network.scheduler.draw_boolean(Percent);
  });
}

/// Limits each direction to 0.7 Mbit/s, with bursts of 100 ms.
void cap_link(PathNetwork& network, PathRouter& border) {
  network.faults.emplace_back(
      [&, refill_times = std::array<Duration, 2>()](Transmission& sent) mutable {
        if (!involves(sent, border)) return;
        Duration& refill_time = refill_times[&sent.sender == &border];
        const Duration now = network.scheduler.get_time();
        if (refill_time > now + 100ms) return sent.delays.clear();
        refill_time = std::max(refill_time, now) +
                      Duration(8s) * (std::ssize(sent.datagram.bytes) + 28) / 700'000;
      });
}

const Fault kFaults[] = {
    {"Kill", [](PathNetwork&, PathRouter& border) { PathNetwork::kill_router(border); }, true},
    {"Hang",
     [](PathNetwork& network, PathRouter& border) {
       border.paused_until =
           network.scheduler.get_time() + network.scheduler.draw_duration(10ms, 2s);
     },
     true},
    {"NoReception",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) { return &sent.receiver == &border; });
     }},
    {"NoTransmission",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) { return &sent.sender == &border; });
     }},
    {"HostWithoutReception",
     [](PathNetwork& network, PathRouter& border) {
       const auto is_on_host = [&](const PathRouter& router) {
         return router.inputs.is_border && router.index == border.index;
       };
       drop_datagrams(network, [=](const auto& sent) {
         return is_on_host(sent.receiver) && !is_on_host(sent.sender);
       });
     }},
    {"CutFromNextStage",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) {
         return &sent.sender == &border && sent.receiver.stage > border.stage;
       });
     }},
    {"TwoBordersCutFromNextStage",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) {
         return sent.sender.stage == border.stage && &sent.sender != &border &&
                sent.receiver.stage > border.stage;
       });
     }},
    {"CutFromNextStageAndSiblings",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) {
         return involves(sent, border) &&
                sent.sender.stage + sent.receiver.stage >= 2 * border.stage;
       });
     }},
    {"BlockedSourcePort",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) {
         return involves(sent, border) && sent.datagram.source_port_index == border.index;
       });
     }},
    {"MostSourcePortsBlocked",
     [](PathNetwork& network, PathRouter&) {
       drop_datagrams(network, [selection = network.scheduler.draw_number()](const auto& sent) {
         const std::uint64_t offset = mix_bits(selection + sent.sender.inputs.signing_key[0]);
         const std::size_t path_index =
             sent.datagram.source_port_index /
             std::max<std::size_t>(load_tag_header(sent.datagram.bytes).get_assumed_worker_count(),
                                   1);
         return sent.sender.inputs.is_border && (path_index + offset) % 8 < 6;
       });
     },
     false, 2000},
    {"CappedLink", cap_link, false, 2000},
    {"OnePercentLoss", make_link_lossy<1>},
    {"TenPercentLoss", make_link_lossy<10>},
    {"LowCapacity", [](PathNetwork&, PathRouter& border) { border.processing_time = 5ms; }},
    {"ClockStep",
     [](PathNetwork& network, PathRouter& border) {
       border.clock_error += network.scheduler.draw_boolean(50) ? 1200ms : -1200ms;
     }},
    {"NarrowedPath",
     [](PathNetwork& network, PathRouter& border) {
       drop_datagrams(network, [&](const auto& sent) {
         return involves(sent, border) && sent.datagram.bytes.size() > 1372;
       });
     }},
};

}  // namespace

std::vector<Fault> list_border_faults() { return {std::begin(kFaults), std::end(kFaults)}; }

}  // namespace zanmere::simulation
