#pragma once

#include <future>
#include <set>

#include "net/address.h"
#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// Stores a set of addresses that a router has learned from its traffic. The file is only a cache.
class AddressFile {
 public:
  explicit AddressFile(Path path) : path_(std::move(path)) {}

  /// A damaged file counts as empty.
  [[nodiscard]] std::set<Address> load_addresses();
  /// Never waits for the disk. Call it every few seconds, which also repeats a failed write.
  void store_addresses(const std::set<Address>& addresses);

 private:
  Path path_;
  std::set<Address> stored_addresses_;
  TransitionLog log_;
  /// The addresses that a write has stored.
  std::future<std::set<Address>> write_result_;
};

}  // namespace zanmere
