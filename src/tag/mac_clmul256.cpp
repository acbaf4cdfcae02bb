#ifdef __x86_64__

#include "tag/mac_clmul.h"

namespace zanmere {
namespace {

/// The operations of `Simd128` on two lanes.
struct Simd256 {
  using Vector = __m256i;

  static Vector load_vector(const void* bytes) {
    return _mm256_loadu_si256(static_cast<const Vector*>(bytes));
  }
  static Vector load_padded_vector(ByteView bytes, std::size_t offset) {
    return _mm256_setr_m128i(Simd128::load_padded_vector(bytes, offset),
                             Simd128::load_padded_vector(bytes, offset + kBlockSize));
  }
  static void store_without_caching(Vector vector, void* output) {
    _mm256_stream_si256(static_cast<Vector*>(output), vector);
  }
  static Vector broadcast_block(__m128i block) { return _mm256_broadcastsi128_si256(block); }
  template <int kLane>
  static Vector replace_lane(Vector vector, __m128i block) {
    return _mm256_inserti128_si256(vector, block, kLane);
  }
  static __m128i sum_lanes(Vector vector) {
    return _mm256_castsi256_si128(vector) ^ _mm256_extracti128_si256(vector, 1);
  }
  static Vector shuffle_bytes(Vector vector, Vector indices) {
    return _mm256_shuffle_epi8(vector, indices);
  }
  static Vector multiply_low(Vector left, Vector right) {
    return _mm256_clmulepi64_epi128(left, right, 0x00);
  }
  static Vector multiply_high(Vector left, Vector right) {
    return _mm256_clmulepi64_epi128(left, right, 0x11);
  }
};

}  // namespace

constinit const MacBackend kClmul256MacBackend{"clmul256", prepare_clmul_key,
                                               compute_clmul_tags<Simd256>};

}  // namespace zanmere

#endif
