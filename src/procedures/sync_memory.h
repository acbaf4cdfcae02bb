#pragma once

#include <map>
#include <string>

#include "alliance/state.h"
#include "platform/files.h"

// What `prefix sync` must remember between runs. Its loss is safe: the sync then enforces and
// withdraws nothing that it has registered or seen before. Append new fields only (see codec.h).

namespace zanmere {

/// Prefixes that have been in some condition since `start_time`.
struct PrefixTimer {
  WallTime start_time;
  PrefixList prefixes;

  bool operator==(const PrefixTimer&) const = default;
};

/// Makes `timers` have exactly `prefixes`. The timer of the new ones starts at `now`.
void update_timers(std::vector<PrefixTimer>& timers, PrefixList prefixes, WallTime now);
/// Returns the prefixes whose timer started at or before `time`.
[[nodiscard]] PrefixList select_started(const std::vector<PrefixTimer>& timers, WallTime time);

struct ParticipantMemory {
  /// A participant that is added again under its name starts with an empty memory.
  ParticipantId id{};
  /// The registered prefixes for which the sync has seen a ROA.
  PrefixList seen;
  /// Those of them that have no ROA now.
  std::vector<PrefixTimer> absences;
  /// The addresses that the sync has given to a member, and has yet to enforce.
  RangeSet unenforced;
  /// The prefixes with such addresses, once their traffic is tagged.
  std::vector<PrefixTimer> trials;
  /// The prefixes that an administrator has taken away although they had a ROA.
  PrefixList removed;

  bool operator==(const ParticipantMemory&) const = default;
};

struct SyncMemory {
  AllianceId alliance{};
  std::map<std::string, ParticipantMemory> participants;
  /// The most records that the cache has had for autonomous systems that the file does not list,
  /// and the listed ones at that time, in ascending order.
  std::uint64_t max_foreign_count = 0;
  std::vector<std::uint32_t> listed_asns;
  /// That of the cache's records, and when it last changed.
  std::uint64_t fingerprint = 0;
  WallTime change_time;
  /// The number of the audit log's records that the sync has searched for relaxations.
  std::uint64_t audit_record_count = 0;

  bool operator==(const SyncMemory&) const = default;
};

/// Returns an empty memory if `path` does not exist. Throws `InputError` if it is another file, or
/// that of another alliance.
[[nodiscard]] SyncMemory read_sync_memory(const Path& path, const AllianceId& alliance);
void write_sync_memory(const Path& path, const SyncMemory& memory);

}  // namespace zanmere
