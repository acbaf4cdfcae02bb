#include "router/departure_file.h"

#include "base/error.h"

namespace zanmere {

DepartureFile::DepartureFile(const Path& data_directory, const AllianceId& alliance,
                             const PublicKey& signing_key)
    : departure_{data_directory / "departure"},
      revocation_{data_directory / "revocation"},
      contents_(fmt::format("1 {} {}\n", format_hex(alliance), format_hex(signing_key))) {
  for (Marker* marker : {&departure_, &revocation_}) {
    try {
      marker->is_stored = exists(marker->path) && read_file(marker->path) == contents_;
    } catch (const std::runtime_error& error) {
      log_.report_state(error.what(), /*is_healthy=*/false);
    }
  }
}

Authorization DepartureFile::merge_departure(Authorization authorization) {
  // A registry that is recovered from an older state can list the router again.
  const bool is_registered = authorization.lease_deadline != BootTime::min();
  authorization.has_left = merge_marker(departure_, authorization.has_left, is_registered);
  authorization.is_revoked = merge_marker(revocation_, authorization.is_revoked, is_registered);
  authorization.is_removed |= authorization.has_left;
  return authorization;
}

bool DepartureFile::merge_marker(Marker& marker, bool is_set, bool is_registered) {
  is_set |= marker.is_stored && !is_registered;
  try {
    if (is_set && !marker.is_stored) write_file(marker.path, contents_);
    if (!is_set && marker.is_stored) remove(marker.path);
    marker.is_stored = is_set;
  } catch (const std::system_error& error) {
    log_.report_state(error.what(), /*is_healthy=*/false);
  }
  return is_set;
}

}  // namespace zanmere
