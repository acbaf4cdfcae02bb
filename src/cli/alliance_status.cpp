// The command `alliance status`.

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/search.h"
#include "cli/output.h"
#include "cli/registry_group.h"

namespace zanmere {
namespace {

std::string explain_silence(const LedgerReply& reply, const RouterDescriptor& router) {
  if (find_by(reply.routers, &RouterProgress::name, router.name) == nullptr)
    return "not connected to the registry's leader";
  const Release release = get_or_default(reply.node_releases, router.signing_key, Release());
  if (release.supported_version < kRouterHealthVersion)
    return fmt::format("release {} does not report its readiness", to_string(release));
  return "connected to the registry's leader, but does not answer";
}

Json format_router(const LedgerReply& reply, const Participant& participant,
                   const RouterDescriptor& router, const std::optional<RouterHealth>& health) {
  const auto format_known = [&](auto value) { return health ? Json(value) : Json(); };
  const RouterHealth values = health.value_or(RouterHealth{explain_silence(reply, router)});
  const bool is_ready = values.unready_reason.empty();
  return {{"name", router.name},
          {"participant", participant.name},
          {"ready", format_known(is_ready)},
          {"utilization", format_known(values.utilization_permille / 1000.0)},
          {"forwarded_pps", format_known(values.forwarded_rate)},
          {"dropped_pps", format_known(values.dropped_rate)},
          {"peers_down", format_known(values.down_peer_count)},
          {"reason", is_ready ? Json() : Json(values.unready_reason)}};
}

void print_alliance_status(const RegistrySession& session, std::monostate /*arguments*/) {
  const LedgerReply reply =
      session.read_ledger({.address_scope = RangeSet(), .needs_health = true});
  if (!reply.health_records) {
    throw InputError("the registry's leader runs release {}, which lacks `alliance status`",
                     to_string(reply.release));
  }
  std::map<std::string, std::optional<RouterHealth>> health_by_router;
  for (const auto& [router, health] : *reply.health_records) health_by_router[router] = health;
  Json records = Json::array();
  for (const Participant& participant : reply.ledger.state.participants) {
    for (const Router& router : participant.routers) {
      const auto entry = health_by_router.find(router.descriptor.name);
      if (entry != health_by_router.end())
        records.push_back(format_router(reply, participant, router.descriptor, entry->second));
    }
  }
  print_records("routers", std::move(records), reply.ledger.state.version.revision,
                session.uses_json());
}

}  // namespace

void add_alliance_status_command(const RegistryGroup& group) {
  group.add_query<std::monostate>("status", "Show each router's readiness, reason and load",
                                  print_alliance_status);
}

}  // namespace zanmere
