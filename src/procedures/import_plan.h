#pragma once

#include <vector>

#include "alliance/change.h"
#include "procedures/import_source.h"

namespace zanmere {

/// What an import changes for one participant. Each list is sorted.
struct ImportPlan {
  std::vector<Prefix> added;
  /// The part of `added` that a child alliance's members may use natively. It is only announced,
  /// because enforcement would drop their traffic until a member has imported it too.
  std::vector<Prefix> announced;
  std::vector<Prefix> withdrawn;
  /// The exclusions that begin, and those of earlier imports that end.
  std::vector<Prefix> excluded;
  std::vector<Prefix> included;
  /// Prefixes that stay unregistered because of a conflict, and start to pass natively.
  std::vector<Prefix> native;
  /// One for each prefix of the file that gets no protection, also if that is no change.
  std::vector<ImportNote> notes;
  /// The addresses for which the registry must be settled before the import is complete.
  RangeSet ranges;
};

/// Returns what makes `participant`, which belongs to `state`, match `source`. No part of the plan
/// ends the traffic of an address that the participant uses. Has no side effects.
[[nodiscard]] ImportPlan plan_import(const ImportSource& source, const AllianceState& state,
                                     const Participant& participant, const ImportOptions& options);

/// Returns the changes of one request that carries out `plan`. The result is empty if it has none.
[[nodiscard]] std::vector<Change> make_changes(const ImportPlan& plan, const AllianceState& state,
                                               const Participant& participant,
                                               const AdditionOptions& options);

}  // namespace zanmere
