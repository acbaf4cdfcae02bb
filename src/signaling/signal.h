#pragma once

#include <optional>

#include "alliance/protocol_version.h"
#include "base/bytes.h"
#include "base/rate_limiter.h"
#include "net/address.h"

// A signal is a control message that routers pass hop by hop, in an optional record of a tagged
// datagram (docs/protocol.md). It is not acknowledged, so its endpoints repeat it.

namespace zanmere {

constexpr ProtocolVersion kSignalVersion = 5;
constexpr std::uint8_t kSignalRecordType = 0x07;
/// With it, a datagram fits a path MTU of 1,280 bytes over IPv6.
constexpr std::size_t kMaxSignalBodySize = 1140;
constexpr std::size_t kMaxSignalRecordSize = kMaxSignalBodySize + 48;

enum class SignalKind : std::uint8_t {
  kOfferRequest,
  kOfferPart,
  kFilterUpdate,
  kFilterReport,
  kMemberFilters,
  kTraceRequest,
  kTraceReply,
};

struct SignalTraits {
  /// The metric label.
  std::string_view name;
  /// Borders route the signal by its addresses. Any other signal is for the router that gets it.
  bool is_routed = false;
  /// The signal also takes a packet's other paths: through a sibling, and to a direct peer.
  bool follows_packets = false;
  /// The signals per second that a router accepts from one member, and from one other participant.
  int member_rate = 0;
  int alliance_rate = 0;
};

/// By `SignalKind`.
constexpr auto kSignalTraits = std::to_array<SignalTraits>({
    {.name = "offer_request", .is_routed = true, .member_rate = 2'000, .alliance_rate = 20'000},
    {.name = "offer_part", .is_routed = true, .member_rate = 4'000, .alliance_rate = 40'000},
    {.name = "filter_update", .member_rate = 500, .alliance_rate = 10'000},
    {.name = "filter_report", .member_rate = 2'000, .alliance_rate = 10'000},
    {.name = "member_filters", .member_rate = 1'000, .alliance_rate = 1'000},
    {.name = "trace_request",
     .is_routed = true,
     .follows_packets = true,
     .member_rate = 100,
     .alliance_rate = 5'000},
    {.name = "trace_reply", .member_rate = 2'000, .alliance_rate = 20'000},
});
static_assert(kSignalTraits.size() == static_cast<std::size_t>(SignalKind::kTraceReply) + 1);

[[nodiscard]] constexpr const SignalTraits& get_traits(SignalKind kind) noexcept {
  return kSignalTraits[static_cast<std::size_t>(kind)];
}

/// Only a routed signal has the fields after `body`.
struct Signal {
  SignalKind kind{};
  /// At most `kMaxSignalBodySize` bytes.
  Bytes body;
  /// Of one family. Each hop applies the rules for a packet with these addresses.
  Address source;
  Address destination;
  /// `Peer::get_key_prefix` of the first router and of the last one, or 0. Only direct peers may
  /// set them. A `destination_router` of 0 stands for any router of the destination's owner.
  std::uint32_t source_router = 0;
  std::uint32_t destination_router = 0;
  /// Each hop selects the router that a packet with this lane takes. It then advances by `attempt`
  /// among the participant's working routers, so consecutive attempts take different routers.
  std::uint8_t lane = 0;
  std::uint8_t attempt = 0;

  bool operator==(const Signal&) const = default;
};

/// Returns the optional record, with its type and length.
[[nodiscard]] Bytes encode_signal(const Signal& signal);
/// These take the body of such a record, and return nothing for an unknown or invalid one.
[[nodiscard]] std::optional<SignalKind> parse_signal_kind(ByteView record_body) noexcept;
[[nodiscard]] std::optional<Signal> parse_signal(ByteView record_body);

}  // namespace zanmere
