#include "registry/services/health_probe.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

constexpr PublicKey kAdministratorKey{100};
constexpr PublicKey kAliceAdministratorKey{101};

struct HealthProbeTest : testing::Test {
  HealthProbeTest() {
    state.administrators = {{"root", kAdministratorKey}, {"noc", kAliceAdministratorKey, "alice"}};
    std::uint8_t number = 0;
    for (const char* name : {"@edge", "alice", "bob"}) {
      Router router;
      router.descriptor = {.name = name, .signing_key = {number}};
      const auto kind = number++ == 0 ? ParticipantKind::kEdge : ParticipantKind::kMember;
      state.participants.push_back({.name = name, .kind = kind, .routers = {router}});
    }
  }

  std::uint64_t start_query(const PublicKey& client_key) {
    return probe.start_query(
        state, client_key, [](const PublicKey& key) { return key != PublicKey{0}; }, BootTime());
  }

  AllianceState state;
  HealthProbe probe;
};

TEST_F(HealthProbeTest, WaitsOnlyForConnectedRoutersAndAtMostForTheTimeout) {
  const std::uint64_t query_id = start_query(kAdministratorKey);
  HealthProbe::Session session = 0;
  EXPECT_EQ(probe.take_requests({1}, session).size(), 1);
  EXPECT_THAT(probe.take_requests({1}, session), IsEmpty());
  probe.handle_reply({1}, {.query_id = query_id, .health = {std::string(100'000, 'x')}});
  probe.handle_reply({1}, {.query_id = query_id});

  const BootTime deadline = probe.poll(BootTime());
  EXPECT_EQ(deadline, BootTime(HealthProbe::kTimeout));
  EXPECT_EQ(probe.take_records(query_id, deadline - Duration(1)), std::nullopt);
  const RouterHealth expected{std::string(kMaxUnreadyReasonSize, 'x')};
  EXPECT_THAT(probe.take_records(query_id, deadline),
              Optional(ElementsAre(HealthRecord{"@edge"}, HealthRecord{"alice", expected},
                                   HealthRecord{"bob"})));
}

TEST_F(HealthProbeTest, OtherKeysGetNoOtherMembersRouters) {
  const std::uint64_t query_id = start_query(kAliceAdministratorKey);
  for (const std::uint8_t number : {1, 2}) probe.handle_reply({number}, {.query_id = query_id});

  EXPECT_THAT(probe.take_records(query_id, BootTime()),
              Optional(ElementsAre(HealthRecord{"@edge"}, HealthRecord{"alice", RouterHealth()})));
  EXPECT_THAT(probe.take_records(start_query({1}), BootTime()), Optional(IsEmpty()));
}

}  // namespace
}  // namespace zanmere
