#pragma once

#include <string>

#include "alliance/state.h"
#include "lease/lease.h"
#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// Stores that a router's member has left, so that the next process passes traffic natively without
/// the registry. An old copy of the file is safe, because the registry refuses the key for good.
/// A second file stores a revocation, which ends `pass_until_enrolled` until the next lease.
class DepartureFile {
 public:
  /// Reads the file. One that is damaged, or names another alliance or key, counts as absent.
  DepartureFile(const Path& data_directory, const AllianceId& alliance,
                const PublicKey& signing_key);

  /// Stores a departure in `authorization`, and deletes the file if that has a lease instead.
  /// Returns `authorization` with the stored departure. A failure is logged, and the next call
  /// repeats the write.
  [[nodiscard]] Authorization merge_departure(Authorization authorization);

 private:
  struct Marker {
    Path path;
    bool is_stored = false;
  };

  /// Returns whether `marker` is set, either now or by its file.
  bool merge_marker(Marker& marker, bool is_set, bool is_registered);

  Marker departure_;
  Marker revocation_;
  std::string contents_;
  TransitionLog log_;
};

}  // namespace zanmere
