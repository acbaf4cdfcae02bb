#include "net/traffic_class.h"

#include <netinet/ip.h>

#include <boost/endian/conversion.hpp>

#include "net/checksum.h"

namespace zanmere {

bool apply_ecn_signal(std::uint8_t outer_class, std::span<std::uint8_t> packet) noexcept {
  using boost::endian::load_big_u16, boost::endian::store_big_u16;
  const unsigned outer = IPTOS_ECN(outer_class);
  const unsigned inner = IPTOS_ECN(get_traffic_class(packet));
  if (inner == IPTOS_ECN_NOT_ECT) return outer != IPTOS_ECN_CE;
  if (inner == IPTOS_ECN_CE || inner == outer) return true;
  if (packet[0] >> 4 == 6) {
    packet[1] ^= (inner ^ outer) << 4;
    return true;
  }
  packet[1] ^= inner ^ outer;
  // An incremental update keeps a wrong checksum wrong (RFC 1624, equation 3).
  store_big_u16(&packet[10],
                ~fold_sum((0xffff ^ load_big_u16(&packet[10])) + (0xffff ^ inner) + outer));
  return true;
}

}  // namespace zanmere
