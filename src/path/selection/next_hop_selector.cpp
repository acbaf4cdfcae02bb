#include "path/selection/next_hop_selector.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kNoPrimary = UINT8_MAX;

std::uint64_t hash_bucket(std::uint64_t key, std::size_t bucket) {
  return mix_bits(mix_bits(key) + bucket * 0x9e37'79b9'7f4a'7c15);
}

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

/// Returns whether `candidate` has reported congestion, and another router can take its flows. If
/// all are affected, the one whose report was ignored or came first would get every flow.
bool should_follow_report(const NextHopSelector::Candidate& candidate,
                          std::span<const NextHopSelector::Candidate> candidates, BootTime now) {
  return candidate.quality->has_reported_congestion(now) &&
         std::ranges::any_of(candidates, [&](const NextHopSelector::Candidate& other) {
           return other.health == candidate.health && !other.quality->has_any_report(now) &&
                  !other.quality->has_heavy_loss(now);
         });
}

}  // namespace

void NextHopSelector::update_candidates(std::span<const Candidate> candidates, BootTime now) {
  if (candidates.size() == 1) candidates = {};
  balance_load(candidates, now);
  bool has_changed = !std::ranges::equal(ratings_, candidates, {}, &Rating::key, &Candidate::key);
  if (has_changed) assign_primaries(candidates);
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
    const bool follows_report = should_follow_report(candidate, candidates, now);
    rating.is_lossier |= follows_report;
    rating.shed_threshold = quality.get_shedder().get_shed_threshold();
    // Halving the weight of a router that is merely full would overload its siblings in turn.
    // The shedder does not see the congestion of a link beyond that router.
    if (quality.get_shedder().is_active(now) && !follows_report) rating.weight = kFullWeight;
    has_changed |= std::exchange(ratings_[index], rating) != rating;
  }
  if (!has_changed) return;
  indexes_by_bucket_.resize(primaries_by_bucket_.size());
  for (std::size_t bucket = 0; bucket < indexes_by_bucket_.size(); ++bucket) {
    indexes_by_bucket_[bucket] = find_best_router(bucket, SIZE_MAX);
  }
}

void NextHopSelector::assign_primaries(std::span<const Candidate> candidates) {
  primaries_by_bucket_.resize(candidates.empty() ? 0 : kBucketCount, kNoPrimary);
  if (candidates.empty()) return;
  if (ratings_.empty()) multiplier_ = mix_bits(candidates.front().key) | 1;
  const std::size_t quota = kBucketCount / candidates.size();
  std::array<std::uint16_t, kNoPrimary> bucket_counts{};
  for (std::uint8_t& primary : primaries_by_bucket_) {
    if (primary == kNoPrimary) continue;
    const std::size_t index =
        std::ranges::find(candidates, ratings_[primary].key, &Candidate::key) - candidates.begin();
    const bool is_kept = index < candidates.size() && bucket_counts[index] < quota;
    primary = is_kept ? index : kNoPrimary;
    if (is_kept) ++bucket_counts[index];
  }
  for (std::size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (primaries_by_bucket_[bucket] != kNoPrimary) continue;
    std::tuple<bool, std::uint64_t, std::size_t> best{};
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      best = std::max(
          best, {bucket_counts[index] < quota, hash_bucket(candidates[index].key, bucket), index});
    }
    primaries_by_bucket_[bucket] = std::get<2>(best);
    ++bucket_counts[std::get<2>(best)];
  }
}

std::size_t NextHopSelector::find_best_router(std::size_t bucket,
                                              std::size_t avoided_index) const noexcept {
  std::tuple<Health, int, int, bool, std::uint64_t, std::size_t> best{};
  for (std::size_t index = 0; index < ratings_.size(); ++index) {
    const Rating& rating = ratings_[index];
    const std::uint64_t hash = hash_bucket(rating.key, bucket);
    // Flows that no router accepts are spread over all but the lossier ones, whatever
    // their min_rtt. That happens under general overload, and if this router's own link is lossy.
    const bool is_shed = static_cast<std::uint16_t>(hash >> 16) < rating.shed_threshold;
    const int preference = hash % kFullWeight < rating.weight && !is_shed
                               ? 259 - rating.nearer_count
                               : 2 * !rating.is_lossier + !is_shed;
    const int resend_preference =
        avoided_index == SIZE_MAX ? 0 : 2 * !rating.is_lossier + (index != avoided_index);
    const bool is_primary = index == primaries_by_bucket_[bucket];
    best = std::max(best, {rating.health, resend_preference, preference, is_primary, hash, index});
  }
  return std::get<5>(best);
}

}  // namespace zanmere
