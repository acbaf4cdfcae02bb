#pragma once

#include <set>

#include "platform/file_descriptor.h"
#include "router/telemetry/ipfix_config.h"
#include "router/telemetry/ipfix_encoder.h"
#include "rules/address_table.h"

namespace zanmere {

/// Sends samples to one IPFIX collector over UDP, with the templates and names that they need.
class FlowExporter {
 public:
  /// While there are samples, a collector that starts can decode them after this time.
  static constexpr std::chrono::seconds kTemplateInterval{2};

  /// Throws `std::system_error` if the host lacks the collector's address family.
  FlowExporter(const IpfixConfig& config, std::uint32_t domain_id);

  /// Does not block. `table` has the names of the participants.
  void export_samples(std::span<const FlowSample> samples, const AddressTable& table, BootTime now);

  [[nodiscard]] const IpfixConfig& get_config() const { return config_; }
  /// Returns, and forgets, the number of samples that the host has refused to send.
  [[nodiscard]] std::uint64_t take_lost_count() { return std::exchange(lost_count_, 0); }

 private:
  void send_message(ByteView message);

  IpfixConfig config_;
  FileDescriptor socket_;
  IpfixEncoder encoder_;
  BootTime next_template_time_ = BootTime::min();
  /// Those whose names have followed the last templates.
  std::set<FlowInterface> named_interfaces_;
  /// The samples in the encoder's current message.
  std::uint64_t pending_count_ = 0;
  std::uint64_t lost_count_ = 0;
};

}  // namespace zanmere
