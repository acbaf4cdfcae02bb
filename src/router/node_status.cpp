#include "router/node_status.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "platform/http_client.h"
#include "registry/replica/replica_service.h"
#include "router/diagnosis.h"
#include "router/router_status.h"
#include "service/service.h"

namespace zanmere {
namespace {

void read_sample(const nlohmann::json& sample, NodeStatus& status) {
  const auto& name = sample.at("name").get_ref<const std::string&>();
  const double value = sample.at("value");
  if (name == kReadyMetric) status.is_ready = value != 0;
  if (name == kReloadCountMetric) status.reload_count = value;
  if (name == kReloadFailedMetric) status.has_reload_failed = value != 0;
  if (name == kConfigChecksumMetric) status.config_checksum = value;
  if (name == kLeaderMetric) status.is_leader = value != 0;
  if (name == kPeerMetric) status.peer_count = value;
  if (name == kForwardedMetric) status.forwarded_count = value;
  if (name == kWouldDropMetric) status.would_drop_count += static_cast<std::uint64_t>(value);
  if (name == kDroppedMetric) status.drop_counts.emplace(sample.at("labels").at("reason"), value);
  if (name == kStageMetric) status.stage = sample.at("labels").at("stage");
}

NodeStatus parse_metrics(const std::string& text) {
  NodeStatus status;
  for (const nlohmann::json& sample : nlohmann::json::parse(text)) read_sample(sample, status);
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
    requests.push_back({query.metrics, std::string(kJsonMetricsPath)});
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
