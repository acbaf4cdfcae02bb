#include "forward/filter_stage.h"

#include "filter/filter_table.h"

namespace zanmere {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(100);

bool needs_tag(const Rules& rules, Origin origin, ByteView packet, PacketLabels labels) {
  if (origin == Origin::kHostOutput)
    return rules.classify_host_output(packet, labels).action == Action::kTag;
  return rules.find_ordinary_receiver(kOwnParticipant, labels) < kNoOwner ||
         rules.classify_inside_packet(packet, labels).action == Action::kTag;
}

}  // namespace

[[gnu::flatten]] void FilterStage::find_matches(const BatchContext& context,
                                                const FilterTable& filters, Origin origin,
                                                const PacketGroup& packets) {
  const bool is_from_own_network = origin == Origin::kInside || origin == Origin::kHostOutput;
  matches_.clear();
  matching_packets_.clear();
  for (std::size_t index = 0; index < packets.get_count(); ++index) {
    if (!is_from_own_network && !packets.details[index].is_tagged()) continue;
    const ByteView bytes = packets.bytes[index];
    const std::span candidates = filters.find_candidates(load_destination(bytes));
    if (candidates.empty()) continue;
    if (InstalledRule* rule =
            FilterTable::find_match(candidates, parse_flow_fields(bytes), context.now.boot)) {
      matches_.append_item() = {index, rule};
      matching_packets_.append_item() = bytes;
    }
  }
  if (!is_from_own_network) return;
  if (labels_.size() < matches_.size()) labels_.resize(matches_.size());
  context.table.get_addresses().find_labels(matching_packets_.get_items(), labels_);
}

void FilterStage::drop_matching_packets(const BatchContext& context, const FilterTable& filters,
                                        Origin origin, PacketGroup& packets) {
  find_matches(context, filters, origin, packets);
  if (matches_.empty()) return;
  // All workers share a rule's counter, so one addition covers consecutive matches.
  std::uint64_t uncounted_count = 0;
  for (std::size_t index = 0; index < matches_.size(); ++index) {
    const auto [packet_index, rule] = matches_[index];
    ByteView& bytes = packets.bytes[packet_index];
    const PacketGroup::Details& details = packets.details[packet_index];
    if (details.is_tagged() || needs_tag(context.rules, origin, bytes, labels_[index])) {
      counters_.record_drop(DropReason::kFiltered, !details.is_tagged(), context.now, bytes, [&] {
        return packets.get_input_interface(origin, matches_[index].packet_index);
      });
      if (details.is_tagged()) report_match(filters, context.now.boot, rule->id, *details.sender);
      bytes = {};
      ++uncounted_count;
    }
    if (index + 1 == matches_.size() || matches_[index + 1].rule != rule)
      rule->dropped_count.fetch_add(std::exchange(uncounted_count, 0), std::memory_order_relaxed);
  }
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < packets.get_count(); ++index) {
    if (packets.bytes[index].empty()) continue;
    packets.bytes[kept_count] = packets.bytes[index];
    packets.details[kept_count++] = packets.details[index];
  }
  packets.remove_packets_from(kept_count);
}

void FilterStage::report_match(const FilterTable& filters, BootTime now, std::uint64_t rule_id,
                               const Neighbor& sender) {
  const std::uint16_t interval = now.time_since_epoch() / kReportInterval;
  const auto [side, router] = sender.get_key();
  // The hash changes with the interval, so a sender that ignores its rule hides no other for long.
  const std::uint64_t hash =
      mix_bits(mix_bits(rule_id << 16 | interval) + 2 * static_cast<std::uint64_t>(router) +
               static_cast<int>(side));
  if (std::exchange(report_intervals_[hash % report_intervals_.size()], interval) != interval)
    filters.get_match_queues().push_match(worker_index_, {rule_id, {side, router}});
}

}  // namespace zanmere
