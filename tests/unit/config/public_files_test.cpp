#include "config/public_files.h"

#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

class PublicFilesTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  Path path = directory.get_path() / "public.toml";
  Endpoint endpoint = parse_endpoint("[2001:db8::1]:7400");
  ReplicaSet replicas{{{{7}, endpoint},
                       {{2}, parse_endpoint("[2001:db8::2]:7400")},
                       {{3}, parse_endpoint("[2001:db8::3]:7400")}}};
  AllianceDescriptor alliance{{9}, "/t0/r1", {2, 77}, replicas};
};

TEST_F(PublicFilesTest, EachKindSurvivesWriting) {
  write_alliance_file(path, alliance);
  EXPECT_EQ(read_alliance_file(path), alliance);

  for (const std::optional<Endpoint>& control : {std::optional<Endpoint>(), {endpoint}}) {
    const RouterDescriptor router{"as64500", {4}, {5}, parse_endpoint("192.0.2.1:1"), control};
    write_router_file(path, router);
    EXPECT_EQ(read_router_file(path), router);
  }

  write_replica_file(path, alliance.replicas[1]);
  EXPECT_EQ(read_replica_file(path), alliance.replicas[1]);

  write_administrator_file(path, {6});
  EXPECT_EQ(read_administrator_file(path), PublicKey{6});
}

TEST_F(PublicFilesTest, RejectsAFileOfAnotherKind) {
  write_replica_file(path, alliance.replicas[0]);

  EXPECT_INPUT_ERROR(read_administrator_file(path), "public.toml:1: format: expected");
}

TEST_F(PublicFilesTest, RejectsOneKeyInTwoSlots) {
  alliance.replicas[2].key = alliance.replicas[0].key;
  write_alliance_file(path, alliance);

  EXPECT_INPUT_ERROR(read_alliance_file(path), "public.toml:16: signing_key: another replica");
}

TEST_F(PublicFilesTest, RejectsOneEndpointInTwoSlots) {
  alliance.replicas[2].endpoint = alliance.replicas[1].endpoint;
  write_alliance_file(path, alliance);

  EXPECT_INPUT_ERROR(read_alliance_file(path), "another replica has the same key or endpoint");
}

TEST_F(PublicFilesTest, RejectsInvalidNames) {
  alliance.name = "/t0/\nforged log line";
  write_alliance_file(path, alliance);
  EXPECT_INPUT_ERROR(read_alliance_file(path), "public.toml:2: name: ");

  write_router_file(path, {.name = "../router", .outside = endpoint});
  EXPECT_INPUT_ERROR(read_router_file(path), "public.toml:2: name: ");
}

}  // namespace
}  // namespace zanmere
