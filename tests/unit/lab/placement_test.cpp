#include "lab/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "alliance/state.h"
#include "lab/resources.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using testing::ElementsAre;

std::vector<Address> make_hosts(unsigned count) {
  std::vector<Address> hosts;
  for (unsigned index = 1; index <= count; ++index) hosts.push_back({Family::kIpv4, index});
  return hosts;
}

TEST(PlacementTest, GeneratesValidNamesThatAvoidMembersAndEachOther) {
  const std::string long_path = "/" + std::string(64, 'x');
  const auto nodes = plan_nodes(
      make_topology(
          {{"/a/b", "a-b-border0"}, {"/a-b", "root-replica1"}, {long_path + long_path, "deep"}}),
      {});
  std::set<std::string> names;
  for (const LabNode& node : nodes) {
    EXPECT_NO_THROW(validate_name(node.name));
    EXPECT_TRUE(names.insert(node.name).second) << node.name;
  }
  EXPECT_EQ(names.size(), 3 + 6 * 3 + 5 * 3);
}

TEST(PlacementTest, GivesEachKindOfNodeBothExtremesOfTheSkew) {
  std::map<NodeKind, std::set<std::int64_t>> offsets;
  for (const LabNode& node :
       plan_nodes(generate_topology("1x1x2"), {.settings = {.skew_ms = 800}})) {
    offsets[node.kind].insert(node.clock_offset_ms);
  }
  EXPECT_THAT(offsets[NodeKind::kMember], ElementsAre(-400, 400));
  EXPECT_THAT(offsets[NodeKind::kBorder], ElementsAre(-400, -240, -80, 80, 240, 400));
  EXPECT_THAT(offsets[NodeKind::kReplica], testing::IsSupersetOf({-400, 400}));
}

TEST(PlacementTest, KeepsEachTopLevelAllianceInItsSiteAndSeparatesRedundantNodes) {
  constexpr unsigned kHostsPerSite = 12;
  auto nodes = plan_nodes(generate_topology("5x12x50"), {});
  assign_hosts(nodes, make_hosts(5 * kHostsPerSite));
  std::set<std::tuple<std::string, NodeKind, Address>> redundant_nodes;
  std::set<unsigned> root_sites;
  for (const LabNode& node : nodes) {
    const Address host = node.first_endpoint.address;
    const unsigned site = (host.value - 1) / kHostsPerSite;
    if (node.alliance == kRootAlliance) {
      root_sites.insert(site);
    } else {
      EXPECT_TRUE(is_within_alliance(node.alliance, fmt::format("/t{}", site))) << node.name;
    }
    EXPECT_TRUE(node.kind == NodeKind::kMember ||
                redundant_nodes.emplace(node.alliance, node.kind, host).second)
        << node.name;
  }
  EXPECT_EQ(root_sites.size(), kReplicaCount);
}

TEST(PlacementTest, SkipsReservedAndEphemeralPorts) {
  const Address host = make_hosts(1).front();
  const Manifest manifest{.settings = {.first_port = 2000},
                          .reserved_nodes = {{.first_endpoint = {host, 2000}}}};
  constexpr PortRange kEphemeralPorts{2014, 65'525};
  std::vector<LabNode> nodes(3, {.first_endpoint = {host}});
  assign_ports(std::span(nodes).first(2), manifest, kEphemeralPorts);

  EXPECT_EQ(nodes[0].first_endpoint.port, 2005);
  EXPECT_EQ(nodes[1].first_endpoint.port, 65'530);
  EXPECT_INPUT_ERROR(assign_ports(nodes, manifest, kEphemeralPorts), "first_port=2000");
}

TEST(PlacementTest, ReadsAHostsFileAndLocatesErrors) {
  const TemporaryDirectory directory;
  const auto read_hosts = [&](std::string_view contents) {
    write_file(directory.get_path() / "hosts", contents);
    return read_hosts_file(directory.get_path() / "hosts", generate_topology("1x1x1")).shared_hosts;
  };
  EXPECT_THAT(read_hosts("\uFEFF# site\r\n 127.0.0.2 # first\r\n\r\n::1"),
              ElementsAre(parse_address("127.0.0.2"), parse_address("::1")));
  EXPECT_INPUT_ERROR(read_hosts("::1\nhost\n"), "hosts:2:");
  EXPECT_INPUT_ERROR(read_hosts("::1\n\n0::1\n"), "hosts:3: host 0::1 is listed twice");
  EXPECT_INPUT_ERROR(read_hosts("\n"), "lists no host");
  EXPECT_INPUT_ERROR(read_hosts("::1 /t0\n"), "lists no host for members");
  EXPECT_INPUT_ERROR(read_hosts("::1\n::2 /t1\n"), "hosts:2: the lab has no alliance /t1");
  EXPECT_INPUT_ERROR(read_hosts("::1\n::2 /\n"), "hosts:2: the lab has no alliance / with borders");
  std::string lines;
  for (int index = 1; index <= 65; ++index) lines += fmt::format("::{}\t/t0\n", index);
  EXPECT_INPUT_ERROR(read_hosts(lines), "hosts:65: alliance /t0 can have at most 64 borders");
}

TEST(PlacementTest, GivesAnAllianceOneBorderForEachOfItsOwnHosts) {
  const std::vector<Address> hosts = make_hosts(6);
  BorderHosts border_hosts;
  for (const Address& host : std::span(hosts).subspan(1)) border_hosts.emplace("/t1", host);
  auto nodes = plan_nodes(generate_topology("2x1x1"), {}, border_hosts);
  assign_hosts(nodes, {hosts[0]}, border_hosts);
  std::map<Address, std::vector<std::string>> names;
  for (const LabNode& node : nodes) names[node.first_endpoint.address].push_back(node.name);

  for (std::size_t index = 0; index < 5; ++index)
    EXPECT_THAT(names[hosts[index + 1]], ElementsAre(fmt::format("t1-border{}", index)));
  EXPECT_THAT(names[hosts[0]], testing::IsSupersetOf({"t0-border2", "t1-r0-border2"}));
}

TEST(ResourcesTest, AcceptsTheFederationOnlyOnALargeMachine) {
  const Manifest manifest{.nodes = plan_nodes(generate_topology("5x12x50"), {})};
  const Resources required = estimate_resources(manifest, manifest.nodes);
  constexpr Resources kLargeMachine{
      .core_count = 8, .memory_mib = 24'000, .disk_mib = 4'000, .task_count = 32'000};
  EXPECT_NO_THROW(require_resources(required, kLargeMachine));

  for (const auto& shortfall : {std::pair(&Resources::core_count, "cores (2 available)"),
                                {&Resources::memory_mib, "MiB of memory (2 available)"},
                                {&Resources::disk_mib, "MiB of disk space (2 available)"},
                                {&Resources::task_count, "thread identifiers (2 available)"}}) {
    Resources available = kLargeMachine;
    available.*shortfall.first = 2;
    EXPECT_INPUT_ERROR(require_resources(required, available), shortfall.second);
  }
}

}  // namespace
}  // namespace zanmere
