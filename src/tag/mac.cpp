#include "tag/mac.h"

#include "base/vector_limit.h"
#include "tag/mac_backend.h"

namespace zanmere {
namespace {

const MacBackend& get_fastest_backend() {
  // A forked process can set another limit before it starts its threads.
  thread_local const MacBackend backend = list_mac_backends().front();
  return backend;
}

}  // namespace

std::vector<MacBackend> list_mac_backends() {
  std::vector<MacBackend> backends;
#ifdef __x86_64__
  // These conditions mirror each backend's compiler options in CMakeLists.txt.
  const bool has_clmul128 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
                            __builtin_cpu_supports("pclmul");
  const bool has_clmul256 = has_clmul128 && __builtin_cpu_supports("vpclmulqdq");
  const bool has_clmul512 = has_clmul256 && __builtin_cpu_supports("avx512bw") &&
                            __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("bmi2");
  const unsigned max_bit_count = read_vector_limit();
  if (has_clmul512 && max_bit_count >= 512) backends.push_back(kClmul512MacBackend);
  if (has_clmul256 && max_bit_count >= 256) backends.push_back(kClmul256MacBackend);
  if (has_clmul128 && max_bit_count >= 128) backends.push_back(kClmul128MacBackend);
#endif
  backends.push_back(kOpenSslMacBackend);
  return backends;
}

MacKey prepare_mac_key(std::span<const std::uint8_t, kMacKeySize> secret) noexcept {
  return get_fastest_backend().prepare_key(secret);
}

PrefetchCursor compute_tags(std::span<const MacJob> jobs, PrefetchCursor cursor) noexcept {
  return get_fastest_backend().compute_tags(jobs, cursor);
}

}  // namespace zanmere
