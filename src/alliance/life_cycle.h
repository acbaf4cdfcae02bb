#pragma once

#include <optional>
#include <string_view>

#include "alliance/identifiers.h"
#include "alliance/protocol_version.h"
#include "base/time.h"
#include "net/range_set.h"

// The parts of an alliance's state that describe addresses between two owners or stages. Append new
// fields only (see codec.h).

namespace zanmere {

/// Addresses that get no owner until `revision` is settled here and below `previous_owner`.
struct Quarantine {
  Revision revision = 0;
  /// Absent for newly protected addresses, which must be settled below every participant.
  std::optional<ParticipantId> previous_owner;
  RangeSet ranges;

  bool operator==(const Quarantine&) const = default;
};

/// The life cycle of a protected address. Routers that are one stage apart lose no packet.
enum class Stage : std::uint8_t {
  kAnnounced,  ///< Its traffic is native, and tags are accepted.
  kTrial,      ///< Its traffic is tagged, and untagged packets are delivered and counted.
  kEnforced,   ///< Untagged packets between enforced addresses are dropped.
};

/// Returns "announced", "trial" or "enforced".
[[nodiscard]] std::string_view to_string(Stage stage);

/// The stage of each protected address.
struct StageMap {
  /// Announced or on trial.
  RangeSet unenforced;
  /// Announced. A subset of `unenforced`.
  RangeSet untagged;

  bool operator==(const StageMap&) const = default;
};

/// What an alliance asks of the alliances above it.
enum class AddressAction : std::uint8_t {
  kNone,            ///< Only to take note of its exclusions.
  kAnnounce,        ///< To announce those addresses that are not protected yet.
  kStartTrial,      ///< To put those addresses on trial that are announced.
  kStopTagging,     ///< To make the addresses announced, from any stage.
  kRelax,           ///< To put those addresses on trial that are enforced.
  kEnforce,         ///< To enforce the addresses, from any stage.
  kEndShares,       ///< To withdraw all rights to send, because the owner is removed.
  kAcceptTransfer,  ///< To move prefixes whose transfer is prepared.
  kSuspendTrial,    ///< Since version 3: to make those addresses announced that are on trial.
  /// Since version 4: to cancel the transfers of the addresses, because their holder has lost them.
  kCancelTransfer,
  /// Since version 4: to undo `kAcceptTransfer`, because the receiver has lost the incoming prefix.
  kRevokeAcceptance,
  /// Since version 4: to withdraw the rights to send that were given for a covering prefix, because
  /// its holder does not hold the addresses.
  kLimitShares,
  /// Since version 4, and never sent to a parent: see `align_stages`.
  kAlignStage,
  /// Since version 4: as `kStartTrial`, but only for `AllianceState::awaited_trials`.
  kResumeTrial,
  /// Since version 4: as `kLimitShares`, for a covering prefix that has no holder in the child. It
  /// applies only to a prefix that belongs to another alliance (see `select_foreign_prefixes`).
  kLimitForeignShares,
  /// Since version 4, and never sent to a parent: the receiver of a transfer gets no right for the
  /// addresses until their holder has reported its obstacles.
  kCheckTransfer,
  /// Since version 4: as `kEndShares`, but not for `Participant::unchecked_shares`. The child has
  /// not received those shares yet, so it will check them against the new holder.
  kEndCheckedShares,
};

/// What ends a `Transition`.
enum class TransitionEnd : std::uint8_t {
  kSettlement,       ///< Its revision is settled here and below `participant`.
  kGracePeriod,      ///< That, and the packets of earlier revisions have arrived.
  kRouterStart,      ///< That, and a router of `participant` accepts tags.
  kAcknowledgement,  ///< The parent has applied `action`.
  /// Since version 3: its revision is settled here, and the leader has set a switch time. It then
  /// becomes a grace period with that time.
  kSwitchTime,
};

/// Transitions with equal keys wait for the same timer.
struct TransitionKey {
  Version version;
  TransitionEnd end = TransitionEnd::kSettlement;
  std::optional<ParticipantId> participant;

  auto operator<=>(const TransitionKey&) const = default;
};

/// A change of some addresses that is not yet in force everywhere.
struct Transition {
  Version version;
  TransitionEnd end = TransitionEnd::kSettlement;
  RangeSet ranges;
  /// Absent for every participant.
  std::optional<ParticipantId> participant;
  /// Performed here at the end of the transition or, for `kAcknowledgement`, by the parent.
  AddressAction action = AddressAction::kNone;
  Since<kRollingUpgradeVersion> since_version_3;
  /// `participant` has lost `ranges` in a transfer, and gets the packets with an earlier stamp.
  std::optional<WallTime> switch_time;

  bool operator==(const Transition&) const = default;

  [[nodiscard]] TransitionKey get_key() const { return {version, end, participant}; }
  /// Returns whether it ends only on an observation of the leader.
  [[nodiscard]] bool has_timer() const {
    return end == TransitionEnd::kGracePeriod || end == TransitionEnd::kRouterStart ||
           end == TransitionEnd::kSwitchTime;
  }
  /// Returns whether packets to `ranges` still go to `participant`, which is their previous owner.
  [[nodiscard]] bool is_owner_switch() const {
    return end == TransitionEnd::kSwitchTime || switch_time.has_value();
  }
};

/// The addresses for which the request that made `revision` is not yet in force.
struct UnfinishedRequest {
  Revision revision = 0;
  /// They have been unsettled ever since.
  RangeSet unsettled;
  /// The request is meant to protect them.
  RangeSet unprotected;
  /// The request is meant to move them to a member.
  RangeSet incoming;

  bool operator==(const UnfinishedRequest&) const = default;
};

/// What a child reports about the addresses that its parent prepares to transfer out of it.
struct TransferRestrictions {
  /// They have several owners, or a further sender that an alliance in between would cut off.
  RangeSet blocked;
  /// They have a further sender, so the parent must share them with the child. Those that are also
  /// in `blocked` have only one holder, so the receiver may use them while the transfer waits.
  RangeSet shared;
  Since<kProtocolVersion4> since_version_4;
  /// The outgoing prefixes inside another one. A nested member is an obstacle for the covering
  /// prefix and not for its own, so these have their own values of `blocked` and `shared`.
  PrefixList nested_prefixes;
  RangeSet nested_blocked;
  RangeSet nested_shared;

  bool operator==(const TransferRestrictions&) const = default;
};

}  // namespace zanmere
