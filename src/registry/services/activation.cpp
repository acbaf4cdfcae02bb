#include "registry/services/activation.h"

#include <algorithm>

#include "base/search.h"

namespace zanmere {
namespace {

bool has_child_activated(const Participant& child, const NodeVersions& versions,
                         ProtocolVersion version) {
  const std::size_t count = std::ranges::count_if(child.replica_keys, [&](const PublicKey& key) {
    return get_or_default(versions.child_versions, key) >= version;
  });
  return count >= kRequiredSignatureCount;
}

/// Before `kProtocolVersion4`, routers also serve a child alliance that has not attached.
bool may_carry_traffic(const AllianceState& state, const Participant& child) {
  return state.active_version < kProtocolVersion4 && child.kind == ParticipantKind::kAlliance &&
         !child.routers.empty() && !child.prefixes.empty();
}

/// Returns one clause for each node and child that prevents `change`.
std::vector<std::string> list_refusal_causes(const Ledger& ledger, const NodeVersions& versions,
                                             const std::map<PublicKey, Version>& watchers,
                                             const ActivateVersion& change) {
  std::vector<std::string> causes;
  const auto check_node = [&](const std::string& name, const PublicKey& key) {
    const auto entry = versions.releases.find(key);
    if (entry == versions.releases.end()) {
      causes.push_back(name + " has an unknown release");
    } else if (entry->second.supported_version < change.version) {
      causes.push_back(name + " has release " + to_string(entry->second));
    }
  };
  for (std::size_t slot = 0; const ServerAddress& replica : ledger.state.replicas)
    check_node(fmt::format("replica {} at {}", slot++, to_string(replica.endpoint)), replica.key);
  for (const Participant& participant : ledger.state.participants) {
    for (const Router& router : participant.routers) {
      const RouterDescriptor& descriptor = router.descriptor;
      if (watchers.contains(descriptor.signing_key)) {
        check_node("router " + descriptor.name, descriptor.signing_key);
      } else if (!change.is_forced) {
        check_node(fmt::format("router {} (offline; --force skips it)", descriptor.name),
                   descriptor.signing_key);
      }
    }
    const bool is_attached = ledger.children.contains(participant.id);
    if (is_attached ? !has_child_activated(participant, versions, change.version)
                    : !change.is_forced && may_carry_traffic(ledger.state, participant))
      causes.push_back(fmt::format(
          "child alliance {} has not reported that it has activated it{}", participant.name,
          is_attached ? "" : " (not attached; --force stops its traffic until it is)"));
  }
  return causes;
}

}  // namespace

std::string find_activation_error(const Ledger& ledger, const NodeVersions& versions,
                                  const std::map<PublicKey, Version>& watchers,
                                  const std::vector<Change>& changes) {
  for (const Change& change : changes) {
    const auto* activation = std::get_if<ActivateVersion>(&change);
    if (activation == nullptr || activation->version <= ledger.state.active_version) continue;
    const std::vector<std::string> causes =
        list_refusal_causes(ledger, versions, watchers, *activation);
    if (causes.empty()) continue;
    return fmt::format("alliance {} cannot activate version {}: {}", ledger.state.name,
                       activation->version, fmt::join(causes, "; "));
  }
  return {};
}

}  // namespace zanmere
