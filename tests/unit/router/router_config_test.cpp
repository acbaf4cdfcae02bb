#include "router/router_config.h"

#include "registry/replica/replica_config.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

Endpoint make_endpoint(std::uint16_t port) { return {parse_address("192.0.2.1"), port}; }

class ConfigTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  Path root = directory.get_path();
  Path path = root / "config.toml";
  NodeConfig node{root / "identity", root / "data", root / "alliance.toml", make_endpoint(1),
                  std::chrono::milliseconds(-400)};
  RouterConfig router{
      .node = node,
      .data_plane = {
          .outside = make_endpoint(2), .worker_count = 3, .path_mtu = 9000, .use_offload = false}};
};

TEST_F(ConfigTest, MemberSurvivesWriting) {
  router.data_plane.member = MemberEndpoints{make_endpoint(3), make_endpoint(4), make_endpoint(5)};
  router.options = {
      .customer_prefixes = {parse_prefix("2001:db8::/32"), parse_prefix("198.51.100.0/24")},
      .interior_prefixes = {parse_prefix("10.0.0.0/8")},
      .deliver_bare_without_lease = true,
      .pass_until_enrolled = true,
      .hosted_nodes = {make_endpoint(6)},
      .routing_peers = {parse_address("192.0.2.1")}};
  write_router_config(path, router);

  const RouterConfig loaded = read_router_config(path);

  EXPECT_EQ(loaded.node, node);
  EXPECT_EQ(loaded.data_plane, router.data_plane);
  EXPECT_EQ(loaded.options, router.options);
}

TEST_F(ConfigTest, DefaultMultipathThresholdDependsOnThePorts) {
  router.data_plane.member = MemberEndpoints{make_endpoint(3), make_endpoint(4), make_endpoint(5)};
  write_router_config(path, router);
  DataPlaneConfig config = read_router_config(path).data_plane;
  EXPECT_EQ(config.get_multipath_threshold_mbps(), 10'000);
  config.dpdk.emplace();
  EXPECT_EQ(config.get_multipath_threshold_mbps(), 1000);

  write_file(path, "multipath_threshold_mbps = 0\n" + read_file(path));
  EXPECT_EQ(read_router_config(path).data_plane.get_multipath_threshold_mbps(), 0);
}

TEST_F(ConfigTest, DevicesSurviveWriting) {
  router.data_plane.member = {.deliver = TunDevice{"inside", "site"},
                              .upstream = TunDevice{"upstream", "site"}};
  write_router_config(path, router);

  EXPECT_EQ(read_router_config(path).data_plane, router.data_plane);
}

TEST_F(ConfigTest, RejectsInvalidTargets) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"upstream_device = 'tun0'", "upstream_device: must differ from inside_device"},
      {"upstream_device = 'sixteen-letters0'", "has more than 15 characters"},
      {"inside = '192.0.2.1:4'\nupstream = '192.0.2.1:4'", "upstream: must differ from inside"},
      {"", "upstream: the key is missing; a TUN device needs upstream_device instead"},
      {"deliver = '192.0.2.1:4'", "deliver: conflicts with inside_device"}};
  for (const auto& [line, expected_message] : test_cases) {
    write_router_config(path, router);
    write_file(path, read_file(path) + "[member]\ninside_device = 'tun0'\n" + line);

    EXPECT_INPUT_ERROR(read_router_config(path), expected_message);
  }
}

TEST_F(ConfigTest, RejectsInsideThatEqualsOutside) {
  router.data_plane.member = {router.data_plane.outside, make_endpoint(4), make_endpoint(5)};
  write_router_config(path, router);

  EXPECT_INPUT_ERROR(read_router_config(path), "inside: must differ from outside");
}

TEST_F(ConfigTest, BorderSurvivesWriting) {
  router.border = {root / "parent.toml", make_endpoint(3)};
  write_router_config(path, router);

  EXPECT_EQ(read_router_config(path).border, router.border);
}

TEST_F(ConfigTest, RouterNeedsARole) {
  write_router_config(path, router);

  EXPECT_INPUT_ERROR(read_router_config(path), "exactly one of the tables");
}

TEST_F(ConfigTest, ReplicaSurvivesWritingAndIsNoRouter) {
  const ReplicaConfig replica{node, make_endpoint(2)};
  write_replica_config(path, replica);

  EXPECT_EQ(read_replica_config(path), replica);
  EXPECT_INPUT_ERROR(read_router_config(path), "config.toml:1: format: expected");
}

}  // namespace
}  // namespace zanmere
