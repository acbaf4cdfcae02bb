#include <gmock/gmock.h>

#include "base/error.h"
#include "ledger/addresses/attachment.h"
#include "ledger/core/preview.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  [[nodiscard]] const Participant& get_child(const std::string& name) const {
    return *root.ledger.state.find_participant(name);
  }

  TestAlliance root{"root", {add_child("east", "10.0.0.0/8")}};
  TestAlliance east{"east", {add_member("a", "10.1.0.0/16")}, &root};
};

TEST_F(AdmissionTest, ReaddedChildIsAttachedOnceItHasSettledANewGrant) {
  root.submit_change(RemoveParticipant{"east"});
  root.settle_revision();
  root.submit_change(add_child("east", "10.0.0.0/8"));

  apply_command(root.ledger, RecordReport{get_child("east").id, make_report(east.ledger)});
  EXPECT_NE(get_child("east").admission_revision, 0);

  east.synchronize_with(root);
  EXPECT_EQ(get_child("east").admission_revision, 0);
}

TEST_F(AdmissionTest, RecoveryAwaitsExactlyTheChildrenThatHaveAttached) {
  root.submit_change(add_child("west", "11.0.0.0/8"));
  root.submit_change(add_child("south", "12.0.0.0/8"));
  const Ledger backup = root.ledger;
  const TestAlliance west{"west", {}};
  apply_command(root.ledger, RecordReport{get_child("west").id, make_report(west.ledger)});

  const Ledger recovered = recover_ledger(backup, root.ledger.state, backup.state.replicas, {});

  EXPECT_TRUE(recovered.children.contains(get_child("east").id));
  EXPECT_TRUE(recovered.children.contains(get_child("west").id));
  EXPECT_FALSE(recovered.children.contains(get_child("south").id));
}

TEST_F(AdmissionTest, OlderDescriptorDoesNotReplaceThatOfTheParent) {
  AllianceDescriptor outdated = root.ledger.state.get_descriptor();
  outdated.replicas[0].key = get_key("replaced");
  root.submit_change(add_member("b", "11.0.0.0/8"));
  east.synchronize_with(root);

  EXPECT_FALSE(east.submit_change(AttachParent{outdated}).refusal);

  EXPECT_EQ(east.ledger.state.parent->replicas, root.ledger.state.replicas);
}

TEST_F(AdmissionTest, FirstGrantWaitsForAChangeOfStage) {
  TestAlliance west{"west", {add_member("b", "11.1.0.0/16")}};
  root.submit_change(add_child("west", "11.0.0.0/8"));
  west.submit_change(SetStage{"b", {}, Stage::kAnnounced});

  EXPECT_THAT(describe_attachment_conflict(west.ledger.state, root.ledger.state, get_child("west")),
              testing::Optional(testing::HasSubstr("the change of stage of 11.1.0.0/16")));
}

}  // namespace
}  // namespace zanmere
