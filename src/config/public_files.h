#pragma once

#include "alliance/state.h"
#include "platform/files.h"

// The versioned TOML files that pass between organisations. They hold no secret. Readers throw
// `InputError` with file, line and cause, also for a file of another kind. Writers replace the file
// atomically or throw `std::system_error`.

namespace zanmere {

/// Returns `text` if `validate_name` accepts it.
[[nodiscard]] std::string parse_name(const std::string& text);
/// Parses an endpoint at which others reach a node. Throws `InputError`, also for a wildcard
/// address.
[[nodiscard]] Endpoint parse_public_endpoint(std::string_view text);

[[nodiscard]] AllianceDescriptor read_alliance_file(const Path& path);
void write_alliance_file(const Path& path, const AllianceDescriptor& alliance,
                         Durability durability = Durability::kDurable);

[[nodiscard]] RouterDescriptor read_router_file(const Path& path);
void write_router_file(const Path& path, const RouterDescriptor& router,
                       Durability durability = Durability::kDurable);

[[nodiscard]] ServerAddress read_replica_file(const Path& path);
void write_replica_file(const Path& path, const ServerAddress& replica,
                        Durability durability = Durability::kDurable);

[[nodiscard]] PublicKey read_administrator_file(const Path& path);
void write_administrator_file(const Path& path, const PublicKey& signing_key,
                              Durability durability = Durability::kDurable);

[[nodiscard]] PublicKey read_recovery_file(const Path& path);
void write_recovery_file(const Path& path, const PublicKey& signing_key);

}  // namespace zanmere
