#include "diagnosis/drop_summary.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "tag/header.h"
#include "tag/stamp.h"

namespace zanmere {
namespace {

// A key is the first 56 bits of a prefix, these flags and the reason.
constexpr std::uint64_t kIpv6Flag = 0x80;
constexpr std::uint64_t kInsideFlag = 0x40;
/// Always set, so that no key is 0.
constexpr std::uint64_t kKeyFlag = 0x20;
constexpr std::uint64_t kDetailMask = 0xff;
static_assert(kDropLabels.size() <= kKeyFlag);

/// A group is listed if its count is certain to within one part in this many.
constexpr std::uint64_t kErrorRatio = 20;
/// A group that has stayed in a sketch for this many packets is no sampling noise.
constexpr std::uint64_t kSignificantCount = 32;
/// The bounds of a sampled count lie this many standard deviations from its estimate.
constexpr double kDeviationCount = 5;

/// By `DropGrouping`, for IPv4 and IPv6.
constexpr std::uint8_t kPrefixLengths[][2] = {{24, 48}, {16, 32}, {32, 56}, {16, 32}};

std::uint8_t get_prefix_length(std::uint64_t key, DropGrouping grouping) {
  return kPrefixLengths[static_cast<std::size_t>(grouping)][(key & kIpv6Flag) / kIpv6Flag];
}

std::uint64_t shorten_key(std::uint64_t key, DropGrouping grouping) {
  return key & (UINT64_MAX << (64 - get_prefix_length(key, grouping)) | kDetailMask);
}

DropGrouping get_block_grouping(DropGrouping grouping) {
  return static_cast<DropGrouping>(static_cast<unsigned>(grouping) | 1);
}

DropGrouping get_fine_grouping(DropGrouping grouping) {
  return static_cast<DropGrouping>(static_cast<unsigned>(grouping) & ~1U);
}

Prefix decode_prefix(std::uint64_t key, DropGrouping grouping) {
  return {(key & kIpv6Flag) != 0 ? Address{Family::kIpv6, Uint128{key & ~kDetailMask} << 64}
                                 : Address{Family::kIpv4, key >> 32},
          get_prefix_length(key, grouping)};
}

}  // namespace

ByteView skip_tag_header(ByteView bytes) noexcept {
  constexpr std::size_t kOffset = kTagHeaderSize + kStampSize;
  const bool is_data = bytes.size() > kOffset && DatagramType{bytes[0]} == DatagramType::kData;
  return is_data ? bytes.subspan(kOffset) : bytes;
}

// `calloc` leaves the pages untouched, so a thread that drops little uses little memory.
DropSummary::DropSummary() : memory_(std::calloc(1, sizeof(Sketches) + kCacheLineSize), std::free) {
  void* start = memory_.get();
  if (start == nullptr) throw std::bad_alloc();
  std::size_t size = sizeof(Sketches) + kCacheLineSize;
  sketches_ = static_cast<Sketches*>(std::align(kCacheLineSize, sizeof(Sketches), start, size));
}

std::uint32_t DropSummary::draw_weight(Sampler& sampler, BootTime now) noexcept {
  if (now >= sampler.interval_end_time) {
    sampler.interval_end_time = now + kInterval;
    sampler.exact_count = 0;
  }
  const std::optional position = std::exchange(sampler.position, std::nullopt);
  if (position) sampler.skip_count = kSampleWeight - 1 - *position;
  sampler.exact_count += !position;
  if (sampler.exact_count >= kExactCount) {
    // A fixed position would miss a source that sends at a multiple of the sampling period.
    sampler.position = mix_bits(++draw_count_) % kSampleWeight;
    sampler.skip_count += *sampler.position;
  }
  return position ? kSampleWeight : 1;
}

[[gnu::flatten]] void DropSummary::record_packet(DropReason reason, bool is_from_inside,
                                                 ByteView bytes, std::uint32_t weight) noexcept {
  if (is_reset_requested_) [[unlikely]] {
    for (FrequencySketch& sketch : *sketches_) sketch.clear();
    std::fill(sampled_counts_.begin(), sampled_counts_.end(), 0);
    is_reset_requested_ = false;
  }
  if (weight > 1) {
    auto& count = sampled_counts_[static_cast<std::size_t>(reason)];
    count.store(count.load(std::memory_order_relaxed) + weight, std::memory_order_relaxed);
  }
  bytes = skip_tag_header(bytes);
  if (measure_packet(bytes) == 0) return;

  using boost::endian::load_big_u64;
  const bool is_ipv4 = bytes[0] >> 4 == 4;
  const std::uint64_t details = kKeyFlag | (is_ipv4 ? 0 : kIpv6Flag) |
                                (is_from_inside ? kInsideFlag : 0) |
                                static_cast<std::uint64_t>(reason);
  const std::uint64_t source = load_big_u64(&bytes[is_ipv4 ? 12 : 8]);
  const std::uint64_t destination = is_ipv4 ? source << 32 : load_big_u64(&bytes[24]);
  add_key(DropGrouping::kSource, (source & ~kDetailMask) | details, weight);
  add_key(DropGrouping::kDestination, (destination & ~kDetailMask) | details, weight);
}

void DropSummary::add_key(DropGrouping grouping, std::uint64_t key, std::uint32_t weight) noexcept {
  const KeyCount replaced = get_sketch(grouping).add_count(shorten_key(key, grouping), weight);
  if (replaced.count == 0) return;
  const DropGrouping block = get_block_grouping(grouping);
  get_sketch(block).add_count(shorten_key(replaced.key, block), replaced.count);
}

std::uint64_t DropSummary::get_sampled_count(DropReason reason) const noexcept {
  return is_reset_requested_ ? 0 : sampled_counts_[static_cast<std::size_t>(reason)].load();
}

std::vector<DropGroup> DropSummary::list_largest_groups(std::vector<const DropSummary*> summaries,
                                                        DropGrouping grouping,
                                                        std::size_t max_group_count) {
  std::erase_if(summaries, [](const auto* summary) { return summary->is_reset_requested_.load(); });
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> counts;
  const auto add_counts = [&](const FrequencySketch& sketch) {
    for (const auto& [key, count] : sketch.list_counts())
      counts[shorten_key(key, grouping)] += count;
  };
  const DropGrouping fine_grouping = get_fine_grouping(grouping);
  for (const DropSummary* summary : summaries) {
    // In this order, a count that moves to the block meanwhile is not read twice.
    add_counts(summary->get_sketch(grouping));
    if (grouping != fine_grouping) add_counts(summary->get_sketch(fine_grouping));
  }
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranking(counts.begin(), counts.end());
  std::ranges::sort(ranking, {},
                    [](const auto& entry) { return std::pair(~entry.second, entry.first); });

  std::vector<DropGroup> groups;
  for (const auto& [key, count] : ranking) {
    if (groups.size() == max_group_count) break;
    const auto reason = static_cast<DropReason>(key % kKeyFlag);
    std::uint64_t error = 0;
    std::uint64_t sampled_count = 0;
    for (const DropSummary* summary : summaries) {
      error += summary->get_sketch(grouping).get_max_error(key);
      sampled_count += summary->get_sampled_count(reason);
    }
    // The variance of a sampled count is at most its value times the weight.
    const auto margin = static_cast<std::uint64_t>(
        kDeviationCount * std::sqrt(kSampleWeight * std::min(count + error, sampled_count)));
    const std::uint64_t min_count = count - std::min(count, margin);
    if (min_count == 0 || (min_count < kSignificantCount && min_count < error * kErrorRatio))
      continue;
    groups.push_back({decode_prefix(key, grouping), reason, (key & kInsideFlag) != 0, min_count,
                      count + error + margin});
  }
  return groups;
}

}  // namespace zanmere
