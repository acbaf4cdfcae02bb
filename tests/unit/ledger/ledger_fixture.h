#pragma once

#include <fmt/core.h>

#include "ledger/addresses/ownership.h"
#include "ledger/core/proposal.h"
#include "support/signing.h"

namespace zanmere {

inline SigningKey make_named_key(const std::string& name) {
  return make_signing_key(compute_digest(as_bytes(name)));
}

inline PublicKey get_key(const std::string& name) { return make_named_key(name).public_key; }

inline RouterDescriptor make_router(const std::string& name, bool is_border) {
  const PublicKey key = get_key(name);
  const Endpoint endpoint{load_address(Family::kIpv6, key.data()), 1};
  return {name, key, key, endpoint, is_border ? std::optional(endpoint) : std::nullopt};
}

inline AddParticipant add_member(const std::string& name, const char* prefix) {
  return {name, {parse_prefix(prefix)}, {make_router(name, false)}};
}

inline std::vector<PublicKey> list_replica_keys(const std::string& name) {
  return {get_key(name + "-0"), get_key(name + "-1"), get_key(name + "-2")};
}

inline AddParticipant add_child(const std::string& name, const char* prefix) {
  return {name, {parse_prefix(prefix)}, {}, list_replica_keys(name)};
}

/// Returns `count` single addresses of `block`, no two of which are adjacent.
inline std::vector<Prefix> list_isolated_addresses(const char* block, std::size_t count) {
  std::vector<Prefix> prefixes;
  for (Address address = parse_prefix(block).address; prefixes.size() < count; address.value += 2)
    prefixes.push_back(make_prefix(address, get_bit_count(address.family)));
  return prefixes;
}

/// A ledger to which a test applies commands directly.
struct TestAlliance {
  Ledger ledger;
  int request_count = 0;

  TestAlliance(const std::string& name, std::vector<Change> changes,
               const TestAlliance* parent = nullptr) {
    const auto keys = list_replica_keys(name);
    const ReplicaSet replicas{
        {{keys[0], {.port = 1}}, {keys[1], {.port = 2}}, {keys[2], {.port = 3}}}};
    changes.emplace_back(AddAdministrator{{"admin", get_key("admin")}});
    ledger = create_ledger({.descriptor = {{keys[0][0], keys[0][1]}, name, {}, replicas},
                            .changes = std::move(changes),
                            .parent = parent != nullptr ? &parent->ledger.state : nullptr});
  }

  RequestOutcome submit_request(const ChangeRequest& request, const std::string& actor = "admin",
                                const ChangeContext& context = {}) {
    const WallTime time(std::chrono::seconds(ledger.state.version.revision));
    const RequestProposal proposal{
        sign_request(request, ledger.state.id, time, make_named_key(actor)), context};
    return *apply_proposal(ledger, std::get<Proposal>(decode_log_entry(encode_proposal(proposal))));
  }

  RequestOutcome submit_change(const Change& change, const std::string& actor = "admin") {
    return submit_request({fmt::format("request-{}", ++request_count), {change}}, actor);
  }

  void settle_revision() {
    const Revision revision = ledger.state.version.revision;
    apply_command(ledger, RecordProgress{revision, revision});
  }

  /// Applies the parent's grant, settles it and reports that to the parent.
  void synchronize_with(TestAlliance& parent) {
    const Participant& child = *parent.ledger.state.find_participant(ledger.state.name);
    apply_command(ledger, make_grant(ledger.state, parent.ledger.state,
                                     derive_delegation(parent.ledger.state, child)));
    settle_revision();
    apply_command(parent.ledger, RecordReport{child.id, make_report(ledger)});
  }

  /// Returns the owner's name, "protected" or "unprotected".
  [[nodiscard]] std::string get_owner(const char* text) const {
    const Address address = parse_address(text);
    for (const Participant& participant : ledger.state.participants) {
      if (participant.owned.contains(address)) return participant.name;
    }
    return ledger.state.protected_ranges.contains(address) ? "protected" : "unprotected";
  }
};

}  // namespace zanmere
