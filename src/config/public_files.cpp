#include "config/public_files.h"

#include <algorithm>

#include "config/members_file.h"
#include "config/toml.h"
#include "tag/key_validation.h"

namespace zanmere {
namespace {

constexpr std::string_view kAllianceFormat = "zanmere-alliance/1";
constexpr std::string_view kRouterFormat = "zanmere-router/1";
constexpr std::string_view kReplicaFormat = "zanmere-replica/1";
constexpr std::string_view kAdministratorFormat = "zanmere-administrator/1";
constexpr std::string_view kRecoveryFormat = "zanmere-recovery/1";

template <typename Array>
Array read_hex(const TomlReader& table, std::string_view key) {
  return table.parse_string(key, [](std::string_view text) {
    Array bytes{};
    parse_hex(text, bytes);
    return bytes;
  });
}

PublicKey read_public_signing_key(const TomlReader& table, std::string_view key = "signing_key") {
  const auto signing_key = read_hex<PublicKey>(table, key);
  if (has_small_order(signing_key))
    table.reject_value(key, "the key is a point of small order, for which anyone can sign");
  return signing_key;
}

/// An alliance's name can be a path, such as "/t0/r1".
std::string parse_alliance_name(const std::string& text) {
  std::ignore = parse_alliance_path(text);
  return text;
}

PublicKey read_key_file(const Path& path, std::string_view format) {
  PublicKey key{};
  read_toml_file(path, format,
                 [&](const TomlReader& root) { key = read_public_signing_key(root); });
  return key;
}

void write_key_file(const Path& path, std::string_view format, const PublicKey& signing_key,
                    Durability durability) {
  TomlWriter writer(path, format);
  writer.add_string("signing_key", format_hex(signing_key));
  writer.write_file(durability);
}

ServerAddress read_server(const TomlReader& table) {
  return {read_public_signing_key(table), table.parse_string("control", parse_public_endpoint)};
}

void write_server(TomlWriter& writer, const ServerAddress& server) {
  writer.add_string("signing_key", format_hex(server.key));
  writer.add_string("control", to_string(server.endpoint));
}

ReplicaSet read_replicas(const TomlReader& root) {
  const std::vector<TomlReader> tables = root.get_tables("replica");
  if (tables.size() != kReplicaCount) {
    root.reject_value("replica",
                      fmt::format("expected {} replicas, not {}", kReplicaCount, tables.size()));
  }
  ReplicaSet replicas;
  std::ranges::transform(tables, replicas.begin(), read_server);
  if (const auto conflict = find_replica_conflict(replicas)) {
    tables[conflict->slot].reject_value("signing_key",
                                        "another replica has the same key or endpoint");
  }
  return replicas;
}

}  // namespace

std::string parse_name(const std::string& text) {
  validate_name(text);
  return text;
}

Endpoint parse_public_endpoint(std::string_view text) {
  const Endpoint endpoint = parse_endpoint(text);
  if (endpoint.address.value != 0) return endpoint;
  throw InputError("{} is a wildcard: give the address at which other hosts reach the node",
                   quote_text(text));
}

AllianceDescriptor read_alliance_file(const Path& path) {
  AllianceDescriptor alliance;
  read_toml_file(path, kAllianceFormat, [&](const TomlReader& root) {
    alliance.name = root.parse_string("name", parse_alliance_name);
    alliance.id = read_hex<AllianceId>(root, "id");
    alliance.version.incarnation = root.get_integer("incarnation", 0, UINT32_MAX);
    alliance.version.revision = root.get_integer("revision", 0, INT64_MAX);
    if (root.contains("recovery_key"))
      alliance.recovery_key = read_public_signing_key(root, "recovery_key");
    if (root.contains("state_digest"))
      alliance.state_digest = read_hex<Digest>(root, "state_digest");
    alliance.replicas = read_replicas(root);
  });
  return alliance;
}

void write_alliance_file(const Path& path, const AllianceDescriptor& alliance,
                         Durability durability) {
  TomlWriter writer(path, kAllianceFormat);
  writer.add_string("name", alliance.name);
  writer.add_string("id", format_hex(alliance.id));
  writer.add_integer("incarnation", alliance.version.incarnation);
  writer.add_integer("revision", alliance.version.revision);
  if (alliance.recovery_key) writer.add_string("recovery_key", format_hex(*alliance.recovery_key));
  if (alliance.state_digest) writer.add_string("state_digest", format_hex(*alliance.state_digest));
  for (const ServerAddress& replica : alliance.replicas) {
    writer.start_array_element("replica");
    write_server(writer, replica);
  }
  writer.write_file(durability);
}

RouterDescriptor read_router_file(const Path& path) {
  RouterDescriptor router;
  read_toml_file(path, kRouterFormat, [&](const TomlReader& root) {
    router.name = root.parse_string("name", parse_name);
    router.signing_key = read_public_signing_key(root);
    router.exchange_key = read_hex<PublicKey>(root, "exchange_key");
    router.outside = root.parse_string("outside", parse_public_endpoint);
    if (root.contains("control"))
      router.control = root.parse_string("control", parse_public_endpoint);
  });
  return router;
}

void write_router_file(const Path& path, const RouterDescriptor& router, Durability durability) {
  TomlWriter writer(path, kRouterFormat);
  writer.add_string("name", router.name);
  writer.add_string("signing_key", format_hex(router.signing_key));
  writer.add_string("exchange_key", format_hex(router.exchange_key));
  writer.add_string("outside", to_string(router.outside));
  if (router.control) writer.add_string("control", to_string(*router.control));
  writer.write_file(durability);
}

ServerAddress read_replica_file(const Path& path) {
  ServerAddress replica;
  read_toml_file(path, kReplicaFormat,
                 [&](const TomlReader& root) { replica = read_server(root); });
  return replica;
}

void write_replica_file(const Path& path, const ServerAddress& replica, Durability durability) {
  TomlWriter writer(path, kReplicaFormat);
  write_server(writer, replica);
  writer.write_file(durability);
}

PublicKey read_administrator_file(const Path& path) {
  return read_key_file(path, kAdministratorFormat);
}

void write_administrator_file(const Path& path, const PublicKey& signing_key,
                              Durability durability) {
  write_key_file(path, kAdministratorFormat, signing_key, durability);
}

PublicKey read_recovery_file(const Path& path) { return read_key_file(path, kRecoveryFormat); }

void write_recovery_file(const Path& path, const PublicKey& signing_key) {
  write_key_file(path, kRecoveryFormat, signing_key, Durability::kDurable);
}

}  // namespace zanmere
