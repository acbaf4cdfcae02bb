#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "path/stream/path_quality.h"

namespace zanmere {

enum class Health : std::uint8_t {
  kDown,     ///< Does not acknowledge, or has never done so.
  kUnready,  ///< Acknowledges, but asks for no traffic, and may refuse packets.
  kDrained,  ///< Forwards, but is drained or has a key that is not settled.
  kReady,
};

/// Divides flows among the routers of one participant, so that a change moves only the flows that
/// must move (journal/design/border-selection.md). It prefers the best health, then a router that
/// has given up the flow neither for loss nor for load, and then the nearest ones.
///
/// Each router is the primary of an equal number of hash buckets. A tie goes to the bucket's
/// primary, and otherwise rendezvous hashing decides it.
class NextHopSelector {
 public:
  struct Candidate {
    /// Identifies the router, and differs between senders.
    std::uint64_t key = 0;
    Health health = Health::kDown;
    PathQuality* quality = nullptr;
  };

  /// Also updates the candidates' shed flows. Requires at most 255 candidates. Allocates only if
  /// their number grows.
  void update_candidates(std::span<const Candidate> candidates, BootTime now);

  /// Returns the index of a candidate.
  [[nodiscard]] std::size_t select_router(std::uint32_t flow_hash) const noexcept {
    return indexes_by_bucket_.empty() ? 0 : indexes_by_bucket_[get_bucket(flow_hash)];
  }
  /// Returns `avoided_index` only if no other candidate is as healthy and loses as little.
  [[nodiscard]] std::size_t select_other_router(std::uint32_t flow_hash,
                                                std::size_t avoided_index) const noexcept {
    return find_best_router(get_bucket(flow_hash), avoided_index);
  }
  /// Returns whether the candidate is passed over for its min_rtt.
  [[nodiscard]] bool is_distant(std::size_t index) const noexcept {
    return index < ratings_.size() && ratings_[index].nearer_count > 0;
  }

 private:
  static constexpr std::size_t kBucketCount = 1024;

  struct Rating {
    std::uint64_t key = 0;
    Health health = Health::kDown;
    std::uint8_t weight = 0;
    /// The number of equally healthy routers that are clearly nearer.
    std::uint8_t nearer_count = 0;
    /// It loses far more than an equally healthy router.
    bool is_lossier = false;
    std::uint16_t shed_threshold = 0;

    bool operator==(const Rating&) const = default;
  };

  [[nodiscard]] std::size_t get_bucket(std::uint32_t flow_hash) const noexcept {
    return std::uint32_t{flow_hash * multiplier_} * kBucketCount >> 32;
  }
  /// Reassigns only the buckets of former routers, and those that exceed a router's quota. Requires
  /// that `ratings_` still describes the previous candidates.
  void assign_primaries(std::span<const Candidate> candidates);
  [[nodiscard]] std::size_t find_best_router(std::size_t bucket,
                                             std::size_t avoided_index) const noexcept;

  /// Odd, and differs between senders. The flows that one border gets would otherwise fill only a
  /// few buckets of its own selector.
  std::uint32_t multiplier_ = 1;
  /// All are empty for a single candidate.
  std::vector<std::uint8_t> indexes_by_bucket_;
  std::vector<std::uint8_t> primaries_by_bucket_;
  std::vector<Rating> ratings_;
};

}  // namespace zanmere
