#ifdef __x86_64__

#include "tag/mac_clmul.h"

namespace zanmere {
namespace {

/// The operations of `Simd128` on four lanes.
struct Simd512 {
  using Vector = __m512i;

  static Vector load_vector(const void* bytes) { return _mm512_loadu_si512(bytes); }
  static Vector load_padded_vector(ByteView bytes, std::size_t offset) {
    const std::size_t size = std::min(bytes.size() - offset, sizeof(Vector));
    return _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, size), &bytes[offset]);
  }
  static void store_without_caching(Vector vector, void* output) {
    _mm512_stream_si512(static_cast<Vector*>(output), vector);
  }
  static Vector broadcast_block(__m128i block) { return _mm512_broadcast_i32x4(block); }
  template <int kLane>
  static Vector replace_lane(Vector vector, __m128i block) {
    return _mm512_inserti32x4(vector, block, kLane);
  }
  static __m128i sum_lanes(Vector vector) {
    const __m256i sum = _mm512_castsi512_si256(vector) ^ _mm512_extracti64x4_epi64(vector, 1);
    return _mm256_castsi256_si128(sum) ^ _mm256_extracti128_si256(sum, 1);
  }
  static Vector shuffle_bytes(Vector vector, Vector indices) {
    return _mm512_shuffle_epi8(vector, indices);
  }
  static Vector multiply_low(Vector left, Vector right) {
    return _mm512_clmulepi64_epi128(left, right, 0x00);
  }
  static Vector multiply_high(Vector left, Vector right) {
    return _mm512_clmulepi64_epi128(left, right, 0x11);
  }
};

}  // namespace

constinit const MacBackend kClmul512MacBackend{"clmul512", prepare_clmul_key,
                                               compute_clmul_tags<Simd512>};

}  // namespace zanmere

#endif
