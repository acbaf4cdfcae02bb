#include "packet_io/dpdk/flow_rules.h"

#include <fmt/core.h>

#include "packet_io/ethernet/outer_header.h"
#include "platform/log.h"

namespace zanmere {
namespace {

/// One rule for UDP datagrams to `outside`. It matches whole fields and 16-bit words, because few
/// cards can match less.
class Rule {
 public:
  Rule(const Endpoint& outside, std::size_t queue_index)
      : queue_{static_cast<std::uint16_t>(queue_index)} {
    ipv4_[0].hdr.dst_addr = rte_cpu_to_be_32(static_cast<std::uint32_t>(outside.address.value));
    ipv4_[1].hdr.dst_addr = UINT32_MAX;
    store_address(outside.address, ipv6_[0].hdr.dst_addr);
    std::ranges::fill(ipv6_[1].hdr.dst_addr, UINT8_MAX);
    udp_[0].hdr.dst_port = rte_cpu_to_be_16(outside.port);
    udp_[1].hdr.dst_port = UINT16_MAX;
    pattern_ = {{{RTE_FLOW_ITEM_TYPE_ETH},
                 outside.address.family == Family::kIpv4
                     ? rte_flow_item{RTE_FLOW_ITEM_TYPE_IPV4, &ipv4_[0], nullptr, &ipv4_[1]}
                     : rte_flow_item{RTE_FLOW_ITEM_TYPE_IPV6, &ipv6_[0], nullptr, &ipv6_[1]},
                 {RTE_FLOW_ITEM_TYPE_UDP, &udp_[0], nullptr, &udp_[1]}}};
  }
  Rule(const Rule&) = delete;

  Rule& match_source_port(std::uint16_t port) {
    udp_[0].hdr.src_port = rte_cpu_to_be_16(port);
    udp_[1].hdr.src_port = UINT16_MAX;
    return *this;
  }

  Rule& match_tag_header(DatagramType type, std::uint8_t worker_index, std::uint16_t secret) {
    words_[0] = {static_cast<std::uint8_t>(type), worker_index};
    boost::endian::store_big_u16(words_[1].data(), secret);
    // The offset of each item counts from the end of the previous one.
    constexpr std::array<std::int32_t, 2> kOffsets{0, kQueueSecretOffset - sizeof(Word)};
    for (std::size_t index = 0; index < words_.size(); ++index) {
      raw_[index] = {.relative = 1,
                     .offset = kOffsets[index],
                     .length = sizeof(Word),
                     .pattern = words_[index].data()};
      pattern_[3 + index] = {RTE_FLOW_ITEM_TYPE_RAW, &raw_[index], nullptr, &kRawMask};
    }
    return *this;
  }

  /// Makes the rule apply only to the datagrams that no other rule matches.
  Rule& lower_priority() {
    attributes_.priority = 1;
    return *this;
  }

  [[nodiscard]] bool is_supported(std::uint16_t port_id) {
    return rte_flow_validate(port_id, &attributes_, pattern_.data(), actions_.data(), &error_) == 0;
  }
  /// Returns null if the device refuses the rule.
  [[nodiscard]] rte_flow* create_flow(std::uint16_t port_id) {
    return rte_flow_create(port_id, &attributes_, pattern_.data(), actions_.data(), &error_);
  }

 private:
  using Word = std::array<std::uint8_t, 2>;

  static constexpr Word kWordMask{UINT8_MAX, UINT8_MAX};
  static constexpr rte_flow_item_raw kRawMask{.relative = 1,
                                              .search = 1,
                                              .reserved = 0x3fff'ffff,
                                              .offset = -1,
                                              .limit = UINT16_MAX,
                                              .length = UINT16_MAX,
                                              .pattern = kWordMask.data()};

  rte_flow_attr attributes_{.ingress = 1};
  // Each of these three arrays has the value and the mask.
  std::array<rte_flow_item_ipv4, 2> ipv4_{};
  std::array<rte_flow_item_ipv6, 2> ipv6_{};
  std::array<rte_flow_item_udp, 2> udp_{};
  std::array<Word, 2> words_{};
  std::array<rte_flow_item_raw, 2> raw_{};
  /// The unused items are zero, which ends the pattern.
  std::array<rte_flow_item, 6> pattern_{};
  rte_flow_action_queue queue_;
  std::array<rte_flow_action, 2> actions_{
      {{RTE_FLOW_ACTION_TYPE_QUEUE, &queue_}, {RTE_FLOW_ACTION_TYPE_END}}};
  rte_flow_error error_{};
};

}  // namespace

void FlowRules::install_source_port_rules() const {
  if (worker_count_ == 1) return;
  // Peers use the lowest source ports first, so a card with few rules still steers most traffic.
  std::size_t rule_count = 0;
  while (rule_count <= UINT8_MAX && Rule(outside_, rule_count % worker_count_)
                                            .match_source_port(kFirstOuterSourcePort + rule_count)
                                            .create_flow(port_id_) != nullptr) {
    ++rule_count;
  }
  log_info(fmt::format("DPDK device {} took {} of 256 rules that select a datagram's worker",
                       device_name_, rule_count));
}

bool FlowRules::can_match_secrets() const {
  return Rule(outside_, 0).match_tag_header(DatagramType::kData, 0, 0).is_supported(port_id_);
}

bool FlowRules::install_secret_rules(QueueSecrets secrets) {
  if (has_failed_) return false;
  rte_flow_error error{};
  const bool is_first_call = rules_by_secret_.empty();
  // Several cards require that all rules for one protocol match the same fields.
  if (is_first_call) rte_flow_flush(port_id_, &error);
  std::erase_if(rules_by_secret_, [&](const auto& entry) {
    if (entry.first == secrets.current || entry.first == secrets.previous) return false;
    for (rte_flow* rule : entry.second) rte_flow_destroy(port_id_, rule, &error);
    return true;
  });
  has_failed_ = !add_secret(secrets.current) || !add_secret(secrets.previous);
  if (has_failed_) {
    log_warning(fmt::format("DPDK device {} refused a rule for a queue secret", device_name_));
    rte_flow_flush(port_id_, &error);
    install_source_port_rules();
  } else if (is_first_call) {
    const std::size_t queue_index = static_cast<std::size_t>(QueueClass::kStranger) * worker_count_;
    const bool has_stranger_queue =
        Rule(outside_, queue_index).lower_priority().create_flow(port_id_) != nullptr;
    log_info(fmt::format("DPDK device {} selects queues by the queue secret{}", device_name_,
                         has_stranger_queue ? ", and separates datagrams without it" : ""));
  }
  return !has_failed_;
}

bool FlowRules::add_secret(std::uint16_t secret) {
  const auto [entry, is_new] = rules_by_secret_.try_emplace(secret);
  for (std::size_t worker_index = 0; is_new && worker_index < worker_count_; ++worker_index) {
    for (const DatagramType type : {DatagramType::kData, DatagramType::kAcknowledgement,
                                    DatagramType::kProbe, DatagramType::kFragment}) {
      const std::size_t class_index = static_cast<std::size_t>(get_queue_class(type));
      rte_flow* rule = Rule(outside_, class_index * worker_count_ + worker_index)
                           .match_tag_header(type, worker_index, secret)
                           .create_flow(port_id_);
      if (rule == nullptr) return false;
      entry->second.push_back(rule);
    }
  }
  return true;
}

}  // namespace zanmere
