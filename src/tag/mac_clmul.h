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

  /// Returns the vector at `offset`, with zeros for the part that lies beyond `bytes`. Requires
  /// that `bytes` has at least one block.
  static Vector load_padded_vector(ByteView bytes, std::size_t offset) {
    const std::size_t load_offset = std::min(offset, bytes.size() - kBlockSize);
    // The shuffle gives zero for an index from 0x80 upwards.
    static constexpr auto kIndices = [] {
      std::array<std::uint8_t, 2 * kCacheLineSize> indices{};
      for (std::size_t index = 0; index < indices.size(); ++index)
        indices[index] = index < kBlockSize ? index : 0x80;
      return indices;
    }();
    return _mm_shuffle_epi8(load_vector(&bytes[load_offset]),
                            load_vector(&kIndices[offset - load_offset]));
  }
  static void store_without_caching(Vector vector, void* output) {
    _mm_stream_si128(static_cast<Vector*>(output), vector);
  }

  static Vector broadcast_block(__m128i block) { return block; }
  template <int kLane>
  static Vector replace_lane(Vector /*vector*/, __m128i block) {
    return block;
  }
  static __m128i sum_lanes(Vector vector) { return vector; }
  static Vector shuffle_bytes(Vector vector, Vector indices) {
    return _mm_shuffle_epi8(vector, indices);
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

  /// Returns the sum times x^-128, modulo the POLYVAL polynomial.
  [[nodiscard]] Vector reduce_sum() const {
    return high_ ^ reduce_half(cross_ ^ low_ ^ high_ ^ reduce_half(low_));
  }

 private:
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

/// Four blocks. Every vector width works in these units, so that the only branch that depends on a
/// message's size is the end of one loop.
template <typename Simd>
struct Line {
  using Vector = typename Simd::Vector;
  static constexpr std::size_t kVectorCount = kCacheLineSize / sizeof(Vector);

  /// Calls `visit(index, offset)` for each vector.
  static void visit_vectors(const auto& visit) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) visit(index, index * sizeof(Vector));
  }

  explicit Line(const std::uint8_t* bytes) {
    visit_vectors(
        [&](auto index, auto offset) { vectors[index] = Simd::load_vector(bytes + offset); });
  }
  /// Pads the line with zeros where `bytes` ends.
  Line(ByteView bytes, std::size_t line_offset) {
    visit_vectors([&](auto index, auto offset) {
      vectors[index] = Simd::load_padded_vector(bytes, line_offset + offset);
    });
  }

  template <int kIndex>
  void replace_block(__m128i block) {
    constexpr int kLaneCount = sizeof(Vector) / kBlockSize;
    Vector& vector = vectors[kIndex / kLaneCount];
    vector = Simd::template replace_lane<kIndex % kLaneCount>(vector, block);
  }

  Vector vectors[kVectorCount];
};

/// A segment is two ignored blocks and a part of the payload. This is the size of each but the
/// last.
constexpr std::size_t kSegmentSize = MacKey::kPowerCount * kBlockSize - kCacheLineSize;
static_assert(MacJob::kCopyOffset == 2 * kBlockSize);
static_assert(kSegmentSize / kCacheLineSize < kMaxUncheckedLineCount);

/// Returns GHASH of `first_block`, the zero-padded payload of `segment`, and `last_block`. Those
/// two blocks take the lanes of the ignored ones. With `kHasCopy`, it writes `segment` to `copy`.
template <typename Simd, bool kHasCopy>
__m128i hash_segment(const MacKey& key, __m128i first_block, ByteView segment, __m128i last_block,
                     std::uint8_t* copy, PrefetchCursor& cursor) {
  using Blocks = Line<Simd>;
  ProductSum<Simd> sum;
  const auto add_line = [&](const Blocks& blocks, const Blocks& powers) {
    cursor.prefetch_line();
    Blocks::visit_vectors([&](auto index, auto /*offset*/) {
      sum.add_product(reverse_bytes<Simd>(blocks.vectors[index]), powers.vectors[index]);
    });
  };
  const auto copy_line = [&](const Blocks& blocks, std::size_t line_offset) {
    Blocks::visit_vectors([&](auto index, auto offset) {
      if (kHasCopy) Simd::store_without_caching(blocks.vectors[index], copy + line_offset + offset);
    });
    return blocks;
  };
  const auto* first_power = reinterpret_cast<const std::uint8_t*>(&key.hash_powers) +
                            (MacKey::kPowerCount - 1) * kBlockSize;
  const std::uint8_t* powers = first_power - ((segment.size() + kBlockSize - 1) & -kBlockSize);

  const std::size_t last_offset = (segment.size() - 1) & -kCacheLineSize;
  Blocks head = copy_line(last_offset > 0 ? Blocks(segment.data()) : Blocks(segment, 0), 0);
  Blocks head_powers(powers);
  head.template replace_block<0>(last_block);
  head_powers.template replace_block<0>(Simd128::load_vector(first_power));
  head.template replace_block<1>(first_block);
  add_line(head, head_powers);
  if (last_offset > 0) [[likely]]
    add_line(copy_line(Blocks(segment, last_offset), last_offset), Blocks(powers + last_offset));
  for (std::size_t offset = kCacheLineSize; offset < last_offset; offset += kCacheLineSize)
    add_line(copy_line(Blocks(&segment[offset]), offset), Blocks(powers + offset));
  cursor.check_end();
  return reverse_bytes<Simd128>(Simd::sum_lanes(sum.reduce_sum()));
}

/// Returns GHASH of the job's authenticated data.
template <typename Simd, bool kHasCopy>
__m128i compute_hash(const MacJob& job, PrefetchCursor& cursor) {
  __m128i first_block = Simd128::load_vector(job.message.data());
  ByteView rest = job.message.subspan(kMacPayloadOffset - MacJob::kCopyOffset);
  const __m128i length = _mm_set_epi64x(0, __builtin_bswap64(8 * (rest.size() - kBlockSize)));
  std::uint8_t* copy = job.copy;
  // The two blocks that the next segment ignores end this segment's hash and start the next one's.
  while (rest.size() >= kSegmentSize + MacJob::kCopyOffset) [[unlikely]] {
      const __m128i hash =
          hash_segment<Simd, kHasCopy>(*job.key, first_block, rest.first(kSegmentSize),
                                       Simd128::load_vector(&rest[kSegmentSize]), copy, cursor);
      rest = rest.subspan(kSegmentSize);
      first_block = hash ^ Simd128::load_vector(&rest[kBlockSize]);
      if (kHasCopy) copy += kSegmentSize;
    }
  return hash_segment<Simd, kHasCopy>(*job.key, first_block, rest, length, copy, cursor);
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
  for (std::size_t index = MacKey::kPowerCount; index-- > 0;) {
    key.hash_powers[index] = std::bit_cast<MacKey::Block>(power);
    ProductSum<Simd128> product;
    product.add_product(power, hash_key);
    power = product.reduce_sum();
  }
  return key;
}

/// Jobs are independent, so the processor overlaps the latency of one with the work of the next.
template <typename Simd>
[[gnu::flatten]] PrefetchCursor compute_clmul_tags(std::span<const MacJob> jobs,
                                                   PrefetchCursor cursor) noexcept {
  for (const MacJob& job : jobs) {
    const __m128i first_counter = _mm_insert_epi32(
        Simd128::load_vector(&job.message[kMacHeaderSize]), __builtin_bswap32(1), 3);
    const __m128i mask = encrypt_block(*job.key, first_counter);
    const __m128i tag = mask ^ (job.copy == nullptr ? compute_hash<Simd, false>(job, cursor)
                                                    : compute_hash<Simd, true>(job, cursor));
    _mm_storeu_si64(job.tag, tag);
    _mm_storeu_si32(job.tag + 8, _mm_srli_si128(tag, 8));
  }
  return cursor;
}

}  // namespace
}  // namespace zanmere
