#pragma once

#include <mutex>
#include <thread>

#include "packet_io/dpdk/af_xdp.h"
#include "packet_io/dpdk/interface_table.h"
#include "packet_io/ethernet/expiry_prober.h"
#include "packet_io/ethernet/neighbor_agent.h"
#include "packet_io/ethernet/route_prober.h"
#include "platform/log.h"
#include "platform/notifier.h"

namespace zanmere {

/// The thread that watches links, resolves next hops, answers ARP and neighbour discovery, and
/// makes every other call of the drivers that is not a burst.
class LinkMonitor {
 public:
  static constexpr std::size_t kQueueCapacity = 256;

  struct Status {
    /// Why the router cannot carry traffic; empty if it can.
    std::string fault;
    std::uint64_t overflow_count = 0;
    /// A device for which `needs_restart` holds, or null.
    const Device* reset_device = nullptr;
    RouteSurvey routes;
    DestinationRoutes destination_routes;
    /// See `PortGroup::survey_inside_stations`.
    std::vector<Address> inside_stations;
  };

  explicit LinkMonitor(const InterfaceTable& table);

  /// Queues a copy of a frame of `FrameKind::kNeighbor`, of a returned probe or of its answer. For
  /// workers; it does not block.
  void submit_frame(const Interface& interface, ByteView frame) noexcept;

  [[nodiscard]] Status get_status() const;
  /// Sets the addresses that `Status::routes` is about.
  void set_sample_addresses(std::span<const Address> samples);
  /// Sets the addresses that `Status::destination_routes` is about.
  void set_destinations(std::span<const Address> destinations);
  /// Makes the thread ask the inside once for each of `addresses`.
  void request_solicitations(std::span<const Address> addresses);

 private:
  struct InterfaceState {
    Interface& interface;
    NeighborAgent agent;
    bool is_link_up = false;
    /// Whether the monitor has switched the link off because the opposite one is down.
    bool is_disabled = false;
    /// Until this time a link that is down may only be negotiating.
    BootTime negotiation_deadline;
    /// Empty if the interface works.
    std::string fault;
    TransitionLog log;
  };

  void run_loop(const std::stop_token& stop_token);
  void handle_frames(BootTime now);
  void poll_interface(InterfaceState& state, BootTime now);
  void propagate_link_loss(InterfaceState& state, BootTime now);
  static void publish_next_hop(const InterfaceState& state);
  /// Returns a source to which the edge router's answers take the link.
  [[nodiscard]] Address select_answered_address() const;
  void probe_routes(BootTime now);
  void solicit_stations(BootTime now);
  void record_station(const Interface& interface, const std::optional<Address>& address);
  void publish_status();
  [[nodiscard]] std::string describe_fault(Exit side) const;
  void send_frame(const Interface& interface, ByteView frame) const;

  const InterfaceTable& table_;
  /// By interface index.
  std::vector<InterfaceState> states_;
  BufferRing frames_{kQueueCapacity};
  Notifier notifier_;
  std::vector<int> af_xdp_sockets_ = list_af_xdp_sockets();
  RouteProber prober_{table_.get_outside().address};
  RouteProber destination_prober_{table_.get_outside().address};
  BootTime next_probe_time_;
  /// By `Family`.
  std::vector<ExpiryProber> expiry_probers_{2, ExpiryProber(select_answered_address())};
  BootTime next_expiry_probe_time_;
  /// The oldest is first.
  std::vector<Address> inside_stations_;
  mutable std::mutex status_mutex_;
  Status status_{.fault = "the links are starting"};
  /// Both require `status_mutex_`.
  std::vector<Address> destinations_;
  std::vector<Address> sample_addresses_;
  std::vector<Address> solicitation_targets_;
  std::jthread thread_;
};

}  // namespace zanmere
