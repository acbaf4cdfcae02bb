#pragma once

#include <memory>
#include <string>

#include "forward/forwarding_table.h"

// The forwarding rules and the conditions of readiness. They change no state.

namespace zanmere {

/// Everything that the packet path reads. The control thread replaces it as a whole.
struct ForwardingSnapshot {
  std::shared_ptr<const ForwardingTable> table;
  Authorization authorization;
  BootTime process_start_time;
  bool deliver_bare_without_lease = false;
  bool is_draining = false;
  /// Why the host cannot carry the member's traffic; empty if it can.
  std::string host_fault;
};

enum class Action : std::uint8_t { kDrop, kTag, kDeliver, kUpstream };

struct Verdict {
  Verdict(Action value) noexcept : action(value) {}
  Verdict(DropReason reason) noexcept : drop_reason(reason) {}

  Action action = Action::kDrop;
  /// Valid for `kDrop` only.
  DropReason drop_reason{};

  bool operator==(const Verdict&) const = default;
};

/// The rules of one snapshot at one instant. Addresses are given by their labels.
class Rules {
 public:
  Rules(const ForwardingSnapshot& snapshot, Instant now) noexcept;

  [[nodiscard]] Verdict classify_inside_packet(RangeLabel source,
                                               RangeLabel destination) const noexcept;
  [[nodiscard]] Verdict classify_bare_packet(RangeLabel source,
                                             RangeLabel destination) const noexcept;
  /// Requires that the packet came in a datagram with a valid tag of `sender`.
  [[nodiscard]] Verdict classify_tagged_packet(const Peer& sender, RangeLabel source,
                                               RangeLabel destination) const noexcept;

  struct ClaimedSender {
    /// Null if the datagram must be dropped, for `drop_reason`.
    const Peer* sender = nullptr;
    DropReason drop_reason{};
  };

  /// Checks the lease and the timestamp, and returns the peer whose channel must verify the tag.
  [[nodiscard]] ClaimedSender check_header(const TagHeader& header) const noexcept;

  [[nodiscard]] std::optional<DropReason> get_tag_drop_reason() const noexcept {
    return tag_drop_reason_;
  }
  /// Returns why peers should not send through this router, or an empty string.
  [[nodiscard]] std::string_view get_unready_reason() const;

 private:
  [[nodiscard]] bool has_reachable_peer(Side side) const;

  const ForwardingSnapshot& snapshot_;
  const ForwardingTable& table_;
  Instant now_;
  /// Why the router may neither send nor accept tagged datagrams.
  std::optional<DropReason> tag_drop_reason_;
  bool may_deliver_bare_;
  /// The newest timestamp that the previous process could have accepted.
  WallTime restart_timestamp_;
};

}  // namespace zanmere
