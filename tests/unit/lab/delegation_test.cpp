#include "lab/delegation.h"

#include <gmock/gmock.h>

#include "lab/topology.h"
#include "support/input_error.h"

namespace zanmere {
namespace {

using testing::ElementsAre;

class DelegationTest : public testing::Test {
 protected:
  DelegationTest() {
    add_participant("/a", ParticipantKind::kAlliance, "10.0.0.0/12");
    add_participant("/a/x", ParticipantKind::kAlliance, "10.0.0.0/16");
    add_participant("/a/y", ParticipantKind::kAlliance, "10.1.0.0/16");
    add_participant("/b", ParticipantKind::kAlliance, "10.16.0.0/12");
    add_participant("/a/x/local", ParticipantKind::kMember, "10.0.0.0/24");
    add_participant("/a/y/sibling", ParticipantKind::kMember, "10.1.1.0/24");
    add_participant("/b/remote", ParticipantKind::kMember, "10.16.1.0/24");
  }

  void add_participant(std::string_view path, ParticipantKind kind, std::string_view prefix) {
    states[get_parent_alliance(path)].participants.push_back(
        {.name = get_participant_name(path), .kind = kind, .prefixes = {parse_prefix(prefix)}});
  }

  /// Returns the registrations for a join to /a/x, each as "ALLIANCE CHILD PREFIX".
  std::vector<std::string> plan_join(std::string_view prefix) const {
    std::vector<std::string> lines;
    for (const auto& [alliance, changes] :
         plan_delegation(states, "/a/x", {parse_prefix(prefix)})) {
      for (const Change& change : changes) {
        const auto& update = std::get<UpdatePrefixes>(change);
        for (const Prefix& added : update.prefixes) {
          lines.push_back(fmt::format("{} {} {}", alliance, update.participant, to_string(added)));
        }
      }
    }
    return lines;
  }

  AllianceStates states;
};

TEST_F(DelegationTest, RegistersOnlyWhereAnotherChildWouldMatch) {
  EXPECT_THAT(plan_join("10.0.9.0/24"), testing::IsEmpty());
  EXPECT_THAT(plan_join("10.1.1.128/25"), ElementsAre("/a x 10.1.1.128/25"));
  EXPECT_THAT(plan_join("2001:db8::/32"), ElementsAre("/ a 2001:db8::/32", "/a x 2001:db8::/32"));
}

TEST_F(DelegationTest, KeepsNestedPrefixesWithTheirOwners) {
  EXPECT_THAT(plan_join("10.1.0.0/20"), ElementsAre("/a x 10.1.0.0/20", "/a y 10.1.1.0/24"));
  EXPECT_THAT(plan_join("10.16.0.0/20"),
              ElementsAre("/ a 10.16.0.0/20", "/ b 10.16.1.0/24", "/a x 10.16.0.0/20"));
  EXPECT_THAT(plan_join("10.0.0.0/8"), ElementsAre("/ a 10.0.0.0/8", "/a x 10.0.0.0/8"));
}

TEST_F(DelegationTest, RegistersWithdrawnAddressesInsideItsOwnBlock) {
  states["/a"].orphaned = RangeSet(parse_prefix("10.0.9.0/25"));
  EXPECT_THAT(plan_join("10.0.9.0/24"), ElementsAre("/a x 10.0.9.0/24"));
}

TEST_F(DelegationTest, RefusesAPrefixThatOthersOwn) {
  EXPECT_INPUT_ERROR(plan_join("10.16.1.0/24"), "belongs to member remote of alliance /b");
  EXPECT_INPUT_ERROR(plan_join("10.0.0.0/24"), "belongs to member local");
  EXPECT_INPUT_ERROR(plan_join("10.1.0.0/16"), "alliance /a has delegated prefix 10.1.0.0/16 to y");
  add_participant("/b/adjacent", ParticipantKind::kMember, "10.16.0.0/24");
  EXPECT_INPUT_ERROR(plan_join("10.16.0.0/23"), "every address of prefix 10.16.0.0/23");
}

TEST_F(DelegationTest, NeedsOtherRegistriesOnlyForAPrefixThatTheyMayKnow) {
  add_participant("/a/x/adjacent", ParticipantKind::kMember, "10.0.1.0/24");
  AllianceState& state = states["/a/x"];
  const RangeSet block(parse_prefix("10.0.0.0/16"));
  const Prefix hole = parse_prefix("10.0.9.0/24");
  state.delegation = Delegation{.ranges = block - RangeSet(hole), .assignable = block};

  EXPECT_FALSE(is_delegated(state, {parse_prefix("10.0.8.0/22")}));
  EXPECT_TRUE(is_delegated(state, {parse_prefix("10.0.8.0/22")}, {hole}));
  EXPECT_FALSE(is_delegated(state, {hole}, {hole}));
  EXPECT_TRUE(is_delegated(state, {parse_prefix("10.0.0.0/22")}));
  EXPECT_FALSE(is_delegated(state, {parse_prefix("10.0.0.0/23")}));
  EXPECT_FALSE(is_delegated(state, {parse_prefix("10.0.0.0/15")}));
}

}  // namespace
}  // namespace zanmere
