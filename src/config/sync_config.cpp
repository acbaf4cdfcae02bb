#include "config/sync_config.h"

#include <map>

#include "alliance/state.h"
#include "base/decimal.h"
#include "base/search.h"
#include "config/prefix_file.h"
#include "config/toml.h"

namespace zanmere {
namespace {

constexpr std::int64_t kMaxDelaySeconds = std::chrono::seconds(std::chrono::days(3650)).count();

std::pair<std::string, std::uint16_t> parse_host_and_port(const std::string& text) {
  if (text.starts_with('[')) {
    const Endpoint endpoint = parse_endpoint(text);
    return {to_string(endpoint.address), endpoint.port};
  }
  const std::size_t colon = text.find(':');
  const std::string host = text.substr(0, colon);
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  const auto port = colon == std::string::npos
                        ? std::nullopt
                        : parse_decimal<std::uint16_t>(std::string_view(text).substr(colon + 1));
  if (host.empty() || !std::ranges::all_of(host, is_host_character) || port.value_or(0) == 0)
    throw InputError("{} is not HOST:PORT, such as \"rpki.example.net:323\"", quote_text(text));
  return {host, *port};
}

/// `owners` has the participant of each AS so far.
SyncParticipant read_participant(const TomlReader& table,
                                 std::map<std::uint32_t, std::string>& owners) {
  SyncParticipant participant{table.parse_string("name", [](const std::string& name) {
    validate_name(name);
    return name;
  })};
  participant.asns = table.parse_numbers("asns", [&](const std::string& text) {
    const std::uint32_t asn = parse_asn(text);
    if (asn == 0) throw InputError("AS0 marks prefixes that no network may originate");
    const std::string& owner = owners.try_emplace(asn, participant.name).first->second;
    if (owner != participant.name) throw InputError("AS{} is also listed for {}", asn, owner);
    return asn;
  });
  if (participant.asns.empty()) table.reject_value("asns", "expected at least one AS number");
  participant.ignored_prefixes = table.parse_strings("ignore", parse_prefix);
  return participant;
}

}  // namespace

SyncConfig read_sync_config(const Path& path) {
  SyncConfig config{.state_file = Path(path) += ".state"};
  read_toml_file(path, [&](const TomlReader& root) {
    std::tie(config.rtr_host, config.rtr_port) = root.parse_string("rtr", parse_host_and_port);
    const auto read_delay = [&](std::string_view key) -> std::optional<std::chrono::seconds> {
      if (!root.contains(key)) return std::nullopt;
      return std::chrono::seconds(root.get_integer(key, 0, kMaxDelaySeconds));
    };
    config.enforcement_delay =
        read_delay("enforce_after_seconds").value_or(config.enforcement_delay);
    config.withdrawal_delay = read_delay("withdraw_after_seconds");
    if (root.contains("state_file")) config.state_file = root.get_path("state_file");
    std::map<std::uint32_t, std::string> owners;
    for (const TomlReader& table : root.get_tables("participant")) {
      SyncParticipant participant = read_participant(table, owners);
      if (find_by(config.participants, &SyncParticipant::name, participant.name) != nullptr)
        table.reject_value("name", participant.name + " is listed twice");
      config.participants.push_back(std::move(participant));
    }
    if (config.participants.empty())
      root.reject_value("participant", "expected at least one table [[participant]]");
  });
  return config;
}

}  // namespace zanmere
