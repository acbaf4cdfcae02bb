#pragma once

#include <map>

#include "control/traffic_messages.h"
#include "diagnosis/forwarding_counters.h"
#include "router/address_file.h"
#include "rules/address_table.h"

namespace zanmere {

/// Remembers the addresses that have passed a member's router only because its network is on trial,
/// so that `prefix enforce` can name them. They are stored, because a member usually restarts or
/// reloads its routers just before that command.
class UnlistedTrafficTracker {
 public:
  /// An address is forgotten when it has had no packet for this long, counted from the start.
  static constexpr std::chrono::hours kRetentionTime{24};
  /// For each direction. The prefix with the fewest samples yields to a new one.
  static constexpr std::size_t kMaxPrefixCount = 1'024;

  UnlistedTrafficTracker(const Path& data_directory, BootTime now);

  /// Takes the samples of the workers' `counters`. Call it every few seconds.
  void collect_samples(std::span<const ForwardingCounters> counters, const AddressTable& table,
                       Instant now);
  /// Returns the most active prefixes that `table` would still drop after an enforcement.
  [[nodiscard]] std::vector<UnlistedTraffic> list_traffic(const AddressTable& table,
                                                          Instant now) const;

 private:
  struct Entry {
    Address address;
    std::uint64_t sample_count = 0;
    BootTime last_time;
  };
  /// The records of sources or of destinations.
  struct Records {
    bool are_sources;
    UnlistedSampler DropRecorder::*sampler;
    AddressFile file;
    /// By `get_enclosing_prefix`.
    std::map<Prefix, Entry> entries;
  };

  std::array<Records, 2> records_;
};

}  // namespace zanmere
