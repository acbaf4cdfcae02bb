#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "diagnosis/flow_sample.h"

namespace zanmere {

/// Encodes samples as IPFIX messages (RFC 7011) with libfixbuf. Each sample is a flow of one
/// packet.
class IpfixEncoder {
 public:
  /// A message fits a UDP datagram on any IPv6 path.
  static constexpr std::size_t kMaxMessageSize = 1'232;

  using MessageHandler = std::function<void(ByteView message)>;

  /// `handle_message` gets each message that is full or flushed. `domain_id` tells a collector the
  /// routers of one host apart.
  IpfixEncoder(std::uint32_t domain_id, std::uint32_t sampling_interval,
               MessageHandler handle_message);
  ~IpfixEncoder();

  /// Appends the templates and the sampling interval. It must precede all else, and be repeated for
  /// a collector that has started later.
  void append_templates();
  void append_interface_name(FlowInterface interface, std::string_view name);
  void append_sample(const FlowSample& sample);
  /// Ends the current message, unless it is empty.
  void flush_message();

 private:
  struct Session;

  template <typename Record>
  void append_record(std::uint16_t template_id, Record record);

  std::uint32_t domain_id_;
  std::uint32_t sampling_interval_;
  MessageHandler handle_message_;
  std::unique_ptr<Session> session_;
};

}  // namespace zanmere
