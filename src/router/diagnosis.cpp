#include "router/diagnosis.h"

#include <fmt/core.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <nlohmann/json.hpp>

#include "base/decimal.h"
#include "base/error.h"
#include "diagnosis/explanation.h"
#include "platform/clock.h"
#include "platform/pcapng.h"
#include "router/drop_report.h"

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;

std::string format_explanation(const Explanation& explanation) {
  Json document{{"source_owner", explanation.source_owner},
                {"destination_owner", explanation.destination_owner}};
  for (const ExplainedArrival& arrival : explanation.arrivals) {
    Json next_hops = Json::array();
    for (const NextHop& hop : arrival.next_hops) {
      next_hops.push_back({{"router", hop.router}, {"endpoint", to_string(hop.endpoint)}});
    }
    document["arrivals"][arrival.arrival] = {
        {"action", arrival.action},
        {"drop_reason", arrival.drop_reason ? Json(*arrival.drop_reason) : Json()},
        {"rule", arrival.rule},
        {"next_hops", std::move(next_hops)}};
  }
  return document.dump();
}

/// Makes a datagram an IP packet. Workers do not record its endpoints, so those are zero.
void prepend_udp_headers(CapturedPacket& packet) {
  struct {
    iphdr ip;
    udphdr udp;
  } headers{};
  packet.original_size += sizeof headers;
  headers.ip.version = IPVERSION;
  headers.ip.ihl = sizeof headers.ip / sizeof(std::uint32_t);
  headers.ip.tot_len = htons(packet.original_size);
  headers.ip.ttl = IPDEFTTL;
  headers.ip.protocol = IPPROTO_UDP;
  headers.udp.len = htons(packet.original_size - sizeof headers.ip);
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&headers);
  packet.bytes.insert(packet.bytes.begin(), bytes, bytes + sizeof headers);
}

CapturedPacket convert_sample(const DropSample& sample) {
  const ByteView bytes = sample.get_bytes();
  CapturedPacket packet{
      WallTime(sample.time_since_epoch), Bytes(bytes.begin(), bytes.end()), sample.original_size,
      fmt::format("{} from {}", kDropLabels[static_cast<std::size_t>(sample.reason)],
                  sample.is_from_inside ? "inside" : "outside")};
  const int version = bytes.empty() ? 0 : bytes[0] >> 4;
  if (version != 4 && version != 6) prepend_udp_headers(packet);
  return packet;
}

std::string format_capture(std::span<const ForwardingCounters> threads) {
  std::vector<DropSample> samples;
  for (const ForwardingCounters& counters : threads) counters.drop_sampler.append_samples(samples);
  std::vector<CapturedPacket> packets(samples.size());
  std::ranges::transform(samples, packets.begin(), convert_sample);
  std::ranges::sort(packets, {}, &CapturedPacket::time);
  return std::string(as_text(encode_pcapng(packets)));
}

}  // namespace

HttpResponse answer_diagnosis_request(std::string_view target, const RouterStatus& status,
                                      const DataPlane& data_plane, TopReport& top_report) {
  if (target == kStatusTarget) {
    return {HttpStatus::kOk, format_status_json(status), "application/json"};
  }
  if (target == kDropsTarget) {
    return {HttpStatus::kOk, format_capture(status.data_plane.counters), "application/x-pcapng"};
  }
  if (target.starts_with(kTopTarget)) {
    const auto row_limit = parse_decimal<std::size_t>(target.substr(target.rfind('/') + 1));
    if (!row_limit) throw InputError("target {} does not end with a row limit", quote_text(target));
    std::string document = top_report.format_json(status.data_plane, *row_limit);
    if (target.starts_with(kTopResetTarget)) top_report.reset_counts(status.data_plane);
    return {HttpStatus::kOk, std::move(document), "application/json"};
  }
  if (target.starts_with(kExplainTarget)) {
    const Path addresses = target.substr(kExplainTarget.size());
    const Explanation explanation = explain_packet(data_plane.get_snapshot(), read_clocks(),
                                                   parse_address(addresses.parent_path().string()),
                                                   parse_address(addresses.filename().string()));
    return {HttpStatus::kOk, format_explanation(explanation), "application/json"};
  }
  if (target == kPrefixesTarget) {
    if (auto prefixes = format_own_prefixes(status)) return {.body = *std::move(prefixes)};
  }
  return {HttpStatus::kNotFound, "the router has no such information"};
}

}  // namespace zanmere
