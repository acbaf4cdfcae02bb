#include "lab/status.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/search.h"
#include "lab/parallel.h"
#include "lab/processes.h"
#include "lab/registries.h"
#include "lab/topology.h"
#include "platform/clock.h"
#include "platform/http_client.h"
#include "router/state_cache.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQueryTimeout = 2s;
constexpr Duration kPollInterval = 100ms;
/// Time between progress reports, each of which also asks the registries about the unready nodes.
constexpr Duration kReportInterval = 4s;

/// Returns the member's prefixes in the state on its router's disk, if that is intact.
std::optional<std::vector<Prefix>> read_stored_prefixes(const Lab& lab, const LabNode& node) try {
  const Path state_file = get_state_file(lab.get_data_directory(node), Side::kUpper);
  const SignedStatePointer stored = decode_state_file(as_bytes(read_file(state_file)));
  const Participant* member = stored->state.find_participant(node.name);
  return member != nullptr ? std::optional(member->prefixes.to_vector()) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

void require_process(const Lab& lab, const LabNode& node) {
  if (find_process(lab, node)) return;
  const std::string log = boost::trim_copy(read_file(lab.get_log_file(node)));
  throw std::runtime_error(fmt::format("node {} has exited; {} ends with: {}", node.name,
                                       lab.get_log_file(node).string(),
                                       log.substr(log.rfind('\n') + 1)));
}

/// Erases the nodes that are ready, and returns a description of one that is not.
std::string erase_ready_nodes(const Lab& lab, std::vector<LabNode>& nodes) {
  std::vector<HttpRequest> requests;
  requests.reserve(nodes.size());
  for (const LabNode& node : nodes) {
    requests.push_back({node.get_endpoint(NodePort::kMetrics), "/readyz"});
  }
  const auto responses = fetch_responses(requests, kQueryTimeout);
  std::vector<LabNode> unready_nodes;
  std::string wait_reason;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<HttpResponse>& response = responses[index];
    if (response && response->status == HttpStatus::kOk) continue;
    if (!response) require_process(lab, nodes[index]);
    wait_reason = fmt::format("{} ({})", nodes[index].name,
                              response ? boost::trim_copy(response->body) : "no response");
    unready_nodes.push_back(std::move(nodes[index]));
  }
  nodes = std::move(unready_nodes);
  return wait_reason;
}

bool is_registered(const LabNode& node, const AllianceState& state) {
  if (node.kind == NodeKind::kReplica) {
    return find_by(state.replicas, &ServerAddress::endpoint, node.get_endpoint(NodePort::kControl));
  }
  return std::ranges::any_of(state.participants, [&](const Participant& participant) {
    return find_by(
        participant.routers, [](const Router& router) { return router.descriptor.name; },
        node.name);
  });
}

/// Erases the nodes that were removed, revoked or replaced, or whose alliance was removed.
void erase_unregistered_nodes(const Registries& registries, std::vector<LabNode>& nodes) {
  std::set<std::string> alliances;
  for (const LabNode& node : nodes) {
    std::ranges::copy(list_ancestor_paths(node.alliance),
                      std::inserter(alliances, alliances.end()));
  }
  const AllianceStates states =
      registries.read_states({alliances.begin(), alliances.end()}, RangeSet());
  std::erase_if(nodes, [&](const LabNode& node) {
    return !states.contains(node.alliance) || !is_registered(node, states.at(node.alliance)) ||
           (node.kind == NodeKind::kBorder &&
            !is_registered(node, states.at(get_parent_alliance(node.alliance))));
  });
}

}  // namespace

std::vector<NodeReport> fetch_lab_status(const Lab& lab, std::vector<LabNode> nodes) {
  std::vector<NodeQuery> queries;
  for (const LabNode& node : nodes) {
    queries.push_back({.metrics = node.get_endpoint(NodePort::kMetrics)});
    if (node.kind == NodeKind::kMember && lab.is_local(node)) {
      queries.back().member_data_directory = lab.get_data_directory(node);
    }
  }
  const auto statuses = fetch_node_statuses(queries, kQueryTimeout);
  std::vector<NodeReport> reports(nodes.size());
  run_in_parallel(nodes.size(), [&](std::size_t index) {
    LabNode& node = nodes[index];
    const std::optional<NodeStatus>& status = statuses[index];
    if (queries[index].member_data_directory) {
      const auto prefixes =
          status && status->prefixes ? status->prefixes : read_stored_prefixes(lab, node);
      node.prefixes = prefixes.value_or(node.prefixes);
    }
    reports[index] = {node, find_process(lab, node), status};
  });
  return reports;
}

void wait_until_ready(const Lab& lab, std::vector<LabNode> nodes, Duration timeout,
                      const ProgressReporter& report_progress) {
  const Registries registries(lab, timeout);
  const std::size_t node_count = nodes.size();
  BootTime report_time = read_clocks().boot + kReportInterval;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string wait_reason = erase_ready_nodes(lab, nodes);
    if (nodes.empty()) return;
    const std::string summary = fmt::format("{} of {} nodes are not ready, such as {}",
                                            nodes.size(), node_count, wait_reason);
    if (registries.get_remaining_time() == Duration::zero()) throw IncompleteError(summary);
    if (read_clocks().boot >= report_time) {
      report_progress(summary);
      erase_unregistered_nodes(registries, nodes);
      report_time = read_clocks().boot + kReportInterval;
    }
  }
}

}  // namespace zanmere
