#pragma once

#include <stdint.h>

// The gateway's kernel programs use the enumeration, and have no C++ library.
#ifndef __bpf__
#include <array>
#include <string_view>
#endif

namespace zanmere {

/// Each dropped packet, or datagram that fails as a whole, increments exactly one counter.
/// The reasons are in the order of the checks.
enum class DropReason : uint8_t {
  kMalformed,         ///< Neither an IP packet nor a tagged datagram, or too large to tag.
  kNoLease,           ///< The router has no lease.
  kClockInvalid,      ///< The router's clock disagrees with most replicas and witnesses.
  kMissingTag,        ///< Bare, and with a protected source or sent to a border.
  kWrongQueue,        ///< A GRO batch took the datagram to a thread that does not own its stream.
  kExpiredTimestamp,  ///< The timestamp is more than the tolerance in the past.
  kFutureTimestamp,   ///< The timestamp is more than the tolerance in the future.
  kBeforeRestart,     ///< The router's previous process could have accepted the timestamp.
  kUnknownPeer,       ///< The sender is no peer of this router.
  kUnknownSeed,       ///< The seed selectors name no current pair seed.
  kTagMismatch,       ///< The tag differs from the computed one.
  kStreamLimit,       ///< The sender has too many unexpired streams.
  kReplay,            ///< The datagram may have been accepted before.
  kSourceNotOwned,    ///< The sending participant does not own the source address.
  kNoRoute,           ///< The destination has no reachable owner on the router's other side.
  kCongestion,        ///< The datagram had a congestion mark, and the packet does not support ECN.
  kPeerUnreachable,   ///< No router of the next participant answered while the packet waited.
  kUnacknowledged,    ///< The packet may not be resent again. It may have arrived nevertheless.
  kOverload,          ///< The next hop is overloaded, and the packet is from its heaviest origin.
  kQueueTimeout,      ///< The packet waited in the router for more than the tolerance.
  kUnsupportedFrame,  ///< The rules cannot inspect the protocol of the Ethernet frame.
  kSendFailed,        ///< The kernel or the device refused the datagram.
  kWithdrawn,         ///< The packet belongs to a routing session, and the router has withdrawn.
  kFiltered,          ///< The owner of the destination has asked for the drop.
};

#ifndef __bpf__
/// By reason. Alert rules match these labels, so renaming one is a breaking change.
constexpr auto kDropLabels = std::to_array<std::string_view>(
    {"malformed",         "no_lease",         "clock_invalid",  "missing_tag",      "wrong_queue",
     "expired_timestamp", "future_timestamp", "before_restart", "unknown_peer",     "unknown_seed",
     "tag_mismatch",      "stream_limit",     "replay",         "source_not_owned", "no_route",
     "congestion",        "peer_unreachable", "unacknowledged", "overload",         "queue_timeout",
     "unsupported_frame", "send_failed",      "withdrawn",      "filtered"});
static_assert(kDropLabels.size() == static_cast<std::size_t>(DropReason::kFiltered) + 1);
#endif

}  // namespace zanmere
