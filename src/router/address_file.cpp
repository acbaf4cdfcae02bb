#include "router/address_file.h"

#include <fmt/core.h>

#include <sstream>

namespace zanmere {

std::set<Address> AddressFile::load_addresses() try {
  if (!exists(path_)) return {};
  std::istringstream lines(read_file(path_));
  std::set<Address> addresses;
  for (std::string line; lines >> line;) addresses.insert(parse_address(line));
  return stored_addresses_ = addresses;
} catch (const std::runtime_error& error) {
  log_warning(fmt::format("ignored {}: {}", path_.string(), error.what()));
  return {};
}

void AddressFile::store_addresses(const std::set<Address>& addresses) try {
  if (write_result_.valid()) {
    if (write_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    stored_addresses_ = write_result_.get();
  }
  if (addresses == stored_addresses_) return;
  write_result_ = std::async(std::launch::async, [path = path_, addresses] {
    std::string contents;
    for (const Address& address : addresses) contents += to_string(address) + "\n";
    write_file(path, contents, Durability::kBuffered, FileAccess::kPrivate);
    return addresses;
  });
} catch (const std::system_error& error) {
  log_.report_state(error.what(), /*is_healthy=*/false);
}

}  // namespace zanmere
