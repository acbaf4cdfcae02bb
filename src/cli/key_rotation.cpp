#include "cli/key_rotation.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/search.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/registry_session.h"
#include "config/identity.h"
#include "router/router_config.h"

namespace zanmere {
namespace {

class KeyRefusedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The router could not read a private key that another user, such as root, had written.
void require_ownership(const Path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0 || status.st_uid == geteuid()) return;
  throw InputError("{} belongs to user id {}: run this command as that user", directory.string(),
                   status.st_uid);
}

std::vector<RegistrySession> open_sessions(const RouterConfig& config, double timeout_seconds) {
  RegistryOptions options{.descriptor_file = config.node.alliance_file,
                          .identity_directory = config.node.identity_directory,
                          .timeout_seconds = timeout_seconds};
  std::vector sessions{RegistrySession(options)};
  if (config.border) {
    options.descriptor_file = config.border->parent_alliance_file;
    sessions.emplace_back(options);
  }
  return sessions;
}

Router get_own_router(const RegistrySession& session, const AllianceState& state) {
  const auto location = state.find_router(session.get_signing_key().public_key);
  if (!location) throw InputError("the router is not registered in alliance {}", state.name);
  return *location->router;
}

RouterDescriptor read_own_descriptor(const RegistrySession& session) {
  return get_own_router(session, session.read_ledger({.address_scope = RangeSet()}).ledger.state)
      .descriptor;
}

/// The idempotency key is the public key, so an interrupted attempt cannot take effect later.
void register_key(const RegistrySession& session, const PublicKey& key) {
  const RouterDescriptor router = read_own_descriptor(session);
  if (router.exchange_key == key) return;
  const ChangeResult result = session.submit_request(
      {format_hex(key), {UpdateRouter{.name = router.name, .exchange_key = key}}});
  if (result.outcome == ChangeOutcome::kRefused) throw KeyRefusedError(describe_result(result));
  if (result.outcome != ChangeOutcome::kComplete) throw std::runtime_error(describe_result(result));
}

void wait_for_retirement(const RegistrySession& session, const PublicKey& key) {
  session.wait_for_ledger([&](const Ledger& ledger) -> std::string {
    const Router router = get_own_router(session, ledger.state);
    if (!find_by(router.seeds, &Seed::exchange_key, key)) return {};
    return fmt::format("waiting for alliance {} to retire the old key", ledger.state.name);
  });
}

void complete_rotation(const std::vector<RegistrySession>& sessions, const Path& directory) {
  std::vector<ExchangeKey> old_keys = read_identity(directory).exchange_keys;
  const PublicKey new_key = old_keys.back().public_key;
  old_keys.pop_back();
  for (const RegistrySession& session : sessions) register_key(session, new_key);
  for (const ExchangeKey& key : old_keys) {
    for (const RegistrySession& session : sessions) wait_for_retirement(session, key.public_key);
    remove_exchange_key(directory, key.public_key);
  }
  fmt::print("the exchange key is {}; the old private key is deleted\n", format_hex(new_key));
}

/// A registry repeats its refusal of an idempotency key, so only another exchange key can succeed.
void resume_rotation(const std::vector<RegistrySession>& sessions, const Path& directory) try {
  report_progress("resuming an unfinished rotation");
  complete_rotation(sessions, directory);
} catch (const KeyRefusedError& error) {
  report_progress(fmt::format("generating another key, because the last was {}", error.what()));
  add_exchange_key(directory);
  complete_rotation(sessions, directory);
}

}  // namespace

void rotate_exchange_key(const Path& config_file, double timeout_seconds) {
  const RouterConfig config = read_router_config(config_file);
  const Path& directory = config.node.identity_directory;
  require_ownership(directory);
  const std::vector<RegistrySession> sessions = open_sessions(config, timeout_seconds);
  const bool is_unfinished = read_identity(directory).exchange_keys.size() > 1;
  // A registry that is unavailable or does not list the router refuses before anything changes.
  try {
    for (const RegistrySession& session : sessions) read_own_descriptor(session);
  } catch (const RegistryUnavailableError& error) {
    if (is_unfinished) throw_timeout(error.what());
    throw;
  }

  if (!is_unfinished) add_exchange_key(directory);
  try {
    is_unfinished ? resume_rotation(sessions, directory) : complete_rotation(sessions, directory);
  } catch (const CommandError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw CommandError(
        ExitStatus::kIncomplete,
        fmt::format("the rotation is unfinished: {}\nTo retry safely, repeat the command",
                    error.what()));
  }
}

}  // namespace zanmere
