#pragma once

#include <span>
#include <vector>

#include "config/sync_config.h"
#include "procedures/import_source.h"

namespace zanmere {

/// The records of an RPKI cache, sorted so that one participant costs only the time for its own.
class RoaIndex {
 public:
  explicit RoaIndex(std::vector<RouteOrigin> origins);

  /// Returns what an import of all records would select. It is empty if `participant` has no ROA.
  [[nodiscard]] ImportSource select_source(const SyncParticipant& participant) const;

  /// Returns the records that only one of the two indexes has.
  [[nodiscard]] std::vector<RouteOrigin> list_differences(const RoaIndex& other) const;

  /// Records that differ only in their maximum length count once.
  [[nodiscard]] std::size_t get_record_count() const { return by_prefix_.size(); }
  [[nodiscard]] std::size_t count_records(std::uint32_t asn) const { return find_rows(asn).size(); }
  /// Returns a hash of the records that does not depend on their order.
  [[nodiscard]] std::uint64_t compute_fingerprint() const;

 private:
  [[nodiscard]] std::span<const RouteOrigin> find_rows(std::uint32_t asn) const;

  std::vector<RouteOrigin> by_prefix_;
  std::vector<RouteOrigin> by_asn_;
};

}  // namespace zanmere
