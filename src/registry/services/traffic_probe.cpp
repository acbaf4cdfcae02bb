#include "registry/services/traffic_probe.h"

#include <algorithm>
#include <set>

#include "registry/replica/replica_context.h"

namespace zanmere {
namespace {

using std::chrono::milliseconds;

/// A query whose client has left is deleted this long after its deadline.
constexpr std::chrono::seconds kQueryRetentionTime{10};
/// These bound the memory that a faulty replica of the parent or of a child can occupy.
constexpr std::size_t kMaxQueryCount = 64;
constexpr std::size_t kMaxChildEntryCount = 4 * kMaxUnlistedPrefixCount;

/// Keeps the `kMaxChildEntryCount` entries that are most likely to be a subscriber's traffic.
void limit_survey(TrafficSurvey& survey) {
  std::ranges::stable_sort(survey.traffic, {}, [](const UnlistedTraffic& traffic) {
    return std::pair(!traffic.is_source || !traffic.is_destination, traffic.is_protected);
  });
  survey.traffic.resize(std::min(survey.traffic.size(), kMaxChildEntryCount));
  survey.silent_nodes.resize(std::min(survey.silent_nodes.size(), kMaxChildEntryCount));
}

}  // namespace

std::uint64_t TrafficProbe::start_query(const AllianceState& state, const RangeSet& addresses,
                                        BootTime now, Duration timeout) {
  Query& query = queries_[++last_query_id_] = {.timeout = timeout, .deadline = now + timeout};
  const RangeSet unenforced = addresses & state.stages.unenforced;
  for (const Participant& participant : state.participants) {
    const RangeSet ranges = (unenforced & participant.owned) | (unenforced & participant.pending);
    if (ranges.empty()) continue;
    for (const PublicKey& key : participant.replica_keys)
      query.awaited[key] = {participant.name, ranges};
    if (participant.kind != ParticipantKind::kMember) continue;
    for (const Router& router : participant.routers)
      query.awaited[router.descriptor.signing_key] = {router.descriptor.name};
  }
  return last_query_id_;
}

std::optional<TrafficSurvey> TrafficProbe::take_survey(std::uint64_t query_id, BootTime now) {
  const auto entry = queries_.find(query_id);
  if (entry == queries_.end()) return TrafficSurvey{.silent_nodes = {"the registry"}};
  Query& query = entry->second;
  if (!query.awaited.empty() && now < query.deadline) return std::nullopt;
  std::set<std::string> names(query.silent_nodes.begin(), query.silent_nodes.end());
  for (const auto& [key, respondent] : query.awaited) names.insert(respondent.name);
  TrafficSurvey survey{std::move(query.traffic), {names.begin(), names.end()}};
  queries_.erase(entry);
  limit_survey(survey);
  return survey;
}

void TrafficProbe::serve_session(const ReplicaContext& context, ConnectionId connection,
                                 const PublicKey& key, Session& session) const {
  for (auto entry = queries_.upper_bound(session); entry != queries_.end(); ++entry) {
    const auto& [query_id, query] = *entry;
    const auto respondent = query.awaited.find(key);
    if (respondent == query.awaited.end()) continue;
    // A child must answer before this query ends, also if one of its own routers does not.
    const auto timeout = std::chrono::duration_cast<milliseconds>(query.timeout * 3 / 4);
    context.send_message(connection,
                         TrafficRequest{.query_id = query_id,
                                        .addresses = respondent->second.addresses,
                                        .timeout_ms = static_cast<std::uint32_t>(timeout.count())});
  }
  session = last_query_id_;
}

void TrafficProbe::handle_reply(const PublicKey& key, const TrafficReply& reply) {
  const auto entry = queries_.find(reply.query_id);
  if (entry == queries_.end() || !entry->second.awaited.contains(key)) return;
  Query& query = entry->second;
  const Respondent respondent = query.awaited.at(key);
  const bool is_router = respondent.addresses.empty();
  TrafficSurvey survey = reply.survey;
  limit_survey(survey);
  for (UnlistedTraffic& traffic : survey.traffic) traffic.is_below_child = !is_router;
  if (is_router) {
    for (UnlistedTraffic& traffic : survey.traffic) traffic.router = respondent.name;
    query.awaited.erase(key);
  } else {
    // These names reach an administrator's terminal.
    for (const UnlistedTraffic& traffic : survey.traffic) validate_name(traffic.router);
    for (const std::string& name : survey.silent_nodes) validate_name(name);
    std::ranges::move(survey.silent_nodes, std::back_inserter(query.silent_nodes));
    std::erase_if(query.awaited, [&](const auto& other) {
      return other.second.name == respondent.name && !other.second.addresses.empty();
    });
  }
  std::ranges::move(survey.traffic, std::back_inserter(query.traffic));
}

void TrafficProbe::handle_request(const ReplicaContext& context, ConnectionId connection,
                                  const TrafficRequest& request, BootTime now) {
  if (!context.is_leader || queries_.size() >= kMaxQueryCount) return;
  const Duration timeout = std::min<Duration>(milliseconds(request.timeout_ms), kTimeout);
  queries_.at(start_query(context.ledger.state, request.addresses, now, timeout)).parent = {
      connection, request.query_id};
}

BootTime TrafficProbe::poll(const ReplicaContext& context, BootTime now) {
  std::erase_if(queries_, [&](const auto& entry) {
    return entry.second.deadline + kQueryRetentionTime <= now;
  });
  BootTime next_deadline = BootTime::max();
  for (auto next = queries_.begin(); next != queries_.end();) {
    const auto& [query_id, query] = *next++;
    if (now < query.deadline) next_deadline = std::min(next_deadline, query.deadline);
    const auto parent = query.parent;
    if (!parent) continue;
    if (auto survey = take_survey(query_id, now)) {
      context.send_message(parent->first,
                           TrafficReply{.query_id = parent->second, .survey = *std::move(survey)});
    }
  }
  return next_deadline;
}

}  // namespace zanmere
