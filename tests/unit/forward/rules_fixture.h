#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "rules/rules.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {

/// The rules of Alice's router or, once `is_border` is set, of a border of her region. Each call
/// updates the table from the previous one. An outcome is "deliver", "upstream", "tag OWNER" or a
/// drop label, followed by " (LABEL)" for a would-be drop or " from dummy" for a replaced source.
struct RulesFixture : testing::Test {
  RulesFixture() {
    edge.name = "edge";
    alice.name = "alice";
    bob.name = "bob";
    remote.name = "remote";
  }

  std::string classify_inside(const Bytes& packet) {
    const Rules rules = make_rules();
    return check_verdict(rules, kOwnParticipant, packet,
                         rules.classify_inside_packet(packet, table->find_labels(packet)));
  }
  std::string classify_bare(const Bytes& packet) {
    const Rules rules = make_rules();
    return describe_verdict(rules.classify_bare_packet(packet, table->find_labels(packet)));
  }
  /// A `sender` that names no other participant is a sibling.
  std::string classify_tagged(std::string_view sender, const Bytes& packet) {
    const Rules rules = make_rules();
    OwnerIndex owner = kOwnParticipant;
    for (std::size_t index = 0; index < table->get_owners().size(); ++index) {
      if (table->get_owners()[index].participant->name == sender) owner = index;
    }
    return check_verdict(rules, owner == kOwnParticipant ? kNoOwner : owner, packet,
                         rules.classify_tagged_packet(owner, packet, table->find_labels(packet)));
  }
  /// Expects that the shortcut for ordinary packets declines or agrees, and describes `verdict`.
  std::string check_verdict(const Rules& rules, OwnerIndex sender, const Bytes& packet,
                            Verdict verdict) const {
    const OwnerIndex receiver = rules.find_ordinary_receiver(sender, table->find_labels(packet));
    if (receiver != kNoOwner) {
      EXPECT_EQ(verdict, receiver == kOwnParticipant ? Verdict(Action::kDeliver)
                                                     : Verdict(Action::kTag, receiver));
    }
    return describe_verdict(verdict);
  }

  Rules make_rules() {
    const auto wrap_state = [](const AllianceState& state) {
      return std::make_shared<SignedState>(SignedState{.state = state});
    };
    StatesBySide states;
    if (has_state) states[is_border ? Side::kLower : Side::kUpper] = wrap_state(region);
    if (is_border) states[Side::kUpper] = wrap_state(parent);
    table = std::make_unique<AddressTable>(PublicKey{is_border ? kBorders[0] : kAlice}, is_border,
                                           states, options, table.get());
    return {*table, authorization, now};
  }

  [[nodiscard]] std::string describe_verdict(Verdict verdict) const {
    std::string label(kDropLabels[static_cast<std::size_t>(verdict.drop_reason)]);
    if (verdict.action == Action::kDrop) return label;
    std::string text = verdict.action == Action::kDeliver ? "deliver" : "upstream";
    if (verdict.action == Action::kTag)
      text = "tag " + table->get_owners().at(verdict.next_owner).participant->name;
    if (verdict.must_replace_source) text += " from dummy";
    return verdict.would_drop ? fmt::format("{} ({})", text, label) : text;
  }

  void end_lease() { authorization.lease_deadline = now.boot; }

  AllianceState region = make_region();
  AllianceState parent = make_parent();
  Participant& edge = region.participants[0];
  Participant& alice = region.participants[1];
  Participant& bob = region.participants[2];
  Participant& remote = parent.participants[2];
  bool is_border = false;
  bool has_state = true;
  RuleOptions options;
  Instant now = make_instant(5s);
  Authorization authorization{BootTime::max(), now.get_wall_offset()};
  std::unique_ptr<AddressTable> table;
};

}  // namespace zanmere
