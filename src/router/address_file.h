#pragma once

#include <set>

#include "net/address.h"
#include "router/cache_file.h"

namespace zanmere {

/// Stores a set of addresses that a router has learned from its traffic, in a `CacheFile`.
class AddressFile {
 public:
  explicit AddressFile(Path path) : file_(std::move(path)) {}

  /// A damaged file counts as empty.
  [[nodiscard]] std::set<Address> load_addresses();
  void store_addresses(const std::set<Address>& addresses);

 private:
  CacheFile file_;
};

}  // namespace zanmere
