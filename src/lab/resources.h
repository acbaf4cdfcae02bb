#pragma once

#include <span>

#include "lab/manifest.h"

namespace zanmere {

struct Resources {
  double core_count = 0;
  double memory_mib = 0;
  double disk_mib = 0;
  /// Process and thread identifiers.
  double task_count = 0;
};

/// Returns what `nodes`, which belong to the lab with `manifest`, need to start and to idle.
[[nodiscard]] Resources estimate_resources(const Manifest& manifest,
                                           std::span<const LabNode> nodes);

/// Throws `InputError`, naming every shortfall, unless `available` covers `required`.
void require_resources(const Resources& required, const Resources& available);

/// Throws `InputError` unless this machine can start `nodes` in addition to what it runs now.
void check_resources(const Lab& lab, std::span<const LabNode> nodes);

}  // namespace zanmere
