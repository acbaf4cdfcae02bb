#pragma once

#include "simulation/federation.h"

namespace zanmere::simulation {

/// Sends packets through the routers' packet paths, and throws `Violation` for a wrong delivery.
/// A packet crosses all its hops in one instant, so it is checked against one moment's states.
class Traffic {
 public:
  explicit Traffic(Federation& federation)
      : federation_(federation), scheduler_(federation.scheduler) {}

  /// Sends a genuine, spoofed or untagged packet. Its datagrams are later replayed.
  void send_random_packet();
  /// Checks that every member reaches every other.
  void check_connectivity();
  /// Returns the router that delivers a packet from the inside of `sender`, or null. If the packet
  /// leaves natively, the Internet carries it to `native_receiver`.
  const RouterHost* send_packet(RouterHost& sender, const Address& source,
                                const Address& destination, RouterHost& native_receiver);
  bool accepts_untagged(RouterHost& receiver, const Address& source, const Address& destination);

 private:
  struct HeldPacket {
    const RouterHost* router = nullptr;
    Bytes bytes;
    std::optional<PortOutput> output;
  };

  /// Returns the output of `router` that has the packet at the end of `input`. Tests and
  /// acknowledgements are exchanged at once. Other output is lost, because its packet is from an
  /// earlier moment.
  std::optional<PortOutput> forward_packet(RouterHost& router, Origin origin, ByteView input,
                                           bool ignores_lease = false);
  /// Returns the routers that have forwarded the packet, or none if it was not delivered.
  std::vector<const RouterHost*> follow_datagram(const RouterHost& sender,
                                                 std::optional<PortOutput> datagram,
                                                 bool awaits_release = false);
  /// Runs the scheduler until `router` sends the packet of `datagram`, which it may have queued.
  std::optional<PortOutput> wait_for_release(RouterHost& router, ByteView datagram);
  void send_bare_packet(RouterHost& receiver, const Address& source, ByteView packet);
  void send_late_packet(RouterHost& sender, ByteView packet);
  /// Requires that the receiver of `datagram` drops it after `delay`.
  void expect_drop(const PortOutput& datagram, Duration delay, std::string_view description);
  /// Requires that no router with a lease has `source` as the address of a member other than
  /// `sender`.
  void check_source(const Address& source, std::string_view sender,
                    const RouterHost& receiver) const;

  /// Returns whether some router with a lease has `address` as announced or on trial.
  [[nodiscard]] bool is_unenforced(const Address& address) const;
  [[nodiscard]] std::vector<RouterHost*> list_member_routers() const;
  /// Returns an address that `router` takes for its own.
  [[nodiscard]] std::optional<Address> draw_own_address(const RouterHost& router);

  Federation& federation_;
  Scheduler& scheduler_;
  std::uint16_t packet_count_ = 0;
  HeldPacket held_packet_;
};

}  // namespace zanmere::simulation
