#include "router/unlisted_traffic.h"

#include <algorithm>

#include "rules/rules.h"

namespace zanmere {
namespace {

/// Returns whether a packet between `address` and a non-member passes only because of a trial. The
/// result does not depend on the router's present lease.
bool is_unlisted(const AddressTable& table, const Address& address, bool is_source, Instant now) {
  const Authorization authorization{BootTime::max(), now.get_wall_offset()};
  const Rules rules(table, authorization, now);
  const Address other{address.family};
  const Bytes packet =
      is_source ? make_empty_packet(address, other) : make_empty_packet(other, address);
  const PacketLabels labels = table.find_labels(packet);
  return (is_source ? rules.classify_inside_packet(packet, labels)
                    : rules.classify_bare_packet(packet, labels))
      .would_drop;
}

}  // namespace

UnlistedTrafficTracker::UnlistedTrafficTracker(const Path& data_directory, BootTime now)
    : records_{{{true, &DropRecorder::unlisted_sources,
                 AddressFile(data_directory / "unlisted-sources")},
                {false, &DropRecorder::unlisted_destinations,
                 AddressFile(data_directory / "unlisted-destinations")}}} {
  for (Records& records : records_) {
    for (const Address& address : records.file.load_addresses())
      records.entries[get_enclosing_prefix(address)] = {address, 1, now};
  }
}

void UnlistedTrafficTracker::collect_samples(std::span<const ForwardingCounters> counters,
                                             const AddressTable& table, Instant now) {
  for (auto& [are_sources, sampler, file, entries] : records_) {
    std::vector<Address> samples;
    for (const ForwardingCounters& worker : counters) (worker.*sampler).take_addresses(samples);
    for (const Address& address : samples) {
      Entry& entry =
          entries.try_emplace(get_enclosing_prefix(address), Entry{address}).first->second;
      // The first address stays while it is unlisted, so that steady traffic causes no write.
      if (!is_unlisted(table, entry.address, are_sources, now)) entry.address = address;
      ++entry.sample_count;
      entry.last_time = now.boot;
    }
    std::erase_if(entries, [&](const auto& item) {
      return item.second.last_time + kRetentionTime <= now.boot;
    });
    if (entries.size() > kMaxPrefixCount) {
      std::vector<std::pair<Prefix, Entry>> ranked(entries.begin(), entries.end());
      std::ranges::sort(ranked, std::greater{}, [](const auto& item) {
        return std::pair(item.second.sample_count, item.second.last_time);
      });
      entries = {ranked.begin(), ranked.begin() + kMaxPrefixCount};
    }
    std::set<Address> addresses;
    for (const auto& [prefix, entry] : entries) addresses.insert(entry.address);
    file.store_addresses(addresses);
  }
}

std::vector<UnlistedTraffic> UnlistedTrafficTracker::list_traffic(const AddressTable& table,
                                                                  Instant now) const {
  std::map<Prefix, std::pair<UnlistedTraffic, std::uint64_t>> counted_traffic;
  for (const Records& records : records_) {
    for (const auto& [prefix, entry] : records.entries) {
      if (!is_unlisted(table, entry.address, records.are_sources, now)) continue;
      auto& [traffic, sample_count] = counted_traffic[prefix];
      traffic.prefix = prefix;
      (records.are_sources ? traffic.is_source : traffic.is_destination) = true;
      traffic.is_protected = table.find_class(entry.address).protection != Protection::kNone;
      sample_count += entry.sample_count;
    }
  }
  // A spoofed source gets no replies, so traffic in both directions comes first.
  std::multimap<std::pair<bool, std::uint64_t>, UnlistedTraffic, std::greater<>> ranked;
  for (const auto& [prefix, item] : counted_traffic)
    ranked.emplace(std::pair(item.first.is_source && item.first.is_destination, item.second),
                   item.first);
  std::vector<UnlistedTraffic> result;
  for (const auto& [rank, traffic] : ranked) {
    if (result.size() == kMaxUnlistedPrefixCount) break;
    result.push_back(traffic);
  }
  return result;
}

}  // namespace zanmere
