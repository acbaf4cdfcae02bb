#pragma once

#include "gateway/firewall_probe.h"

namespace zanmere::gateway {

/// The kernel's configuration of the calling thread's network namespace. The methods require the
/// lock of `store`, and throw `std::runtime_error` if the kernel refuses a change.
class Host {
 public:
  /// It calls `report_damage` before a repair without which the host loses transit packets.
  explicit Host(
      SettingsStore& store, std::function<void()> report_damage = [] {})
      : store_(store), report_damage_(std::move(report_damage)) {}

  /// Loads the programs unless they are loaded, and stores their identifiers in `settings`. It
  /// throws `InputError` if converting the set-up of release 0.4.0 would disable a rule of the
  /// host. No packet is affected.
  void prepare_programs(Settings& settings);

  /// Changes whatever differs from the stored settings. No step lets a packet pass without
  /// validation that could not before. The arguments are for `survey_routes`.
  HostStatus apply_settings(bool ignores_route_copies = false,
                            std::span<const Address> destinations = {});

  /// Removes the programs, and leaves the host closed until a set-up command runs.
  void suspend_settings();

  /// Removes everything that `apply_settings` has added, and the store.
  void undo_settings();

  /// Null until `prepare_programs` or `apply_settings` has loaded them.
  [[nodiscard]] std::shared_ptr<const Programs> get_programs() const { return programs_; }

  /// Returns what has been changed since the last call.
  [[nodiscard]] Changes take_changes() { return std::exchange(changes_, {}); }

 private:
  SettingsStore& store_;
  std::function<void()> report_damage_;
  Changes changes_;
  NetlinkSocket route_socket_{NETLINK_ROUTE, &changes_};
  Firewall firewall_{changes_};
  FirewallProbe firewall_probe_;
  std::shared_ptr<const Programs> programs_;
};

}  // namespace zanmere::gateway
