#include "registry/services/health_probe.h"

#include "base/search.h"

namespace zanmere {
namespace {

/// A query whose client has left is deleted this long after its deadline.
constexpr std::chrono::seconds kQueryRetentionTime{10};

bool may_read_health(const AllianceState& state, const PublicKey& client_key,
                     const Participant& participant) {
  const auto* administrator = find_by(state.administrators, &Administrator::key, client_key);
  return administrator != nullptr &&
         (!administrator->participant || administrator->participant == participant.name ||
          participant.kind == ParticipantKind::kEdge);
}

}  // namespace

std::uint64_t HealthProbe::start_query(const AllianceState& state, const PublicKey& client_key,
                                       const std::function<bool(const PublicKey&)>& can_answer,
                                       BootTime now) {
  Query& query = queries_[++last_query_id_] = {.deadline = now + kTimeout};
  for (const Participant& participant : state.participants) {
    if (!may_read_health(state, client_key, participant)) continue;
    for (const Router& router : participant.routers) {
      const PublicKey& key = router.descriptor.signing_key;
      if (can_answer(key)) query.awaited[key] = query.records.size();
      query.records.push_back({router.descriptor.name});
    }
  }
  return last_query_id_;
}

std::optional<std::vector<HealthRecord>> HealthProbe::take_records(std::uint64_t query_id,
                                                                   BootTime now) {
  const auto entry = queries_.find(query_id);
  if (entry == queries_.end()) return std::vector<HealthRecord>();
  if (!entry->second.awaited.empty() && now < entry->second.deadline) return std::nullopt;
  return std::move(queries_.extract(entry).mapped().records);
}

std::vector<HealthRequest> HealthProbe::take_requests(const PublicKey& key,
                                                      Session& session) const {
  std::vector<HealthRequest> requests;
  for (auto entry = queries_.upper_bound(session); entry != queries_.end(); ++entry) {
    if (entry->second.awaited.contains(key)) requests.push_back({.query_id = entry->first});
  }
  session = last_query_id_;
  return requests;
}

void HealthProbe::handle_reply(const PublicKey& key, const HealthReply& reply) {
  const auto entry = queries_.find(reply.query_id);
  if (entry == queries_.end()) return;
  const auto respondent = entry->second.awaited.extract(key);
  if (respondent.empty()) return;
  RouterHealth& health = entry->second.records[respondent.mapped()].health.emplace(reply.health);
  health.unready_reason = health.unready_reason.substr(0, kMaxUnreadyReasonSize);
}

BootTime HealthProbe::poll(BootTime now) {
  std::erase_if(queries_, [&](const auto& entry) {
    return entry.second.deadline + kQueryRetentionTime <= now;
  });
  for (const auto& [query_id, query] : queries_) {
    if (now < query.deadline) return query.deadline;
  }
  return BootTime::max();
}

}  // namespace zanmere
