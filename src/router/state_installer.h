#pragma once

#include <map>

#include "config/identity.h"
#include "config/node_config.h"
#include "control/router_agent.h"
#include "platform/clock.h"
#include "platform/log.h"
#include "router/data_plane.h"
#include "router/departure_file.h"
#include "router/nonce_file.h"
#include "router/state_cache.h"
#include "router/unlisted_traffic.h"
#include "service/clock_file.h"

namespace zanmere {

/// Passes each state to the data plane, with the private keys that it needs, and to the disk.
class StateInstaller final : public Enforcer {
 public:
  /// `config` and `data_plane` must outlive the object.
  StateInstaller(const NodeConfig& config, Identity identity, DataPlane& data_plane);

  /// Opens the cache of each side, and returns `configs` with their stored states.
  /// Call it once, before `install_state` and `set_authorization`.
  [[nodiscard]] std::vector<AllianceAgentConfig> load_stored_states(
      std::vector<AllianceAgentConfig> configs);

  void install_state(Side side, const SignedStatePointer& state) override;
  void set_authorization(const Authorization& authorization) override;
  [[nodiscard]] bool is_reachable() const override { return data_plane_.is_reachable(); }
  [[nodiscard]] std::vector<UnlistedTraffic> list_unlisted_traffic() override;
  [[nodiscard]] RouterHealth get_health() override { return health_source_(); }
  /// Must precede the first control message.
  void set_health_source(std::function<RouterHealth()> source) {
    health_source_ = std::move(source);
  }

  /// Takes the workers' samples for that list. Unless `is_urgent`, it does so only once a second.
  void collect_unlisted_traffic(bool is_urgent);

  /// Installs the states again if an exchange key that was missing has appeared on disk.
  void retry_missing_keys();

  [[nodiscard]] bool has_cache_write_failed() const;
  [[nodiscard]] WallTime get_previous_time() const { return clock_file_.get_previous_time(); }

 private:
  [[nodiscard]] bool has_key(const PublicKey& exchange_key) const;
  /// Returns the exchange keys of this router's seeds in all installed states.
  [[nodiscard]] std::vector<PublicKey> list_registered_keys() const;
  /// Drops the private halves of the `previous_keys` that are no longer registered. Such a key may
  /// have been stolen, and an old public file can register it again.
  void forget_retired_keys(const std::vector<PublicKey>& previous_keys);
  [[nodiscard]] std::optional<PublicKey> find_missing_key() const;
  /// Reads the identity directory if a key is missing. Returns whether it found any new key.
  bool load_missing_keys();

  const NodeConfig& config_;
  Identity identity_;
  DataPlane& data_plane_;
  std::map<Side, SignedStatePointer> states_;
  std::map<Side, StateCache> caches_;
  std::optional<DepartureFile> departure_file_;
  ClockFile clock_file_;
  NonceFile nonce_file_{config_.data_directory};
  UnlistedTrafficTracker unlisted_traffic_{config_.data_directory, read_clocks().boot};
  BootTime next_collection_time_ = BootTime::min();
  TransitionLog key_log_;
  std::function<RouterHealth()> health_source_;
};

}  // namespace zanmere
