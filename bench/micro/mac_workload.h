#pragma once

#include <benchmark/benchmark.h>

#include <random>
#include <string>
#include <vector>

#include "tag/mac.h"

namespace zanmere {

constexpr std::size_t kKeyCount = 64;
constexpr std::size_t kBatchSize = 32;

/// Measures `compute_batch(jobs)` on jobs with random `keys` and random `payload_sizes`.
template <typename Function>
void measure_tags(benchmark::State& state, const std::vector<MacKey>& keys,
                  const std::vector<std::size_t>& payload_sizes, Function compute_batch) {
  // The sequence of sizes must be too long for the branch predictor to learn.
  constexpr std::size_t kJobCount = 1 << 16;
  constexpr std::size_t kBufferSize = 1500;
  std::mt19937 random;
  Bytes buffers(kBatchSize * kBufferSize, 1);
  std::array<MacTag, kBatchSize> tags{};
  std::vector<MacJob> jobs;
  for (std::size_t index = 0; index < kJobCount; ++index) {
    const std::uint8_t* nonce = &buffers[index % kBatchSize * kBufferSize];
    const std::uint8_t* header = nonce + kMacNonceSize;
    jobs.push_back(
        {.key = &keys[random() % keys.size()],
         .nonce = nonce,
         .header = header,
         .payload = {header + kMacHeaderSize, payload_sizes[random() % payload_sizes.size()]},
         .tag = tags[index % kBatchSize].data()});
  }
  for (std::size_t index = 0; state.KeepRunningBatch(kBatchSize); index += kBatchSize) {
    compute_batch(std::span(jobs).subspan(index % kJobCount, kBatchSize));
  }
}

/// Registers `measure(state, payload_sizes)` for each distribution of sizes.
template <typename Function>
void register_workloads(const std::string& name, Function measure) {
  const std::pair<const char*, std::vector<std::size_t>> workloads[] = {
      {"64", {64}},
      {"576", {576}},
      {"1432", {1432}},
      {"imix", {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400}}};
  for (const auto& [workload, payload_sizes] : workloads) {
    benchmark::RegisterBenchmark((name + "/" + workload).c_str(), measure, payload_sizes);
  }
}

}  // namespace zanmere
