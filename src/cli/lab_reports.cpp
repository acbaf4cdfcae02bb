#include "cli/lab_reports.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "lab/dpdk_links.h"
#include "lab/member_namespace.h"
#include "lab/status.h"

namespace zanmere {
namespace {

Json make_node_json(const Lab& lab, const NodeReport& report) {
  const LabNode& node = report.node;
  const auto get_endpoint = [&](NodePort port) { return to_string(node.get_endpoint(port)); };
  const auto get_answer = [&](auto field) {
    return report.status ? Json(*report.status.*field) : Json();
  };
  Json fields{{"name", node.name},
              {"kind", to_string(node.kind)},
              {"alliance", node.alliance},
              {"pid", report.pid ? Json(*report.pid) : Json()},
              {"ready", get_answer(&NodeStatus::is_ready)},
              {"config", lab.is_local(node) ? Json(lab.get_config_file(node)) : Json()},
              {"data_directory", lab.is_local(node) ? Json(lab.get_data_directory(node)) : Json()},
              {"metrics", get_endpoint(NodePort::kMetrics)}};
  if (node.kind == NodeKind::kReplica) {
    fields["leader"] = get_answer(&NodeStatus::is_leader);
    return fields;
  }
  fields["outside"] = get_endpoint(NodePort::kOutside);
  fields["peer_count"] = get_answer(&NodeStatus::peer_count);
  fields["forwarded_count"] = get_answer(&NodeStatus::forwarded_count);
  fields["drop_counts"] = get_answer(&NodeStatus::drop_counts);
  if (node.kind == NodeKind::kMember) {
    fields["stage"] =
        report.status && !report.status->stage.empty() ? Json(report.status->stage) : Json();
    fields["would_drop_count"] = get_answer(&NodeStatus::would_drop_count);
    fields["prefixes"] = format_prefixes(node.prefixes);
    fields["inside"] = get_endpoint(NodePort::kInside);
    fields["deliver"] = get_endpoint(NodePort::kDeliver);
    fields["upstream"] = get_endpoint(NodePort::kUpstream);
    if (lab.manifest.settings.use_dpdk) {
      fields["inside_memif"] = lab.is_local(node) ? Json(get_inside_memif(lab, node)) : Json();
    }
  }
  if (has_namespace(lab, node)) {
    fields["namespace"] = get_namespace_name(node);
    for (const Address& address : select_host_addresses(lab, node)) {
      fields["host_addresses"].push_back(to_string(address));
    }
  }
  return fields;
}

std::string describe_condition(const Lab& lab, const NodeReport& report) {
  if (!report.status) return report.pid || !lab.is_local(report.node) ? "no response" : "stopped";
  if (!report.status->is_ready) return "not ready";
  return report.status->is_leader ? "ready, leader" : "ready";
}

std::vector<std::string> make_node_row(const Lab& lab, const NodeReport& report) {
  const LabNode& node = report.node;
  const NodeStatus status = report.status.value_or(NodeStatus());
  const auto format_count = [&](std::uint64_t count) {
    return report.status && node.kind != NodeKind::kReplica ? std::to_string(count) : "-";
  };
  std::uint64_t drop_count = 0;
  for (const auto& [reason, count] : status.drop_counts) drop_count += count;
  return {node.name,
          std::string(to_string(node.kind)),
          node.alliance,
          report.pid ? std::to_string(*report.pid) : "-",
          describe_condition(lab, report),
          format_count(status.peer_count),
          format_count(status.forwarded_count),
          format_count(drop_count),
          to_string(node.get_endpoint(NodePort::kMetrics))};
}

}  // namespace

void print_lab_status(const Lab& lab, const std::vector<LabNode>& nodes, bool use_json) {
  const std::vector<NodeReport> reports = fetch_lab_status(lab, nodes);
  if (use_json) {
    Json document{{"nodes", Json::array()}};
    for (const NodeReport& report : reports)
      document["nodes"].push_back(make_node_json(lab, report));
    print_json(document);
    return;
  }
  Table table{
      {"NAME", "KIND", "ALLIANCE", "PID", "STATUS", "PEERS", "FORWARDED", "DROPPED", "METRICS"}};
  for (const NodeReport& report : reports) table.push_back(make_node_row(lab, report));
  print_table(table);
}

std::string describe_member(const LabNode& member) {
  return fmt::format("{} in alliance {} with {}", member.name, member.alliance,
                     fmt::join(format_prefixes(member.prefixes), ", "));
}

}  // namespace zanmere
