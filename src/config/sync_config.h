#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "net/address.h"
#include "platform/files.h"

// The file of `prefix sync`.

namespace zanmere {

struct SyncParticipant {
  std::string name;
  /// No other participant of the file has one of them.
  std::vector<std::uint32_t> asns;
  /// The sync neither registers nor withdraws these.
  std::vector<Prefix> ignored_prefixes;
};

struct SyncConfig {
  std::string rtr_host;
  std::uint16_t rtr_port = 0;
  std::chrono::seconds enforcement_delay = std::chrono::days(1);
  /// Absent if the sync lowers no stage.
  std::optional<std::chrono::seconds> withdrawal_delay;
  Path state_file;
  std::vector<SyncParticipant> participants;
};

/// Throws `InputError` with file, line and cause.
[[nodiscard]] SyncConfig read_sync_config(const Path& path);

}  // namespace zanmere
