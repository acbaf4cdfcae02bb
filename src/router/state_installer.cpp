#include "router/state_installer.h"

#include <fmt/format.h>

#include "base/search.h"
#include "platform/clock.h"

namespace zanmere {

StateInstaller::StateInstaller(const NodeConfig& config, Identity identity, DataPlane& data_plane)
    : config_(config),
      identity_(std::move(identity)),
      data_plane_(data_plane),
      clock_file_(config.data_directory, read_boot_id(), read_boot_clock()) {}

std::vector<AllianceAgentConfig> StateInstaller::load_stored_states(
    std::vector<AllianceAgentConfig> configs) {
  for (auto& [side, descriptor, stored_state] : configs) {
    caches_.emplace(side, get_state_file(config_.data_directory, side));
    stored_state = states_[side] = caches_.at(side).read_state(descriptor.id);
  }
  departure_file_.emplace(config_.data_directory, configs.back().descriptor.id,
                          identity_.signing_key.public_key);
  set_authorization({});
  return configs;
}

void StateInstaller::install_state(Side side, const SignedStatePointer& state) {
  const std::vector<PublicKey> previous_keys = list_registered_keys();
  const bool is_stored = std::exchange(states_.at(side), state) == state;
  if (state->state.find_router(identity_.signing_key.public_key))
    forget_retired_keys(previous_keys);
  load_missing_keys();
  data_plane_.install_state(side, state, identity_.exchange_keys);
  if (!is_stored) caches_.at(side).store_state(state);
  const Version& version = state->state.version;
  log_info(fmt::format("alliance {}: installed revision {} of incarnation {}{}", state->state.name,
                       version.revision, version.incarnation, is_stored ? " from disk" : ""));
}

void StateInstaller::set_authorization(const Authorization& authorization) {
  data_plane_.set_authorization(departure_file_->merge_departure(authorization));
  nonce_file_.store_nonce(data_plane_.get_nonce());
  clock_file_.store_reference(authorization.reference_wall_offset,
                              authorization.clock_history.repeated_time_end, read_boot_clock());
}

void StateInstaller::collect_unlisted_traffic(bool is_urgent) {
  const Instant now = read_clocks();
  if (!is_urgent && now.boot < next_collection_time_) return;
  next_collection_time_ = now.boot + std::chrono::seconds(1);
  unlisted_traffic_.collect_samples(data_plane_.get_counters(),
                                    data_plane_.get_snapshot().table->get_addresses(), now);
}

std::vector<UnlistedTraffic> StateInstaller::list_unlisted_traffic() {
  collect_unlisted_traffic(/*is_urgent=*/true);
  return unlisted_traffic_.list_traffic(data_plane_.get_snapshot().table->get_addresses(),
                                        read_clocks());
}

void StateInstaller::retry_missing_keys() {
  if (!load_missing_keys()) return;
  for (const auto& [side, state] : states_) {
    if (state) data_plane_.install_state(side, state, identity_.exchange_keys);
  }
}

bool StateInstaller::has_cache_write_failed() const {
  return std::ranges::any_of(caches_,
                             [](const auto& entry) { return entry.second.has_write_failed(); });
}

bool StateInstaller::has_key(const PublicKey& exchange_key) const {
  return find_by(identity_.exchange_keys, &ExchangeKey::public_key, exchange_key) != nullptr;
}

std::vector<PublicKey> StateInstaller::list_registered_keys() const {
  std::vector<PublicKey> keys;
  for (const auto& [side, state] : states_) {
    if (!state) continue;
    const auto location = state->state.find_router(identity_.signing_key.public_key);
    if (!location) continue;
    for (const Seed& seed : location->router->seeds) keys.push_back(seed.exchange_key);
  }
  return keys;
}

void StateInstaller::forget_retired_keys(const std::vector<PublicKey>& previous_keys) {
  const std::vector<PublicKey> keys = list_registered_keys();
  std::erase_if(identity_.exchange_keys, [&](const ExchangeKey& key) {
    return std::ranges::count(previous_keys, key.public_key) > 0 &&
           std::ranges::count(keys, key.public_key) == 0;
  });
}

std::optional<PublicKey> StateInstaller::find_missing_key() const {
  for (const PublicKey& key : list_registered_keys()) {
    if (!has_key(key)) return key;
  }
  return std::nullopt;
}

bool StateInstaller::load_missing_keys() {
  if (!find_missing_key()) return false;
  const std::size_t old_count = identity_.exchange_keys.size();
  std::string cause = "it is not in " + config_.identity_directory.string();
  try {
    for (const ExchangeKey& key : read_identity(config_.identity_directory).exchange_keys) {
      if (!has_key(key.public_key)) identity_.exchange_keys.push_back(key);
    }
  } catch (const std::runtime_error& error) {
    cause = error.what();
  }
  if (const auto key = find_missing_key()) {
    key_log_.report_state(fmt::format("cannot load exchange key {}: {}", format_hex(*key), cause),
                          /*is_healthy=*/false);
  } else {
    key_log_.report_state("loaded exchange key " +
                          format_hex(identity_.exchange_keys.back().public_key));
  }
  return identity_.exchange_keys.size() > old_count;
}

}  // namespace zanmere
