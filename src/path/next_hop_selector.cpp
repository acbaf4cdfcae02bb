#include "path/next_hop_selector.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "net/ip_packet.h"

namespace zanmere {

void NextHopSelector::update_candidates(std::span<const Candidate> candidates, BootTime now) {
  if (candidates.size() == 1) candidates = {};
  bool has_changed = ratings_.size() != candidates.size();
  ratings_.resize(candidates.size());
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    const PathQuality& quality = *candidate.quality;
    Rating rating{candidate.key, candidate.health,
                  static_cast<std::uint8_t>(quality.get_weight(now))};
    if (quality.is_min_rtt_known()) {
      rating.nearer_count = std::ranges::count_if(candidates, [&](const Candidate& other) {
        return other.health == candidate.health &&
               quality.is_farther_than(other.quality->get_min_rtt(), is_distant(index));
      });
    }
    rating.is_lossier = std::ranges::any_of(candidates, [&](const Candidate& other) {
      return other.health == candidate.health &&
             quality.get_loss_ratio(now) > 4 * other.quality->get_loss_ratio(now) + 0.1;
    });
    has_changed |= std::exchange(ratings_[index], rating) != rating;
  }
  if (!has_changed) return;
  indexes_by_bucket_.resize(candidates.empty() ? 0 : kBucketCount);
  for (std::size_t bucket = 0; bucket < indexes_by_bucket_.size(); ++bucket) {
    indexes_by_bucket_[bucket] = find_best_router(bucket, SIZE_MAX);
  }
}

std::size_t NextHopSelector::find_best_router(std::size_t bucket,
                                              std::size_t avoided_index) const noexcept {
  std::tuple<Health, int, int, std::uint64_t, std::size_t> best{};
  for (std::size_t index = 0; index < ratings_.size(); ++index) {
    const Rating& rating = ratings_[index];
    const std::uint64_t hash = mix_bits(mix_bits(rating.key) + bucket * 0x9e37'79b9'7f4a'7c15);
    // Flows that no router's weight includes are spread over all but the lossier ones, whatever
    // their min_rtt. That happens under general overload, and if this router's own link is lossy.
    const int preference =
        hash % kFullWeight < rating.weight ? 257 - rating.nearer_count : !rating.is_lossier;
    const int resend_preference =
        avoided_index == SIZE_MAX ? 0 : 2 * !rating.is_lossier + (index != avoided_index);
    best = std::max(best, {rating.health, resend_preference, preference, hash, index});
  }
  return std::get<4>(best);
}

}  // namespace zanmere
