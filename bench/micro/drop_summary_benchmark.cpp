// Measures what `router top` adds to a dropped packet. The argument is the number of sources.

#include <benchmark/benchmark.h>

#include <random>

#include "diagnosis/drop_summary.h"
#include "net/packet_fields.h"

namespace zanmere {
namespace {

void measure_recording(benchmark::State& state) {
  constexpr std::size_t kPacketCount = 1 << 16;
  std::mt19937 random;
  std::vector<Bytes> packets(kPacketCount);
  for (Bytes& packet : packets) {
    packet = make_empty_packet({Family::kIpv4, random() % state.range() << 8},
                               {Family::kIpv4, random() % 256});
  }
  DropSummary summary;
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    summary.record_packet(DropReason::kMissingTag, false, packets[index % kPacketCount]);
  }
}

BENCHMARK(measure_recording)->ArgName("sources")->Arg(1)->Arg(1000)->Arg(1 << 24);

}  // namespace
}  // namespace zanmere

BENCHMARK_MAIN();
