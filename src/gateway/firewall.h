#pragma once

#include "gateway/links.h"
#include "gateway/nat_detector.h"

namespace zanmere::gateway {

/// Returns whether nftables can name the link. It has no escapes in strings.
[[nodiscard]] bool is_supported_link_name(const std::string& name);

/// Returns the nftables table "zanmere" of `family`. Requires both devices in `links`.
[[nodiscard]] std::string format_firewall_table(Family family, const Settings& settings,
                                                const Links& links, const HostAddresses& addresses,
                                                bool has_nat_rules);

/// Returns the table that marks bridged frames, or an empty string if `links` has no bridge.
[[nodiscard]] std::string format_bridge_table(const Links& links);

/// Returns the table that marks ARP packets, or an empty string if no listed link has proxy ARP.
[[nodiscard]] std::string format_arp_table(const Settings& settings);

/// A UDP datagram or TCP SYN from a device that the chains of other programs have accepted.
struct PassedFlow {
  int device_index = 0;
  std::uint8_t protocol = 0;
  std::uint16_t destination_port = 0;
  Address source;
  Address destination;

  bool operator==(const PassedFlow&) const = default;
};

/// The router's output before and after the chains of other programs. Its input never counts as
/// passed, and counts as entered only while those chains drop all of it.
struct ForwardCounts {
  std::uint64_t entered_count = 0;
  std::uint64_t passed_count = 0;
};

/// The kernel's nftables tables named "zanmere".
class Firewall {
 public:
  explicit Firewall(Changes& changes) : changes_(changes) {}

  /// Replaces them with `tables` in one transaction, unless this object has loaded the same text
  /// and nobody has changed them since. Throws `std::runtime_error`.
  void load_tables(const std::string& tables);
  void delete_tables();

  [[nodiscard]] bool has_nat_rules() { return nat_detector_.has_nat_rules(read_generation()); }

  /// Returns the counts since the previous call. Requires that `load_tables` has just succeeded.
  [[nodiscard]] ForwardCounts take_new_counts();
  /// Returns one flow of the last second. Requires that `load_tables` has just succeeded.
  [[nodiscard]] std::optional<PassedFlow> read_passed_flow(Family family);

 private:
  std::uint64_t read_counter(const std::string& name);
  /// Returns a counter of the transactions of all programs.
  std::uint32_t read_generation();

  Changes& changes_;
  NetlinkSocket socket_{NETLINK_NETFILTER};
  NatDetector nat_detector_;
  std::string loaded_tables_;
  /// How the kernel lists `loaded_tables_`, and the last generation in which it did so.
  std::string listing_;
  std::uint32_t verified_generation_ = 0;
  /// The values of the counters at the last `take_new_counts`.
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace zanmere::gateway
