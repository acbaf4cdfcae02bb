#include "net/covering_prefixes.h"

#include <algorithm>

namespace zanmere {

std::vector<Prefix> compute_covering_prefixes(const RangeSet& addresses, std::size_t max_count) {
  constexpr unsigned kStepCount = 32;
  std::vector<Prefix> prefixes = addresses.to_prefixes();
  for (unsigned step = kStepCount; prefixes.size() > max_count && step-- > 0;) {
    for (Prefix& prefix : prefixes) {
      const unsigned max_length = get_bit_count(prefix.address.family) / kStepCount * step;
      prefix.length = std::min<unsigned>(prefix.length, max_length);
      prefix.address.value &=
          ~Prefix{{prefix.address.family}, prefix.length}.get_last_address().value;
    }
    prefixes.erase(std::ranges::unique(prefixes).begin(), prefixes.end());
  }
  // Shortened prefixes can be adjacent.
  return RangeSet(prefixes).to_prefixes();
}

}  // namespace zanmere
