#include <fmt/core.h>

#include "base/error.h"
#include "cli/commands.h"
#include "config/identity.h"
#include "config/public_files.h"

namespace zanmere {
namespace {

void create_keys(const Path& directory) {
  const bool is_new = !has_identity(directory);
  const Identity identity = is_new ? create_identity(directory) : read_identity(directory);
  fmt::print("{} {} with the public signing key {}\n",
             is_new ? "created" : "unchanged:", directory.string(),
             format_hex(identity.signing_key.public_key));
}

struct ExportArguments {
  Path identity_directory;
  Path output_file;
  std::string name;
  std::string outside;
  std::string control;
};

/// Writes `content` to the new file `path`. An existing file must already have that content.
template <typename Content>
void export_once(const Path& path, const Content& content, Content (*read)(const Path&),
                 auto write) {
  if (!exists(path)) return write(path, content);
  const auto has_content = [&] {
    try {
      return read(path) == content;
    } catch (const InputError&) {
      return false;
    }
  };
  if (!has_content()) throw InputError("{} already exists", path.string());
  fmt::print("unchanged: {}\n", path.string());
}

void export_administrator(const ExportArguments& arguments) {
  export_once(arguments.output_file, read_signing_key(arguments.identity_directory).public_key,
              read_administrator_file,
              [](const auto&... values) { write_administrator_file(values...); });
}

void export_recovery_key(const ExportArguments& arguments) {
  export_once(arguments.output_file, read_signing_key(arguments.identity_directory).public_key,
              read_recovery_file, write_recovery_file);
}

void export_replica(const ExportArguments& arguments) {
  const ServerAddress replica{read_signing_key(arguments.identity_directory).public_key,
                              parse_public_endpoint(arguments.control)};
  export_once(arguments.output_file, replica, read_replica_file,
              [](const auto&... values) { write_replica_file(values...); });
}

void export_router(const ExportArguments& arguments) {
  validate_name(arguments.name);
  const Identity identity = read_identity(arguments.identity_directory);
  RouterDescriptor router{.name = arguments.name,
                          .signing_key = identity.signing_key.public_key,
                          .exchange_key = identity.exchange_keys.back().public_key,
                          .outside = parse_public_endpoint(arguments.outside)};
  if (!arguments.control.empty()) router.control = parse_public_endpoint(arguments.control);
  export_once(arguments.output_file, router, read_router_file,
              [](const auto&... values) { write_router_file(values...); });
}

auto define_export(CLI::App& group, const std::string& role, const std::string& description,
                   void (*write_public_file)(const ExportArguments&)) {
  auto binding = add_command<ExportArguments>(group, role, description, write_public_file);
  auto [command, arguments] = binding;
  command.add_option("DIR", arguments.identity_directory, "The identity directory")->required();
  command.add_option("FILE", arguments.output_file, "The public file to create")->required();
  return binding;
}

void define_replica_export(CLI::App& group) {
  auto [command, arguments] =
      define_export(group, "replica", "For `alliance init` and `replica replace`", export_replica);
  command.add_option("--control", arguments.control, "TCP endpoint at which others reach it")
      ->type_name("ADDRESS:PORT")
      ->required();
}

void define_router_export(CLI::App& group) {
  auto [command, arguments] =
      define_export(group, "router", "For `member add` and `router add`", export_router);
  command.add_option("--name", arguments.name, "Name of the router, unique in its alliances")
      ->required();
  command
      .add_option("--outside", arguments.outside, "UDP endpoint at which other routers reach it")
      ->type_name("ADDRESS:PORT")
      ->required();
  command.add_option("--control", arguments.control, "TCP endpoint of a border's witness service")
      ->type_name("ADDRESS:PORT");
}

}  // namespace

void add_identity_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "identity", "Create private keys and export public files");
  auto [command, directory] = add_command<Path>(
      group, "create", "Create the private keys of one node or person", create_keys);
  command.add_option("DIR", directory, "The new identity directory")->required();

  CLI::App& exports = add_group(group, "export", "Write the public file of an identity");
  define_export(exports, "admin", "For `alliance init` and `admin add`", export_administrator);
  define_export(exports, "recovery", "For `registry recovery-key`", export_recovery_key);
  define_replica_export(exports);
  define_router_export(exports);
}

}  // namespace zanmere
