#include "net/address_sampler.h"

#include <algorithm>
#include <utility>

namespace zanmere {

void AddressSampler::add_address(const Address& address) noexcept {
  constexpr std::size_t kMaxAddressCount = 32;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && addresses_.size() < kMaxAddressCount && std::ranges::count(addresses_, address) == 0)
    addresses_.push_back(address);
}

std::vector<Address> AddressSampler::take_addresses() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(addresses_, {});
}

}  // namespace zanmere
