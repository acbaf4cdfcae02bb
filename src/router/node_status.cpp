#include "router/node_status.h"

#include <charconv>
#include <sstream>

#include "platform/http_client.h"
#include "registry/replica_service.h"
#include "router/diagnosis.h"
#include "router/router_status.h"
#include "service/service.h"

namespace zanmere {
namespace {

/// Reads a line such as `name{label="text"} 1`, and ignores comments and other metrics.
void read_sample(std::string_view line, NodeStatus& status) {
  const std::string_view name = line.substr(0, line.find_first_of("{ "));
  double value = 0;
  std::from_chars(line.data() + (line.rfind(' ') + 1), line.data() + line.size(), value);
  if (name == kReadyMetric) status.is_ready = value != 0;
  if (name == kReloadCountMetric) status.reload_count = value;
  if (name == kReloadFailedMetric) status.has_reload_failed = value != 0;
  if (name == kLeaderMetric) status.is_leader = value != 0;
  if (name == kPeerMetric) status.peer_count = value;
  if (name == kForwardedMetric) status.forwarded_count = value;
  if (name == kWouldDropMetric) status.would_drop_count += static_cast<std::uint64_t>(value);
  std::string_view label = line.substr(line.find('"') + 1);
  label = label.substr(0, label.find('"'));
  if (name == kDroppedMetric) status.drop_counts.emplace(label, value);
  if (name == kStageMetric) status.stage = label;
}

NodeStatus parse_metrics(const std::string& text) {
  NodeStatus status;
  std::istringstream input(text);
  for (std::string line; std::getline(input, line);) read_sample(line, status);
  return status;
}

std::vector<Prefix> parse_prefix_lines(const std::string& text) {
  std::vector<Prefix> prefixes;
  std::istringstream input(text);
  for (std::string line; std::getline(input, line);) prefixes.push_back(parse_prefix(line));
  return prefixes;
}

bool is_successful(const std::optional<HttpResponse>& response) {
  return response && response->status == HttpStatus::kOk;
}

}  // namespace

std::vector<std::optional<NodeStatus>> fetch_node_statuses(const std::vector<NodeQuery>& queries,
                                                           Duration timeout) {
  std::vector<HttpRequest> requests;
  for (const NodeQuery& query : queries) {
    requests.push_back({query.metrics, "/metrics"});
    if (!query.member_data_directory) continue;
    requests.push_back(
        {get_diagnosis_socket(*query.member_data_directory), std::string(kPrefixesTarget)});
  }
  const auto responses = fetch_responses(requests, timeout);

  std::vector<std::optional<NodeStatus>> statuses;
  auto next_response = responses.begin();
  for (const NodeQuery& query : queries) {
    std::optional<NodeStatus>& status = statuses.emplace_back();
    const auto& metrics = *next_response++;
    if (is_successful(metrics)) status = parse_metrics(metrics->body);
    if (!query.member_data_directory) continue;
    const auto& prefixes = *next_response++;
    if (status && is_successful(prefixes)) status->prefixes = parse_prefix_lines(prefixes->body);
  }
  return statuses;
}

}  // namespace zanmere
