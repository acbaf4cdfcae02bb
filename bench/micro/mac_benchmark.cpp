// Measures the time per tag and per prepared key of each MAC backend that the processor supports.

#include "mac_workload.h"
#include "tag/mac_backend.h"

namespace zanmere {
namespace {

void register_backend(const MacBackend& backend) {
  static constexpr std::array<std::uint8_t, kMacKeySize> kSecret{1};
  const std::string name = backend.name;
  register_workloads(name, [=](benchmark::State& state, const std::vector<std::size_t>& sizes) {
    measure_tags(state, std::vector(kKeyCount, backend.prepare_key(kSecret)), sizes,
                 backend.compute_tags);
  });
  benchmark::RegisterBenchmark((name + "/prepare_key").c_str(), [=](benchmark::State& state) {
    while (state.KeepRunning()) benchmark::DoNotOptimize(backend.prepare_key(kSecret));
  });
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 2;
  for (const auto& backend : zanmere::list_mac_backends()) zanmere::register_backend(backend);
  benchmark::RunSpecifiedBenchmarks();
}
