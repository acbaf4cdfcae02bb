#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "cli/difference.h"
#include "config/prefix_file.h"

namespace zanmere {

struct ImportOptions {
  /// The participant's autonomous systems. Used for an RPKI export only.
  std::vector<std::uint32_t> asns;
  /// Rows with one of these prefixes count as absent.
  std::vector<Prefix> ignored_prefixes;
  bool allows_withdrawals = false;
  /// Accepts a stale export and uses its expired rows.
  bool allows_stale = false;
  /// Excludes nothing for the more-specific ROAs of other autonomous systems.
  bool keeps_nested = false;
  /// Addresses with a further sender. A ROA for them may be that member's, so none is excluded.
  RangeSet shared_ranges;
};

struct ImportPlan {
  Difference difference;
  /// Lines that tell the operator which rows were skipped and why ranges are excluded.
  std::vector<std::string> notes;
  /// The addresses that the file lists for the participant.
  RangeSet ranges;
};

/// Returns what `prefix import` of `file` changes for `participant`. Throws `InputError` if the
/// file is stale or has no prefix for the participant, so that an empty file withdraws nothing.
[[nodiscard]] ImportPlan plan_import(PrefixFile file, const Participant& participant,
                                     const ImportOptions& options, std::chrono::sys_seconds now);

}  // namespace zanmere
