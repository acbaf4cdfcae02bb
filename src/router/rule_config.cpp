#include "router/rule_config.h"

namespace zanmere {
namespace {

template <typename Value>
void write_list(TomlWriter& writer, std::string_view key, const std::vector<Value>& values) {
  std::vector<std::string> texts;
  texts.reserve(values.size());
  for (const Value& value : values) texts.push_back(to_string(value));
  writer.add_strings(key, texts);
}

}  // namespace

RuleOptions read_rule_options(const TomlReader& table) {
  return {.customer_prefixes = table.parse_strings("customer_prefixes", parse_prefix),
          .interior_prefixes = table.parse_strings("interior_prefixes", parse_prefix),
          .deliver_bare_without_lease = table.get_boolean("deliver_bare_without_lease", false),
          .pass_until_enrolled = table.get_boolean("pass_until_enrolled", false),
          .hosted_nodes = table.parse_strings("hosted_nodes", parse_endpoint),
          .routing_peers = table.parse_strings("routing_peers", parse_address)};
}

void write_rule_options(TomlWriter& writer, const RuleOptions& options) {
  write_list(writer, "customer_prefixes", options.customer_prefixes);
  write_list(writer, "interior_prefixes", options.interior_prefixes);
  writer.add_boolean("deliver_bare_without_lease", options.deliver_bare_without_lease);
  writer.add_boolean("pass_until_enrolled", options.pass_until_enrolled);
  write_list(writer, "hosted_nodes", options.hosted_nodes);
  write_list(writer, "routing_peers", options.routing_peers);
}

}  // namespace zanmere
