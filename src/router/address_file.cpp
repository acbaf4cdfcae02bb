#include "router/address_file.h"

#include <sstream>

namespace zanmere {

std::set<Address> AddressFile::load_addresses() {
  std::set<Address> result;
  file_.load_contents([&](const std::string& contents) {
    std::istringstream lines(contents);
    std::set<Address> addresses;
    for (std::string line; lines >> line;) addresses.insert(parse_address(line));
    result = std::move(addresses);
  });
  return result;
}

void AddressFile::store_addresses(const std::set<Address>& addresses) {
  std::string contents;
  for (const Address& address : addresses) contents += to_string(address) + "\n";
  file_.store_contents(contents);
}

}  // namespace zanmere
