#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/time.h"
#include "net/address.h"
#include "net/queue_secrets.h"
#include "net/route_survey.h"

// The interface between a worker's packet path and the hardware or kernel. The forwarder decides
// what is sent where, and a port owns the buffers and the outer headers.

namespace zanmere {

enum class Origin : std::uint8_t {
  kInside,     ///< Bare IP packets from the member's own network.
  kUpstream,   ///< Bare IP packets from other networks.
  kInterior,   ///< The same from a link on which the sources in `interior_prefixes` are genuine.
  kOutside,    ///< Payloads of UDP datagrams for the router's `outside` endpoint.
  kHostInput,  ///< Bare IP packets from other networks for a DPDK router's host device.
  kInteriorHostInput,  ///< The same from an interior link.
  kHostOutput,         ///< Bare IP packets of that host, from one of its own addresses.
};

/// One received packet or UDP payload, without link-layer padding. The worker may modify it.
struct Frame {
  std::uint8_t* data = nullptr;
  std::uint32_t size = 0;
  /// The DSCP and ECN bits of the outer header. Valid for `Origin::kOutside` only.
  std::uint8_t traffic_class = 0;

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const noexcept { return {data, size}; }
};

struct FrameBatch {
  Origin origin = Origin::kOutside;
  std::span<const Frame> frames;
  /// The frames of the next batch, if the port has them already. They are not in the cache, so the
  /// worker should prefetch them while it computes.
  std::span<const Frame> next_frames;
  /// If set, the port sends a bare packet that names a frame from that frame's buffer.
  bool has_own_buffers = false;
  /// If set too, the port offers `send_frames`, and each frame has space for the new headers.
  bool can_send_frames = false;
  Origin next_origin = Origin::kOutside;
  /// The port gets more than the worker can take, so a peer's silence is no sign of its failure.
  bool may_lose_acknowledgements = false;
};

/// The index of a frame in the current batch. Output names a frame only if nothing else refers to
/// its bytes, so the port may send that frame's own buffer.
using FrameIndex = std::uint16_t;
constexpr FrameIndex kNoFrame = UINT16_MAX;

/// A UDP datagram for another router. It must be sent unfragmented, with Don't Fragment set.
struct OutgoingDatagram {
  const Endpoint* destination = nullptr;
  /// The UDP payload.
  std::uint8_t* data = nullptr;
  /// For `send_frames`: the frame whose buffer contains `data`. Otherwise the port may use it.
  FrameIndex frame_index = kNoFrame;
  std::uint16_t size = 0;
  /// The port may raise `size` up to this value, and the caller then pads the payload.
  std::uint16_t max_size = 0;
  /// The total size and the number of the IP packets in the payload.
  std::uint16_t packet_byte_count = 0;
  std::uint16_t packet_count = 0;
  /// Equal for the datagrams of one call with one destination and source port, and less than their
  /// total count. Only such datagrams must stay in order.
  std::uint16_t path_index = 0;
  /// Selects the UDP source port and the IPv6 flow label. Modulo the receiver's worker count, it
  /// equals the index of the receiving worker.
  std::uint8_t source_port_index = 0;
  std::uint8_t traffic_class = 0;
};

enum class Exit : std::uint8_t { kInside, kUpstream };

struct BarePacket {
  const std::uint8_t* data = nullptr;
  std::uint32_t size = 0;
  FrameIndex frame_index = kNoFrame;
};

/// One worker's access to the network. Only `wake` is thread-safe, and only `wait` blocks.
class PacketPort {
 public:
  static constexpr std::size_t kMaxDatagramCount = 2048;

  virtual ~PacketPort() = default;

  /// Returns the next batch, which is valid until the next call. The port returns an empty batch
  /// after each pass over its queues, even under overload, so that the worker's timers run.
  ///
  /// A tagged datagram must reach the worker that `select_worker` names. Acknowledgements should
  /// not wait behind data.
  [[nodiscard]] virtual FrameBatch receive_batch() = 0;

  /// Follows each empty batch. Returns when input may be available, after `wake`, or at `deadline`.
  /// A port that polls may return at once.
  virtual void wait(BootTime now, BootTime deadline) = 0;
  virtual void wake() = 0;

  /// Sets `data` of at most `kMaxDatagramCount` datagrams. The caller fills them and then calls
  /// `send_datagrams` with the same argument. A port without free buffers supplies scratch memory.
  virtual void allocate_datagrams(std::span<OutgoingDatagram> datagrams) = 0;
  /// Passes the datagrams to the kernel or device, at the latest in `wait`. The port reports no
  /// failure, because the sender recovers from it as from any other loss.
  virtual void send_datagrams(std::span<const OutgoingDatagram> datagrams) = 0;
  /// Like `send_datagrams`, for datagrams that the caller has built around the packets of the
  /// current batch. It keeps their order, and ignores the fields from `max_size` to `path_index`.
  virtual void send_frames(std::span<const OutgoingDatagram> /*datagrams*/) {}

  /// Passes IP packets to the kernel or device, and returns how many it accepted. The packets of
  /// each flow stay in order.
  virtual std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) = 0;
  /// Passes packets of the current batch in their own frames, to the host's link for
  /// `Origin::kHostOutput` and otherwise to the host device.
  virtual void send_host_packets(std::span<const BarePacket> /*packets*/) {}
};

struct PortStatistics {
  /// Input that was dropped from full receive queues, and output that a DPDK device did not take.
  std::uint64_t overflow_count = 0;
  /// Packets that the ports discarded because they had waited too long.
  std::uint64_t timeout_count = 0;
  /// Frames that were dropped because the rules cannot inspect their protocol.
  std::uint64_t unsupported_count = 0;
};

/// The ports of all workers of one router.
class PortGroup {
 public:
  virtual ~PortGroup() = default;

  /// Called once, on the worker's own thread.
  [[nodiscard]] virtual PacketPort& bind_worker(std::size_t worker_index) = 0;
  /// For the control thread.
  [[nodiscard]] virtual PortStatistics read_statistics() const = 0;
  /// For the control thread: returns why the ports cannot carry traffic, or an empty string.
  [[nodiscard]] virtual std::string get_fault() const { return {}; }
  /// For the control thread: makes the ports probe the edge router's routes to `samples`, if they
  /// have an edge router, and returns the latest result.
  [[nodiscard]] virtual RouteSurvey survey_routes(std::span<const Address> /*samples*/) {
    return {};
  }
  /// Like `survey_routes`, but with a result for each address.
  [[nodiscard]] virtual DestinationRoutes survey_destinations(
      std::span<const Address> /*destinations*/) {
    return {};
  }
  /// For the control thread: sends one ARP request or neighbour solicitation to the inside for each
  /// of `candidates`. Returns all addresses of the links that stations on the inside have claimed.
  [[nodiscard]] virtual std::vector<Address> survey_inside_stations(
      std::span<const Address> /*candidates*/) {
    return {};
  }
  /// For the control thread: from now on, the ports prefer the tagged datagrams that match
  /// `secrets`. Until the first call they treat all alike, because peers may send no secret.
  virtual void set_queue_secrets(QueueSecrets /*secrets*/) {}
  /// Thread-safe. While it is set, no routing protocol bypasses the forwarder.
  virtual void set_withdrawn(bool /*is_withdrawn*/) {}
};

}  // namespace zanmere
