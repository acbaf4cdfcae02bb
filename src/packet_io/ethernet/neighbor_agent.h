#pragma once

#include <optional>

#include "base/time.h"
#include "packet_io/ethernet/frame_parser.h"

namespace zanmere {

struct NeighborConfig {
  MacAddress own_mac_address{};
  Address own_address;
  /// If it is not, the link's routers route `own_address`, and must not learn it as a neighbour.
  bool is_own_address_on_link = false;
  std::uint16_t vlan = 0;
  std::optional<Address> next_hop;
};

/// ARP (RFC 826) and neighbour discovery (RFC 4861) on one device: answers for the router's own
/// address, and resolves and monitors one next hop. It does no I/O and reads no clock.
class NeighborAgent {
 public:
  static constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(250);
  static constexpr Duration kResponseTimeout = std::chrono::milliseconds(1500);

  explicit NeighborAgent(const NeighborConfig& config) : config_(config) {}

  /// Takes a frame of `FrameKind::kNeighbor`, and returns the answer, which may be empty.
  [[nodiscard]] Bytes handle_frame(ByteView frame, const ParsedFrame& parsed, BootTime now);

  /// Returns a request for the next hop's MAC address if one is due, and no bytes otherwise. The
  /// request also updates the next hop's entry for the router.
  [[nodiscard]] Bytes poll_request(BootTime now);

  /// Returns the last known address, also while the next hop does not respond.
  [[nodiscard]] std::optional<MacAddress> get_next_hop() const { return next_hop_mac_address_; }
  [[nodiscard]] bool is_next_hop_responding(BootTime now) const {
    return next_hop_mac_address_ && now - response_time_ < kResponseTimeout;
  }

 private:
  Bytes handle_arp(ByteView message, BootTime now);
  Bytes handle_discovery(const MacAddress& sender, ByteView packet, BootTime now);
  void record_neighbor(const Address& address, const MacAddress& mac_address, bool is_response,
                       BootTime now);
  [[nodiscard]] bool should_answer_for(const Address& target) const;

  [[nodiscard]] Bytes make_frame(const MacAddress& destination, std::uint16_t ether_type,
                                 ByteView payload) const;
  [[nodiscard]] Bytes make_arp_frame(std::uint16_t operation, const MacAddress& destination,
                                     const Address& target) const;
  [[nodiscard]] Bytes make_discovery_frame(std::uint8_t type, const MacAddress& destination_mac,
                                           const Address& destination, const Address& target) const;
  [[nodiscard]] Address select_source_address(Family family) const;

  NeighborConfig config_;
  std::optional<MacAddress> next_hop_mac_address_;
  BootTime response_time_;
  BootTime next_request_time_;
};

/// Returns the address that the sender of a frame of `FrameKind::kNeighbor` states as its own. No
/// router forwards such a frame, so that sender is a station on the link.
[[nodiscard]] std::optional<Address> find_claimed_address(ByteView frame,
                                                          const ParsedFrame& parsed);

/// Returns the address for which a frame of `FrameKind::kNeighbor` asks, if it is a request.
[[nodiscard]] std::optional<Address> find_solicited_address(ByteView frame,
                                                            const ParsedFrame& parsed);

}  // namespace zanmere
