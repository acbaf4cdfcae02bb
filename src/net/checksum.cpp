#include "net/checksum.h"

#include <boost/endian/conversion.hpp>

#include "net/address.h"

namespace zanmere {

std::uint16_t sum_words(ByteView bytes) noexcept {
  // The sum of wider, little-endian words differs only in byte order (RFC 1071, section 2).
  Uint128 sum = 0;
  std::size_t offset = 0;
#pragma GCC unroll 4
  for (; offset + 8 <= bytes.size(); offset += 8)
    sum += boost::endian::load_little_u64(&bytes[offset]);
  for (; offset < bytes.size(); ++offset) sum += bytes[offset] << (offset % 2 * 8);
  return boost::endian::endian_reverse(fold_sum(fold_sum(sum) + (sum >> 64)));
}

}  // namespace zanmere
