#include "procedures/roa_index.h"

#include <algorithm>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

constexpr auto kGetKey = [](const RouteOrigin& origin) {
  return std::tie(origin.prefix, origin.asn);
};

}  // namespace

RoaIndex::RoaIndex(std::vector<RouteOrigin> origins) : by_prefix_(std::move(origins)) {
  std::ranges::sort(by_prefix_, {}, kGetKey);
  by_prefix_.erase(std::unique(by_prefix_.begin(), by_prefix_.end()), by_prefix_.end());
  by_asn_ = by_prefix_;
  std::ranges::stable_sort(by_asn_, {}, &RouteOrigin::asn);
}

std::span<const RouteOrigin> RoaIndex::find_rows(std::uint32_t asn) const {
  return std::ranges::equal_range(by_asn_, asn, {}, &RouteOrigin::asn);
}

ImportSource RoaIndex::select_source(const SyncParticipant& participant) const {
  ImportOptions options{.ignored_prefixes = participant.ignored_prefixes};
  std::vector<Prefix> own_prefixes;
  for (const std::uint32_t asn : participant.asns) {
    const std::span rows = find_rows(asn);
    if (!rows.empty()) options.asns.push_back(asn);
    for (const RouteOrigin& row : rows) own_prefixes.push_back(row.prefix);
  }
  // Only the records inside the participant's addresses can affect its import.
  PrefixFile file;
  for (const Prefix& block : RangeSet(own_prefixes).to_prefixes()) {
    for (auto row = std::ranges::lower_bound(by_prefix_, block, {}, &RouteOrigin::prefix);
         row != by_prefix_.end() && block.contains(row->prefix); ++row)
      file.origins.push_back(*row);
  }
  return select_import_source(file, options, {});
}

std::vector<RouteOrigin> RoaIndex::list_differences(const RoaIndex& other) const {
  std::vector<RouteOrigin> differences;
  std::ranges::set_symmetric_difference(by_prefix_, other.by_prefix_,
                                        std::back_inserter(differences), {}, kGetKey, kGetKey);
  return differences;
}

std::uint64_t RoaIndex::compute_fingerprint() const {
  std::uint64_t fingerprint = 0;
  for (const auto& [asn, prefix, expiry_time] : by_prefix_) {
    const Uint128 value = prefix.address.value;
    fingerprint = mix_bits(fingerprint + static_cast<std::uint64_t>(value ^ value >> 64));
    fingerprint = mix_bits(fingerprint + (std::uint64_t{asn} << 8 | prefix.length));
  }
  return fingerprint;
}

}  // namespace zanmere
