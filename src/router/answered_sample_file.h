#pragma once

#include <future>
#include <set>

#include "net/address.h"
#include "platform/files.h"
#include "platform/log.h"

namespace zanmere {

/// Stores `InsideRouteTracker::get_answered_samples`, so that a DPDK router that starts behind a
/// discard route can tell it from an edge router that never answers. A wrong file costs a hop.
class AnsweredSampleFile {
 public:
  explicit AnsweredSampleFile(const Path& data_directory) : path_(data_directory / "probes") {}

  /// A damaged file counts as empty.
  [[nodiscard]] std::set<Address> load_samples();
  /// Never waits for the disk. Call it every few seconds, which also repeats a failed write.
  void store_samples(const std::set<Address>& samples);

 private:
  Path path_;
  std::set<Address> stored_samples_;
  TransitionLog log_;
  /// The samples that a write has stored.
  std::future<std::set<Address>> write_result_;
};

}  // namespace zanmere
