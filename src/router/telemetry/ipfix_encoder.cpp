#include "router/telemetry/ipfix_encoder.h"

#include <fixbuf/public.h>
#include <netinet/tcp.h>

#include "base/error.h"
#include "net/ip_packet.h"
#include "net/packet_fields.h"

namespace zanmere {
namespace {

constexpr std::uint16_t kIpv4TemplateId = 256;
constexpr std::uint16_t kIpv6TemplateId = 257;
constexpr std::uint16_t kSamplerTemplateId = 258;
constexpr std::uint16_t kInterfaceTemplateId = 259;

struct Element {
  const char* name;
  std::uint16_t size;
};

// libfixbuf reads a record as the elements of its template, without padding and in the host's byte
// order. Each structure therefore equals the list that follows it.

template <typename AddressType>
struct [[gnu::packed]] FlowRecord {
  AddressType source_address;
  AddressType destination_address;
  std::uint64_t start_time_ms;
  std::uint64_t end_time_ms;
  std::uint32_t byte_count;
  std::uint32_t packet_count;
  std::uint32_t sampling_interval;
  FlowInterface input;
  FlowInterface output;
  std::uint16_t source_port;
  std::uint16_t destination_port;
  std::uint8_t protocol;
  std::uint8_t tcp_flags;
  std::uint8_t forwarding_status;
  /// A dropped packet is observed at the ingress (0), and a forwarded one at the egress (1).
  std::uint8_t direction;
};
std::vector<Element> list_flow_elements(Element source, Element destination) {
  return {source,
          destination,
          {"flowStartMilliseconds", 8},
          {"flowEndMilliseconds", 8},
          {"octetDeltaCount", 4},
          {"packetDeltaCount", 4},
          {"samplingInterval", 4},
          {"ingressInterface", 4},
          {"egressInterface", 4},
          {"sourceTransportPort", 2},
          {"destinationTransportPort", 2},
          {"protocolIdentifier", 1},
          {"tcpControlBits", 1},
          {"forwardingStatus", 1},
          {"flowDirection", 1}};
}

/// nfdump 1.7.1 would ignore this record if it also had `samplingAlgorithm`.
struct SamplerRecord {
  std::uint32_t domain_id;
  std::uint32_t sampling_interval;
};
constexpr Element kSamplerElements[] = {{"observationDomainId", 4}, {"samplingInterval", 4}};

/// nfdump 1.7.1 reads only this layout: a scope, the index, and a description that is padded with
/// zeros.
struct InterfaceRecord {
  FlowInterface scope;
  FlowInterface interface;
  std::array<char, 80> description{};
};
constexpr Element kInterfaceElements[] = {
    {"ingressInterface", 4},
    {"ingressInterface", 4},
    {"interfaceDescription", sizeof(InterfaceRecord::description)}};

/// Returns the nearest value of `forwardingStatus` in RFC 7270.
std::uint8_t get_forwarding_status(std::optional<DropReason> reason) {
  enum : std::uint8_t {
    kForwarded = 64,
    kDropped = 128,
    kUnroutable = 131,
    kAdjacency = 132,
    kPolicer = 138,
    kRpf = 140
  };
  if (!reason) return kForwarded;
  switch (*reason) {
    case DropReason::kMissingTag:
    case DropReason::kTagMismatch:
    case DropReason::kSourceNotOwned:
      return kRpf;
    case DropReason::kNoRoute:
      return kUnroutable;
    case DropReason::kPeerUnreachable:
      return kAdjacency;
    case DropReason::kOverload:
      return kPolicer;
    default:
      return kDropped;
  }
}

/// Returns zero addresses unless `header` starts with a whole IP header.
PacketFields parse_header(ByteView header) {
  if (header.size() < kIpv4HeaderSize) return {};
  const unsigned version = header[0] >> 4;
  const std::size_t size = version == 4 ? (header[0] & 0x0f) * 4 : kIpv6HeaderSize;
  const bool is_whole =
      (version == 4 || version == 6) && size >= kIpv4HeaderSize && size <= header.size();
  return is_whole ? parse_packet_fields(header) : PacketFields{};
}

template <typename AddressType>
FlowRecord<AddressType> make_flow_record(const FlowSample& sample, const PacketFields& fields,
                                         std::uint32_t sampling_interval,
                                         AddressType (*convert_address)(const Address&)) {
  const std::uint64_t time_ms = sample.time.time_since_epoch() / std::chrono::milliseconds(1);
  const bool has_tcp_header =
      fields.protocol == IPPROTO_TCP && fields.payload.size() >= sizeof(tcphdr);
  return {
      .source_address = convert_address(fields.source.address),
      .destination_address = convert_address(fields.destination.address),
      .start_time_ms = time_ms,
      .end_time_ms = time_ms,
      .byte_count = sample.size,
      .packet_count = 1,
      .sampling_interval = sampling_interval,
      .input = sample.input,
      .output = sample.output,
      .source_port = fields.source.port,
      .destination_port = fields.destination.port,
      .protocol = fields.protocol,
      .tcp_flags = has_tcp_header ? fields.payload[offsetof(tcphdr, th_flags)] : std::uint8_t{0},
      .forwarding_status = get_forwarding_status(sample.find_drop_reason()),
      .direction = !sample.find_drop_reason()};
}

std::uint32_t convert_ipv4(const Address& address) { return address.value; }

std::array<std::uint8_t, 16> convert_ipv6(const Address& address) {
  std::array<std::uint8_t, 16> bytes{};
  store_address(address, bytes.data());
  return bytes;
}

}  // namespace

/// The templates are constant and the output is memory, so no call can fail but for a full message.
struct IpfixEncoder::Session {
  Session() = default;
  Session(const Session&) = delete;
  ~Session() {
    fBufFree(buffer);
    fbInfoModelFree(model);
  }

  void check_result(bool is_successful) const {
    check_invariant(is_successful, error != nullptr ? error->message : "libfixbuf has failed");
  }

  /// An options template has one scope element, which is its first.
  void add_template(std::uint16_t id, std::span<const Element> elements, bool is_options) {
    fbTemplate_t* layout = fbTemplateAlloc(model);
    for (const auto& [name, size] : elements) {
      fbInfoElementSpec_t specification{const_cast<char*>(name), size, 0};
      check_result(fbTemplateAppendSpec(layout, &specification, 0, &error) != 0);
    }
    if (is_options) fbTemplateSetOptionsScope(layout, 1);
    for (const gboolean is_internal : {1, 0})
      check_result(fbSessionAddTemplate(session, is_internal, id, layout, &error) != 0);
  }

  std::array<std::uint8_t, kMaxMessageSize> message{};
  fbInfoModel_t* model = fbInfoModelAlloc();
  /// `buffer` owns these two.
  fbSession_t* session = fbSessionAlloc(model);
  fbExporter_t* exporter = fbExporterAllocBuffer(message.data(), message.size());
  fBuf_t* buffer = nullptr;
  GError* error = nullptr;
  bool has_content = false;
};

IpfixEncoder::IpfixEncoder(std::uint32_t domain_id, std::uint32_t sampling_interval,
                           MessageHandler handle_message)
    : domain_id_(domain_id),
      sampling_interval_(sampling_interval),
      handle_message_(std::move(handle_message)),
      session_(std::make_unique<Session>()) {
  // Templates belong to the domain in which they are added.
  fbSessionSetDomain(session_->session, domain_id);
  session_->add_template(
      kIpv4TemplateId, list_flow_elements({"sourceIPv4Address", 4}, {"destinationIPv4Address", 4}),
      /*is_options=*/false);
  session_->add_template(
      kIpv6TemplateId,
      list_flow_elements({"sourceIPv6Address", 16}, {"destinationIPv6Address", 16}),
      /*is_options=*/false);
  session_->add_template(kSamplerTemplateId, kSamplerElements, /*is_options=*/true);
  session_->add_template(kInterfaceTemplateId, kInterfaceElements, /*is_options=*/true);
  session_->buffer = fBufAllocForExport(session_->session, session_->exporter);
  // The automatic mode would overwrite a full message before `handle_message_` has got it.
  fBufSetAutomaticMode(session_->buffer, FALSE);
}

IpfixEncoder::~IpfixEncoder() = default;

template <typename Record>
void IpfixEncoder::append_record(std::uint16_t template_id, Record record) {
  Session& session = *session_;
  const auto try_append = [&] {
    g_clear_error(&session.error);
    return fBufSetInternalTemplate(session.buffer, template_id, &session.error) != 0 &&
           fBufSetExportTemplate(session.buffer, template_id, &session.error) != 0 &&
           fBufAppend(session.buffer, reinterpret_cast<std::uint8_t*>(&record), sizeof record,
                      &session.error) != 0;
  };
  if (!try_append()) {
    session.check_result(g_error_matches(session.error, FB_ERROR_DOMAIN, FB_ERROR_EOM) != 0);
    flush_message();
    session.check_result(try_append());
  }
  session.has_content = true;
}

void IpfixEncoder::append_templates() {
  flush_message();
  // libfixbuf exports templates only in the automatic mode. They fit one message.
  fBufSetAutomaticMode(session_->buffer, TRUE);
  session_->check_result(fbSessionExportTemplates(session_->session, &session_->error) != 0);
  fBufSetAutomaticMode(session_->buffer, FALSE);
  session_->has_content = true;
  flush_message();
  append_record(kSamplerTemplateId, SamplerRecord{domain_id_, sampling_interval_});
}

void IpfixEncoder::append_interface_name(FlowInterface interface, std::string_view name) {
  InterfaceRecord record{interface, interface};
  name.copy(record.description.data(), record.description.size() - 1);
  append_record(kInterfaceTemplateId, record);
}

void IpfixEncoder::append_sample(const FlowSample& sample) {
  const PacketFields fields = parse_header({sample.header.data(), sample.header_size});
  if (fields.source.address.family == Family::kIpv6) {
    append_record(kIpv6TemplateId,
                  make_flow_record(sample, fields, sampling_interval_, convert_ipv6));
  } else {
    append_record(kIpv4TemplateId,
                  make_flow_record(sample, fields, sampling_interval_, convert_ipv4));
  }
}

void IpfixEncoder::flush_message() {
  Session& session = *session_;
  if (!session.has_content) return;
  session.has_content = false;
  g_clear_error(&session.error);
  session.check_result(fBufEmit(session.buffer, &session.error) != 0);
  handle_message_({session.message.data(), fbExporterGetMsgLen(session.exporter)});
}

}  // namespace zanmere
