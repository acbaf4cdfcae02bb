#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "net/address.h"
#include "net/route_survey.h"

namespace zanmere {

/// Surveys the routes of the edge router behind a bump in the wire. Without a route to the member's
/// network, that router returns a probe along its default route. Any other probe expires at the
/// next router. A probe is an ICMP error of an experimental type (RFC 4727), so it gets no answer.
class RouteProber {
 public:
  /// The size of a probe in both families. Few other packets have it.
  static constexpr std::size_t kProbeSize = 61;

  /// Requires that `measure_packet` has accepted `packet`, unless that is empty.
  [[nodiscard]] static bool is_probe(ByteView packet, const Address& own_address) noexcept;

  explicit RouteProber(const Address& own_address) : own_address_(own_address) {}

  /// Ends the previous round, and returns a probe for each of `samples`.
  [[nodiscard]] std::vector<Bytes> start_round(std::span<const Address> samples);
  /// Requires `is_probe(packet, own_address)`.
  void record_returned_probe(ByteView packet);
  /// Returns the result of the last round that has ended.
  [[nodiscard]] const DestinationRoutes& get_routes() const { return routes_; }

 private:
  struct Probe {
    Address address;
    /// Random, so that no host of the inside can forge the probe's return.
    std::uint64_t token = 0;
    bool has_returned = false;
  };

  Address own_address_;
  std::vector<Probe> probes_;
  DestinationRoutes routes_;
};

}  // namespace zanmere
