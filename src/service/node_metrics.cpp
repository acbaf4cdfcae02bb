#include "service/node_metrics.h"

namespace zanmere {
namespace {

void add_traffic_metrics(Metrics& metrics, const char* direction, const TrafficCount& count) {
  const Metrics::Labels labels{{"direction", direction}};
  metrics.add_sample("zanmere_control_messages_total", "Control messages.", count.message_count,
                     labels);
  metrics.add_sample("zanmere_control_bytes_total", "Bytes of control messages, before TLS.",
                     count.byte_count, labels);
}

}  // namespace

void add_transport_metrics(Metrics& metrics, const TransportStatistics& statistics) {
  add_traffic_metrics(metrics, "sent", statistics.sent);
  add_traffic_metrics(metrics, "received", statistics.received);
  metrics.add_sample("zanmere_control_connections", "Control connections with known peers.",
                     statistics.admitted_count);
  metrics.add_sample("zanmere_control_unadmitted_connections",
                     "Control connections whose client has not proved a known key.",
                     statistics.unadmitted_count);
  metrics.add_sample("zanmere_control_refused_connections_total",
                     "Control connections that ended before the client proved a known key.",
                     statistics.refused_count);
}

void add_alliance_state_metrics(Metrics& metrics, const AllianceState& state,
                                const Metrics::Labels& labels) {
  metrics.add_sample("zanmere_state_incarnation", "Incarnation of the alliance state in use.",
                     state.version.incarnation, labels);
  metrics.add_sample("zanmere_state_revision", "Revision of the alliance state in use.",
                     state.version.revision, labels);
  metrics.add_sample("zanmere_active_version", "Active protocol version of the alliance.",
                     state.active_version, labels);
  metrics.add_sample("zanmere_protected_ranges", "Address ranges in the protected set.",
                     state.protected_ranges.get_range_count(), labels);
}

}  // namespace zanmere
