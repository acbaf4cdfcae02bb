#include "router/departure_file.h"

#include "base/error.h"

namespace zanmere {

DepartureFile::DepartureFile(const Path& data_directory, const AllianceId& alliance,
                             const PublicKey& signing_key)
    : path_(data_directory / "departure"),
      contents_(fmt::format("1 {} {}\n", format_hex(alliance), format_hex(signing_key))) {
  try {
    is_stored_ = exists(path_) && read_file(path_) == contents_;
  } catch (const std::runtime_error& error) {
    log_.report_state(error.what(), /*is_healthy=*/false);
  }
}

Authorization DepartureFile::merge_departure(Authorization authorization) {
  // A registry that is recovered from an older state can list the router again.
  const bool is_registered = authorization.lease_deadline != BootTime::min();
  const bool has_left = authorization.has_left || (is_stored_ && !is_registered);
  try {
    if (has_left && !is_stored_) write_file(path_, contents_);
    if (!has_left && is_stored_) remove(path_);
    is_stored_ = has_left;
  } catch (const std::system_error& error) {
    log_.report_state(error.what(), /*is_healthy=*/false);
  }
  authorization.has_left = has_left;
  authorization.is_removed |= has_left;
  return authorization;
}

}  // namespace zanmere
