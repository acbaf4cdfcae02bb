#pragma once

// AES-128-GMAC for x86-64, generic over the vector width. Each mac_clmul*.cpp instantiates it under
// its own instruction set options. Everything here has internal linkage and is inlined, so that the
// linker cannot substitute code that was compiled for a wider instruction set.
//
// GHASH is computed as POLYVAL of the byte-reversed blocks (RFC 8452, appendix A). Only sizes
// affect branches and addresses.

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "tag/mac_backend.h"

namespace zanmere {
namespace {

constexpr std::size_t kBlockSize = sizeof(MacKey::Block);

/// The operations that each vector width provides. A lane holds one 16-byte block.
struct Simd128 {
  using Vector = __m128i;

  static Vector load_vector(const void* bytes) {
    return _mm_loadu_si128(static_cast<const Vector*>(bytes));
  }

  /// Returns `zero_count` zero bytes, which are whole blocks, then the header, then the payload.
  static Vector load_head(const MacJob& job, std::size_t /*zero_count*/) {
    return load_vector(job.header);
  }

  /// Returns the rest of `payload` from `offset`, at most one vector, padded with zeros.
  static Vector load_tail(ByteView payload, std::size_t offset) {
    if (offset == payload.size()) return Vector{};
    if (payload.size() < kBlockSize) {
      MacKey::Block copy{};
      std::ranges::copy(payload, copy.begin());
      return load_vector(&copy);
    }
    // The shuffle uses the low 4 bits of an index, and gives zero from 0x80 upwards.
    const Vector indices =
        _mm_add_epi8(_mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15),
                     _mm_set1_epi8(0x80 - (payload.size() - offset)));
    return _mm_shuffle_epi8(load_vector(payload.last<kBlockSize>().data()), indices);
  }

  static Vector broadcast_block(__m128i block) { return block; }
  /// Return `block` in one lane and zeros in the others.
  static Vector make_first_lane(__m128i block) { return block; }
  static Vector make_last_lane(__m128i block) { return block; }
  static __m128i sum_lanes(Vector vector) { return vector; }
  static Vector shuffle_bytes(Vector vector, Vector indices) {
    return _mm_shuffle_epi8(vector, indices);
  }
  /// Return, in each lane, the low or the high 64 bits of `left` and then those of `right`.
  static Vector interleave_low(Vector left, Vector right) {
    return _mm_unpacklo_epi64(left, right);
  }
  static Vector interleave_high(Vector left, Vector right) {
    return _mm_unpackhi_epi64(left, right);
  }
  /// Return the carry-less product of the low or the high 64 bits of each lane.
  static Vector multiply_low(Vector left, Vector right) {
    return _mm_clmulepi64_si128(left, right, 0x00);
  }
  static Vector multiply_high(Vector left, Vector right) {
    return _mm_clmulepi64_si128(left, right, 0x11);
  }
};

template <typename Simd>
auto reverse_bytes(typename Simd::Vector blocks) {
  const __m128i indices = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  return Simd::shuffle_bytes(blocks, Simd::broadcast_block(indices));
}

/// An unreduced sum of field products per lane. Carry-less multiplication is the bottleneck, so a
/// product takes three of them (Karatsuba) and all products share one reduction.
template <typename Simd>
class ProductSum {
 public:
  using Vector = typename Simd::Vector;

  void add_product(Vector left, Vector right) {
    low_ ^= Simd::multiply_low(left, right);
    high_ ^= Simd::multiply_high(left, right);
    cross_ ^= Simd::multiply_low(left ^ swap_halves(left), right ^ swap_halves(right));
  }

  /// Equals two calls of `add_product`, in 15 instructions instead of 20.
  void add_product_pair(const Vector (&left)[2], const Vector (&right)[2]) {
    low_ ^= Simd::multiply_low(left[0], right[0]) ^ Simd::multiply_low(left[1], right[1]);
    high_ ^= Simd::multiply_high(left[0], right[0]) ^ Simd::multiply_high(left[1], right[1]);
    const Vector left_sums = sum_halves(left);
    const Vector right_sums = sum_halves(right);
    cross_ ^=
        Simd::multiply_low(left_sums, right_sums) ^ Simd::multiply_high(left_sums, right_sums);
  }

  /// Returns the sum times x^-128, modulo the POLYVAL polynomial.
  [[nodiscard]] Vector reduce_sum() const {
    return high_ ^ reduce_half(cross_ ^ low_ ^ high_ ^ reduce_half(low_));
  }

 private:
  static Vector sum_halves(const Vector (&pair)[2]) {
    return Simd::interleave_low(pair[0], pair[1]) ^ Simd::interleave_high(pair[0], pair[1]);
  }

  static Vector swap_halves(Vector blocks) {
    const __m128i indices = _mm_setr_epi8(8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2, 3, 4, 5, 6, 7);
    return Simd::shuffle_bytes(blocks, Simd::broadcast_block(indices));
  }

  /// Multiplies by x^-64: one step of a Montgomery reduction.
  static Vector reduce_half(Vector blocks) {
    const Vector polynomial = Simd::broadcast_block(_mm_set_epi64x(0, 0xc2ULL << 56));
    return swap_halves(blocks) ^ Simd::multiply_low(blocks, polynomial);
  }

  Vector low_{};
  Vector high_{};
  Vector cross_{};
};

/// Returns GHASH of the job's authenticated data.
template <typename Simd>
__m128i compute_hash(const MacJob& job) {
  using Vector = typename Simd::Vector;
  constexpr std::size_t kVectorSize = sizeof(Vector);
  constexpr std::size_t kPowersSize = sizeof(MacKey::hash_powers);
  const auto* powers = reinterpret_cast<const std::uint8_t*>(&job.key->hash_powers);
  const ByteView payload = job.payload;
  const std::size_t data_size = kMacHeaderSize + payload.size();
  // The data is padded to whole blocks and followed by a block with its length.
  const std::size_t input_size = ((data_size + kBlockSize - 1) & -kBlockSize) + kBlockSize;
  // Leading zero blocks do not change the hash. They align the end of the input with a vector and
  // with the end of the powers.
  const std::size_t zero_count = -input_size % kVectorSize;
  std::size_t power_offset = -(zero_count + input_size) % kPowersSize;

  ProductSum<Simd> sum;
  // When the powers run out, the sum so far joins the next block.
  const auto start_blocks = [&](Vector data) {
    Vector blocks = reverse_bytes<Simd>(data);
    if (power_offset == kPowersSize) [[unlikely]] {
      blocks ^= Simd::make_first_lane(Simd::sum_lanes(std::exchange(sum, {}).reduce_sum()));
      power_offset = 0;
    }
    return blocks;
  };
  const auto take_powers = [&] {
    return Simd::load_vector(powers + std::exchange(power_offset, power_offset + kVectorSize));
  };
  const auto add_vector = [&](Vector data) {
    const Vector blocks = start_blocks(data);
    sum.add_product(blocks, take_powers());
  };

  Vector pending = Simd::load_head(job, zero_count);
  if (input_size > kVectorSize) {
    add_vector(pending);
    std::size_t offset = kVectorSize - zero_count - kMacHeaderSize;
    const auto has_vectors = [&](std::size_t count) {
      return offset + count * kVectorSize <= payload.size();
    };
    const auto take_data = [&] {
      return Simd::load_vector(&payload[std::exchange(offset, offset + kVectorSize)]);
    };
    // The powers must not run out inside a pair.
    if (power_offset % (2 * kVectorSize) != 0 && has_vectors(1)) add_vector(take_data());
    while (has_vectors(2)) {
      const Vector blocks[] = {start_blocks(take_data()), reverse_bytes<Simd>(take_data())};
      sum.add_product_pair(blocks, {take_powers(), take_powers()});
    }
    if (has_vectors(1)) add_vector(take_data());
    pending = Simd::load_tail(payload, offset);
    // A single lane has no space for both a partial block and the length.
    if (kVectorSize == kBlockSize && offset < payload.size())
      add_vector(std::exchange(pending, Vector{}));
  }
  add_vector(pending | Simd::make_last_lane(_mm_set_epi64x(0, __builtin_bswap64(8 * data_size))));
  return reverse_bytes<Simd128>(Simd::sum_lanes(sum.reduce_sum()));
}

inline __m128i encrypt_block(const MacKey& key, __m128i block) {
  block ^= Simd128::load_vector(&key.round_keys.front());
#pragma GCC unroll 9
  for (std::size_t round = 1; round < 10; ++round) {
    block = _mm_aesenc_si128(block, Simd128::load_vector(&key.round_keys[round]));
  }
  return _mm_aesenclast_si128(block, Simd128::load_vector(&key.round_keys.back()));
}

inline void expand_round_keys(__m128i round_key, MacKey& key) {
  auto output = key.round_keys.begin();
  *output++ = std::bit_cast<MacKey::Block>(round_key);
  for (const int round_constant : {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}) {
    // With the rotated last word in all four columns, a last round is SubWord plus the constant.
    const __m128i rotated_word = _mm_shuffle_epi8(round_key, _mm_set1_epi32(0x0c0f0e0d));
    round_key ^= _mm_slli_si128(round_key, 4);
    round_key ^= _mm_slli_si128(round_key, 8);
    round_key ^= _mm_aesenclast_si128(rotated_word, _mm_set1_epi32(round_constant));
    *output++ = std::bit_cast<MacKey::Block>(round_key);
  }
}

/// Returns `block` times x, modulo the POLYVAL polynomial.
inline __m128i multiply_by_x(__m128i block) {
  constexpr __uint128_t kPolynomial = __uint128_t{0xc2} << 120 | 1;
  const auto value = std::bit_cast<__uint128_t>(block);
  const __uint128_t product = (value << 1) ^ (-(value >> 127) & kPolynomial);
  return Simd128::load_vector(&product);
}

[[gnu::flatten]] inline MacKey prepare_clmul_key(
    std::span<const std::uint8_t, kMacKeySize> secret) noexcept {
  MacKey key;
  expand_round_keys(Simd128::load_vector(secret.data()), key);
  const __m128i hash_key = multiply_by_x(reverse_bytes<Simd128>(encrypt_block(key, __m128i{})));
  __m128i power = hash_key;
  for (auto output = key.hash_powers.rbegin(); output != key.hash_powers.rend(); ++output) {
    *output = std::bit_cast<MacKey::Block>(power);
    ProductSum<Simd128> product;
    product.add_product(power, hash_key);
    power = product.reduce_sum();
  }
  return key;
}

/// Jobs are independent, so the processor overlaps the latency of one with the work of the next.
template <typename Simd>
[[gnu::flatten]] void compute_clmul_tags(std::span<const MacJob> jobs) noexcept {
  for (const MacJob& job : jobs) {
    const __m128i nonce =
        _mm_unpacklo_epi64(_mm_loadu_si64(job.nonce), _mm_loadu_si32(job.nonce + 8));
    const __m128i first_counter = _mm_insert_epi8(nonce, 1, kBlockSize - 1);
    const __m128i mask = encrypt_block(*job.key, first_counter);
    const __m128i tag = mask ^ compute_hash<Simd>(job);
    _mm_storeu_si64(job.tag, tag);
    _mm_storeu_si32(job.tag + 8, _mm_srli_si128(tag, 8));
  }
}

}  // namespace
}  // namespace zanmere
