#pragma once

#include <memory>
#include <string>

#include "forward/forwarding_table.h"
#include "forward/rules.h"

namespace zanmere {

/// Everything that the packet path reads. The control thread replaces it as a whole.
struct ForwardingSnapshot {
  std::shared_ptr<const ForwardingTable> table;
  Authorization authorization;
  BootTime process_start_time;
  bool is_draining = false;
  /// Why the host cannot carry the member's traffic; empty if it can.
  std::string host_fault;

  /// The result is valid as long as `table`.
  [[nodiscard]] Rules make_rules(Instant now) const noexcept {
    return {table->get_addresses(), authorization, now};
  }
  /// Returns why peers should not send through this router, or an empty string.
  [[nodiscard]] std::string_view get_unready_reason(Instant now) const;
};

/// The checks of a tagged datagram that precede its tag, for one snapshot at one instant.
class HeaderChecker {
 public:
  HeaderChecker(const ForwardingSnapshot& snapshot, Instant now) noexcept;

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

 private:
  const ForwardingTable& table_;
  Instant now_;
  std::optional<DropReason> tag_drop_reason_;
  /// The newest timestamp that the previous process could have accepted.
  WallTime restart_timestamp_;
};

}  // namespace zanmere
