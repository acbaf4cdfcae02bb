#include "router/telemetry/flow_exporter.h"

#include <net/if.h>

#include "packet_io/udp/udp_socket.h"

namespace zanmere {
namespace {

std::string get_interface_name(FlowInterface interface, const AddressTable& table) {
  const auto get_offset = [&](FlowInterface first) {
    return static_cast<std::uint32_t>(interface) - static_cast<std::uint32_t>(first);
  };
  if (interface == FlowInterface::kInside) return "inside";
  if (interface == FlowInterface::kOutside) return "outside";
  if (interface == FlowInterface::kSibling) return "sibling";
  if (const std::uint32_t reason = get_offset(FlowInterface::kFirstDiscard);
      reason < kDropLabels.size())
    return fmt::format("drop:{}", kDropLabels[reason]);
  std::array<char, IF_NAMESIZE> link_name{};
  if (interface >= FlowInterface::kFirstLink &&
      if_indextoname(get_offset(FlowInterface::kFirstLink), link_name.data()) != nullptr)
    return fmt::format("link:{}", link_name.data());
  for (const auto& [side, participant, direct_peer] : table.get_owners()) {
    if (get_participant_interface(side, participant->id) == interface)
      return fmt::format("{}:{}", side == Side::kUpper ? "peer" : "lower", participant->name);
  }
  return "removed";
}

}  // namespace

FlowExporter::FlowExporter(const IpfixConfig& config, std::uint32_t domain_id)
    : config_(config),
      socket_(open_sending_socket({config.collector.address.family})),
      encoder_(domain_id, config.sampling_interval,
               std::bind_front(&FlowExporter::send_message, this)) {}

void FlowExporter::export_samples(std::span<const FlowSample> samples, const AddressTable& table,
                                  BootTime now) {
  if (!samples.empty() && now >= next_template_time_) {
    next_template_time_ = now + kTemplateInterval;
    named_interfaces_.clear();
    encoder_.append_templates();
  }
  for (const FlowSample& sample : samples) {
    for (const FlowInterface interface : {sample.input, sample.output}) {
      if (named_interfaces_.insert(interface).second)
        encoder_.append_interface_name(interface, get_interface_name(interface, table));
    }
    encoder_.append_sample(sample);
    ++pending_count_;
  }
  encoder_.flush_message();
}

void FlowExporter::send_message(ByteView message) {
  const SocketAddress address = make_socket_address(config_.collector);
  if (sendto(socket_.get(), message.data(), message.size(), 0, &address.generic, sizeof address) <
      0)
    lost_count_ += pending_count_;
  pending_count_ = 0;
}

}  // namespace zanmere
