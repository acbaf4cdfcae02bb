#pragma once

#include <atomic>
#include <boost/endian/conversion.hpp>
#include <memory>

#include "alliance/state.h"
#include "base/time.h"

// What the packet path knows about the members with which its own exchanges packets directly
// (docs/peering.md). `PeeringAgent` derives it from their offers.

namespace zanmere {

/// Marks the identifier of a direct peer or its router. Alliances count theirs from 1.
constexpr std::uint32_t kDirectIdentifierBit = std::uint32_t{1} << 31;

/// Returns the `sender` in the headers of a router's datagrams to its direct peers.
[[nodiscard]] inline RouterId derive_direct_router_id(const PublicKey& signing_key) noexcept {
  return RouterId{boost::endian::load_big_u32(signing_key.data()) | kDirectIdentifierBit};
}

/// Workers publish the faults of a direct path at this interval (see `PeerState`).
constexpr Duration kDirectPollInterval = std::chrono::milliseconds(250);

/// When one offer expires. The control thread extends it without publishing a new table.
using OfferDeadline = std::atomic<BootTime>;

/// This router's half of the keys that it shares with one router of a direct peer.
struct DirectSession {
  /// This router, with the one seed that it offers to the other.
  Router own_router;
  ExchangeKey own_key;
  /// That of the other router's offer. Null if it has none.
  std::shared_ptr<const OfferDeadline> deadline;
};

struct DirectPeer {
  /// `owned` has the offered addresses. A router has the seed of its offer, or none.
  Participant participant;
  /// The participant of this router's alliance through which the offers arrive.
  ParticipantId voucher{};
  /// By index in `participant.routers`.
  std::vector<DirectSession> sessions;
};

/// No two of its address sets overlap.
struct DirectPeers {
  /// What this router offers.
  RangeSet own_addresses;
  std::vector<DirectPeer> peers;
};

}  // namespace zanmere
