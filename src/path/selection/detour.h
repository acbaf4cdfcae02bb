#pragma once

#include <vector>

#include "tag/payload.h"

// A border sends a participant's packets through a sibling if that detour is clearly shorter. It
// measures its own `min_rtt` to the sibling. The participant's routers report theirs, for one
// sibling in each acknowledgement.

namespace zanmere {

class Neighbor;
class Route;

/// The `min_rtt` to each of this border's siblings that one peer has reported.
class SiblingReports {
 public:
  /// Ignores a report that names none of `siblings`, which bounds the memory.
  void record_report(const SiblingReport& report, std::span<Neighbor* const> siblings,
                     Duration own_min_rtt, BootTime now);
  /// Returns nothing unless the peer has reported on `sibling` recently. `own_min_rtt` is this
  /// border's to the peer. Its rise since the report is added, because that may affect `sibling`
  /// too.
  [[nodiscard]] std::optional<Duration> find_min_rtt(const Neighbor& sibling, Duration own_min_rtt,
                                                     BootTime now) const noexcept;

 private:
  struct Entry {
    std::uint32_t key_prefix = 0;
    Duration min_rtt{};
    Duration own_min_rtt{};
    BootTime report_time;
  };

  std::vector<Entry> entries_;
};

/// Returns whether a detour from `receiver` through `sibling` to this router can be shorter.
[[nodiscard]] bool is_detour_candidate(const Neighbor& sibling, const Neighbor& receiver,
                                       BootTime now) noexcept;

/// Returns the report for an acknowledgement to `receiver`. Successive values of
/// `acknowledgement_count` take its siblings round-robin.
[[nodiscard]] SiblingReport make_sibling_report(const Neighbor& receiver,
                                                unsigned acknowledgement_count,
                                                BootTime now) noexcept;

/// Returns the lowest `min_rtt` to `sibling` that a ready router of `route` has reported recently.
[[nodiscard]] std::optional<Duration> find_reported_min_rtt(const Route& route,
                                                            const Neighbor& sibling,
                                                            BootTime now) noexcept;

/// Returns the one of `siblings` through which the participant of `route` is nearest, or null if
/// the direct paths are about as short.
[[nodiscard]] const Neighbor* select_detour(const Route& route, std::span<Neighbor* const> siblings,
                                            BootTime now) noexcept;

}  // namespace zanmere
