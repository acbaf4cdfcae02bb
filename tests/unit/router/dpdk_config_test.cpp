#include "router/router_config.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

constexpr std::string_view kMemberConfig = R"(format = "zanmere-router-config/1"
identity_directory = "identity"
data_directory = "data"
alliance_file = "alliance.toml"
metrics = "127.0.0.1:7480"
outside = "192.0.2.3:7400"
worker_count = 3
[member]
[dpdk]
worker_cpus = "2-3, 8"
[[dpdk.link]]
prefixes = ["192.0.2.0/29"]
outside_device = "0000:03:00.0"
outside_next_hop = "192.0.2.1"
inside_device = "0000:03:00.1,key=value"
inside_next_hop = "02-00-00-00-00-0A"
inside_routes = ["198.51.100.0/24", "203.0.113.1:7400"]
host_device = "net_tap0"
vlan = 100
)";

class DpdkConfigTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  Path path = directory.get_path() / "config.toml";
};

TEST_F(DpdkConfigTest, ReadsAndWritesEveryKey) {
  const LinkConfig link{
      .outside = {{"0000:03:00.0", parse_address("192.0.2.1"), {{parse_prefix("0.0.0.0/0")}}}},
      .inside = {{"0000:03:00.1,key=value",
                  MacAddress{2, 0, 0, 0, 0, 10},
                  {{parse_prefix("198.51.100.0/24")}, {parse_prefix("203.0.113.1/32"), 7400}}}},
      .host_device = "net_tap0",
      .prefixes = {parse_prefix("192.0.2.0/29")},
      .vlan = 100};
  const DpdkConfig expected{.links = {link}, .worker_cpus = {2, 3, 8}};
  write_file(path, kMemberConfig);

  const RouterConfig config = read_router_config(path);
  write_router_config(path, config);

  EXPECT_EQ(config.data_plane.dpdk, expected);
  EXPECT_EQ(read_router_config(path).data_plane, config.data_plane);
}

TEST_F(DpdkConfigTest, AcceptsAPciAddressWithoutDomainAndInUpperCase) {
  constexpr std::string_view kDevice = "0000:03:00.1,key=value";
  write_file(path, std::string(kMemberConfig)
                       .replace(kMemberConfig.find(kDevice), kDevice.size(), "3B:00.1,Key=A:b"));

  EXPECT_EQ(read_router_config(path).data_plane.dpdk->links[0].inside->device,
            "0000:3b:00.1,Key=A:b");
}

TEST_F(DpdkConfigTest, RejectsMistakesWithTheirLine) {
  const std::array<std::string_view, 3> test_cases[] = {
      {"2-3, 8", "2-3", ":10: worker_cpus: lists 2 CPUs, but worker_count=3"},
      {"2-3, 8", "2-3,3", "CPU 3 is listed twice"},
      {"2-3, 8", "2-4000000000", "is not a list of CPUs"},
      {"192.0.2.0/29", "192.0.0.0/8", ":12: prefixes: 192.0.0.0/8 is shorter than /16"},
      {"192.0.2.1", "192.0.2.9", ":14: outside_next_hop: 192.0.2.9 is in none of the link's"},
      {"00.1,key", "00.0,key", ":15: inside_device: device \"0000:03:00.0\" is used twice"},
      {"-0A", "-0", "is not a MAC address"},
      {"198.51.100.0/24", "::/0", "inside_routes: ::/0 has another IP version than outside"},
      {"inside_device", "# inside_device", "a member router needs a link with inside_device"},
      {"vlan = 100", "vlan = 4095", "vlan: 4095 must be between 0 and 4094"},
      {"vlan = 100", "outside_routes = []", "no outside_device has a route"},
      {"[dpdk]", "[dpdk]\ndescriptor_count = 1000", "must be a power of 2"},
      {"[member]", "[border]", "inside_device: a border has no inside"},
      {"[member]", "[member]\ndeliver = '192.0.2.1:1'", ":9: \"deliver\": unknown key"}};
  for (const auto& [old_text, new_text, expected_message] : test_cases) {
    write_file(path, std::string(kMemberConfig)
                         .replace(kMemberConfig.find(old_text), old_text.size(), new_text));

    EXPECT_INPUT_ERROR(read_router_config(path), std::string(expected_message));
  }
}

}  // namespace
}  // namespace zanmere
