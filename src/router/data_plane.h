#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "alliance/lease.h"
#include "alliance/signed_state.h"
#include "diagnosis/forwarding_counters.h"
#include "router/data_plane_config.h"

namespace zanmere {

struct ForwardingSnapshot;

struct PeerStatus {
  Side side = Side::kUpper;
  std::string name;
  std::string participant;
  Endpoint endpoint;
  /// Absent until the peer has been sent traffic or a probe.
  std::optional<bool> is_live;
  std::optional<Duration> clock_offset;
  std::optional<Duration> round_trip;
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t received_byte_count = 0;
};

struct DataPlaneStatus {
  /// Why the router is not ready; empty if it is.
  std::string unready_reason;
  bool is_withdrawn = false;
  std::uint64_t forwarded_count = 0;
  /// By metric label, with an entry for every reason.
  std::map<std::string, std::uint64_t> drop_counts;
  /// Datagrams that the kernel dropped from full receive queues.
  std::uint64_t socket_drop_count = 0;
  std::uint64_t failover_count = 0;
  std::uint64_t resent_count = 0;
  std::uint64_t duplicate_count = 0;
  std::uint64_t fragmented_count = 0;
  std::uint64_t held_count = 0;
  std::size_t recovery_memory_size = 0;
  /// By worker index.
  std::vector<Duration> busy_times;
  std::vector<PeerStatus> peers;
};

/// The ports and workers of one router. The methods are for
/// the control thread only, unless they say otherwise.
class DataPlane {
 public:
  /// Opens the ports and starts the threads, or throws `std::system_error`. `is_withdrawn` applies
  /// until the first `update_withdrawal`.
  DataPlane(const DataPlaneConfig& config, const DataPlaneOptions& options,
            const PortFactory& open_ports = open_kernel_ports, bool is_withdrawn = false);
  ~DataPlane();

  /// Returns once no worker uses an older state. Own seeds without a key in `keys` are unusable.
  void install_state(Side side, const SignedStatePointer& state,
                     const std::vector<ExchangeKey>& keys);
  void set_authorization(const Authorization& authorization);
  /// Derives the keys of the coming epochs, if they are due. `set_authorization` does that too.
  void advance_keys();
  void set_options(const DataPlaneOptions& options);
  /// A non-empty `reason` makes the router unready. It keeps forwarding what still reaches it.
  /// Unless `can_deliver`, a sibling delivers its tagged packets.
  void set_host_fault(std::string reason, bool can_deliver);
  /// Sets the host fault to that of the ports.
  void poll_links();

  /// Tells peers to move their flows away, and keeps forwarding.
  void start_shutdown();
  /// Returns whether stopping now loses no packet that a sibling could carry. Bounded in time.
  [[nodiscard]] bool is_shutdown_complete() const;

  /// Returns `get_status().unready_reason` without visiting the sockets and counters.
  [[nodiscard]] std::string get_unready_reason() const;
  [[nodiscard]] DataPlaneStatus get_status() const;
  /// Returns the counters of each thread.
  [[nodiscard]] std::span<const ForwardingCounters> get_counters() const;
  /// The result is valid until the next call of a method that is not `const`.
  [[nodiscard]] const ForwardingSnapshot& get_snapshot() const;

  /// For the `RoutingMonitor`'s thread. Returns since when the slowest worker has made no progress.
  [[nodiscard]] BootTime probe_workers(BootTime now);
  /// For that thread too. No routing session crosses the router while `decide` has returned true.
  void update_withdrawal(const std::function<bool(const ForwardingSnapshot&)>& decide);
  /// Thread-safe.
  [[nodiscard]] bool is_withdrawn() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zanmere
