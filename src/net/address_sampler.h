#pragma once

#include <mutex>
#include <vector>

#include "net/address.h"

namespace zanmere {

/// Passes a few addresses from the workers to the control thread.
class AddressSampler {
 public:
  /// Does not block. It ignores `address` if the sampler is full or in use.
  void add_address(const Address& address) noexcept;
  /// Returns the distinct addresses that have been added since the previous call.
  [[nodiscard]] std::vector<Address> take_addresses();

 private:
  std::mutex mutex_;
  std::vector<Address> addresses_;
};

}  // namespace zanmere
