#include "path/next_hop_selector.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

void balance_load(std::span<const NextHopSelector::Candidate> candidates, BootTime now) {
  float load_sum = 0;
  std::size_t ready_count = 0;
  for (const NextHopSelector::Candidate& candidate : candidates) {
    if (candidate.health != Health::kReady) continue;
    load_sum += candidate.quality->get_shedder().get_load(now);
    ++ready_count;
  }
  // A router can be down because of its load, so it sheds flows too.
  for (const NextHopSelector::Candidate& candidate : candidates)
    candidate.quality->update_shed_flows(ready_count > 0 ? load_sum / ready_count : 1, now);
}

}  // namespace

void NextHopSelector::update_candidates(std::span<const Candidate> candidates, BootTime now) {
  if (candidates.size() == 1) candidates = {};
  balance_load(candidates, now);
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
    rating.shed_threshold = quality.get_shedder().get_shed_threshold();
    // Halving the weight of a router that is merely full would overload its siblings in turn.
    if (quality.get_shedder().is_active(now)) rating.weight = kFullWeight;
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
    // Flows that no router accepts are spread over all but the lossier ones, whatever
    // their min_rtt. That happens under general overload, and if this router's own link is lossy.
    const bool is_shed = static_cast<std::uint16_t>(hash >> 16) < rating.shed_threshold;
    const int preference = hash % kFullWeight < rating.weight && !is_shed
                               ? 259 - rating.nearer_count
                               : 2 * !rating.is_lossier + !is_shed;
    const int resend_preference =
        avoided_index == SIZE_MAX ? 0 : 2 * !rating.is_lossier + (index != avoided_index);
    best = std::max(best, {rating.health, resend_preference, preference, hash, index});
  }
  return std::get<4>(best);
}

}  // namespace zanmere
