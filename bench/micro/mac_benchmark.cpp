// Measures the time per tag and per prepared key of each MAC backend that the processor supports.

#include <benchmark/benchmark.h>

#include <random>
#include <string>

#include "tag/mac_backend.h"

namespace zanmere {
namespace {

constexpr std::size_t kKeyCount = 64;
constexpr std::size_t kBatchSize = 32;
constexpr std::array<std::uint8_t, kMacKeySize> kSecret{1};

void measure_tags(benchmark::State& state, const MacBackend& backend,
                  const std::vector<std::size_t>& payload_sizes) {
  // The sequence of sizes must be too long for the branch predictor to learn.
  constexpr std::size_t kJobCount = 1 << 16;
  constexpr std::size_t kBufferSize = 1500;
  const std::vector keys(kKeyCount, backend.prepare_key(kSecret));
  std::mt19937 random;
  Bytes buffers(kBatchSize * kBufferSize, 1);
  std::array<MacTag, kBatchSize> tags{};
  std::vector<MacJob> jobs;
  jobs.reserve(kJobCount);
  for (std::size_t index = 0; index < kJobCount; ++index) {
    jobs.push_back({.key = &keys[random() % keys.size()],
                    .message = {&buffers[index % kBatchSize * kBufferSize],
                                kMacPayloadOffset + payload_sizes[random() % payload_sizes.size()]},
                    .tag = tags[index % kBatchSize].data()});
  }
  for (std::size_t index = 0; state.KeepRunningBatch(kBatchSize); index += kBatchSize) {
    backend.compute_tags(std::span(jobs).subspan(index % kJobCount, kBatchSize), {});
  }
}

void register_backend(const MacBackend& backend) {
  const std::string name = backend.name;
  const std::pair<const char*, std::vector<std::size_t>> workloads[] = {
      {"64", {64}},
      {"576", {576}},
      {"1432", {1432}},
      {"imix", {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400}}};
  for (const auto& [workload, payload_sizes] : workloads) {
    benchmark::RegisterBenchmark((name + "/" + workload).c_str(), measure_tags, backend,
                                 payload_sizes);
  }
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
