#include "cli/endpoint_review.h"

#include <fmt/format.h>

#include "base/error.h"

namespace zanmere {
namespace {

struct BorderEndpoint {
  std::string router_name;
  std::string_view option_name;
  Endpoint endpoint;
  bool is_approved = true;

  /// The entries of early releases have only a description, and no request.
  [[nodiscard]] bool is_set_by(std::string_view description) const {
    const std::size_t start = description.find(fmt::format("router update {} ", router_name));
    return start != std::string_view::npos &&
           description.find(fmt::format(" {}={}", option_name, to_string(endpoint)), start) !=
               std::string_view::npos;
  }
};

}  // namespace

void require_approved_endpoints(const RegistrySession& session) {
  const Ledger ledger =
      session.read_ledger({.include_audit_log = true, .address_scope = RangeSet()}).ledger;
  const auto may_approve = [&](const PublicKey& key) {
    const Administrator* administrator = ledger.state.find_administrator(key);
    return administrator != nullptr && !administrator->participant;
  };
  std::vector<BorderEndpoint> endpoints;
  visit_routers(ledger.state, [&](const Router& router) {
    const RouterDescriptor& descriptor = router.descriptor;
    if (!descriptor.control) return;
    endpoints.push_back({descriptor.name, "outside", descriptor.outside});
    endpoints.push_back({descriptor.name, "control", *descriptor.control});
  });
  // The registry refuses any other key both the audit log and the activation.
  if (endpoints.empty() || !may_approve(session.get_signing_key().public_key)) return;

  const auto apply_entry = [&](const AuditEntry& entry) {
    const std::string description = describe_entry(entry);
    for (BorderEndpoint& endpoint : endpoints) {
      if (endpoint.is_set_by(description)) endpoint.is_approved = may_approve(entry.actor_key);
    }
  };
  session.open_audit_chain(ledger.audit_head, 0).visit_records([&](const auto& record) {
    apply_entry(record.entry);
  });
  std::ranges::for_each(ledger.audit_log, apply_entry);

  std::vector<std::string> commands;
  for (const auto& [router_name, option_name, endpoint, is_approved] : endpoints) {
    if (is_approved) continue;
    commands.push_back(
        fmt::format("\"router update {} --{} {}\"", router_name, option_name, to_string(endpoint)));
  }
  if (commands.empty()) return;
  throw InputError(
      "refused: gateways do not validate the traffic of a border's endpoints, and no present "
      "administrator of alliance {} has set some of them; change those, or approve them with {}",
      ledger.state.name, fmt::join(commands, ", "));
}

}  // namespace zanmere
