// The TOML files of nodes and organisations.

#include <map>

#include "config/public_files.h"
#include "fuzz/fuzzer.h"
#include "registry/replica/replica_config.h"
#include "router/router_config.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_corpus() {
  const Endpoint endpoint = parse_endpoint("192.0.2.1:4000");
  const NodeConfig node{"/identity", "/data", "/alliance.toml", endpoint};
  std::vector<Bytes> corpus;
  const auto add_corpus_file = [&](auto write_value, const auto& value) {
    const Path& path = write_input_file({});
    write_value(path, value, Durability::kBuffered);
    corpus.push_back(encode_texts({read_file(path)})[0]);
  };
  add_corpus_file(write_replica_config, ReplicaConfig{node, endpoint});
  add_corpus_file(
      write_router_config,
      RouterConfig{node, BorderConfig{"/parent.toml", endpoint}, {.outside = endpoint}});
  add_corpus_file(
      write_router_config,
      RouterConfig{.node = node,
                   .data_plane = {.outside = endpoint,
                                  .member = MemberEndpoints{Endpoint{endpoint.address, 1},
                                                            Endpoint{endpoint.address, 2},
                                                            Endpoint{endpoint.address, 3}}},
                   .options = {{parse_prefix("192.0.2.0/24")}}});
  ReplicaSet replicas;
  for (std::uint8_t number = 2; ServerAddress & replica : replicas)
    replica = {{number}, {endpoint.address, number++}};
  add_corpus_file(write_alliance_file, AllianceDescriptor{{1}, "alliance", {1, 1}, replicas});
  add_corpus_file(write_router_file, RouterDescriptor{"router", {3}, {2}, endpoint, endpoint});
  add_corpus_file(write_replica_file, replicas[0]);
  add_corpus_file(write_administrator_file, PublicKey{3});
  return corpus;
}

void run_input(ByteView input) {
  static const std::map<std::string_view, std::function<void(const Path&)>> readers{
      {kReplicaConfigFormat, read_replica_config},
      {kRouterConfigFormat, read_router_config},
      {"zanmere-alliance/1", read_alliance_file},
      {"zanmere-router/1", read_router_file},
      {"zanmere-replica/1", read_replica_file},
      {"zanmere-administrator/1", read_administrator_file}};
  const Path& path = write_input_file(input);
  if (const auto reader = readers.find(read_toml_format(path)); reader != readers.end())
    reader->second(path);
}

}  // namespace zanmere::fuzz
