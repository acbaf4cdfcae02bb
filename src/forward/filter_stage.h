#pragma once

#include "forward/packet_group.h"
#include "path/forwarder_context.h"

namespace zanmere {

struct InstalledRule;

/// The pipeline's stage that applies a `FilterTable`. It runs only while the router has one.
class FilterStage {
 public:
  /// `counters` must outlive the stage.
  FilterStage(std::size_t worker_index, ForwardingCounters& counters)
      : worker_index_(worker_index), counters_(counters) {}

  /// Removes from `packets` those that match a rule, and that have a tag or would get one. Nothing
  /// that a peer controls, such as a flag of the stamp, exempts a packet.
  void drop_matching_packets(const BatchContext& context, const FilterTable& filters, Origin origin,
                             PacketGroup& packets);

 private:
  struct Match {
    std::size_t packet_index;
    InstalledRule* rule;
  };

  /// Fills the three lists. Only packets from the own network get labels.
  void find_matches(const BatchContext& context, const FilterTable& filters, Origin origin,
                    const PacketGroup& packets);
  /// Tells the control thread about `sender`, at a limited rate.
  void report_match(const FilterTable& filters, BootTime now, std::uint64_t rule_id,
                    const Neighbor& sender);

  std::size_t worker_index_;
  ForwardingCounters& counters_;
  /// The packets of one group that match a rule.
  BatchArray<Match> matches_;
  BatchArray<ByteView> matching_packets_;
  std::vector<PacketLabels> labels_;
  /// By a hash of rule and sender: the number of the last interval in which a match was reported.
  std::array<std::uint16_t, 1024> report_intervals_{};
};

}  // namespace zanmere
