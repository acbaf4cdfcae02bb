#pragma once

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>

#include "gateway/bpf/host_maps.h"
#include "gateway/programs.h"
#include "gateway/table/kernel_table.h"
#include "platform/clock.h"
#include "unit/forward/packet_builders.h"
#include "unit/forward/rules_fixture.h"

namespace zanmere::gateway {

using bpf::LinkRole;

/// The programs of Alice's gateway. They are attached to no link: the kernel runs them on a copy of
/// a packet, and sends nothing. An outcome is "pass", "redirect" or a drop label.
struct KernelFixture : RulesFixture {
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "loading BPF programs needs root";
    now.boot = read_boot_clock();
    authorization = {now.boot + 1h, now.get_wall_offset()};
    programs.emplace();
    restart_router();
    shared = &programs->get_table();
    programs->get_state().settings.router_mark = 0x4321;
    // The kernel would otherwise redirect its first drops as samples.
    set_used_budget(0, UINT32_MAX);
  }

  /// `index` is a `BudgetKind`. The budget is not renewed afterwards.
  void set_used_budget(std::uint32_t index, std::int64_t used_count) const {
    const std::array<std::int64_t, 2> budget{INT64_MAX, used_count};
    const std::vector budgets(libbpf_num_possible_cpus(), budget);
    bpf_map_update_elem(programs->get_map("budgets"), &index, budgets.data(), BPF_ANY);
  }

  void restart_router() { kernel_table.emplace(programs->get_map("shared_table")); }

  /// Returns the rules that it has published.
  Rules publish_rules() {
    const Rules rules = make_rules();
    kernel_table->publish_rules(*table, /*has_new_addresses=*/true, authorization, now);
    return rules;
  }

  /// The kernel runs a test on the link with index 1. The link of arrival has the index 2.
  std::string run_program(const char* name, const Bytes& packet, LinkRole role,
                          std::optional<LinkRole> origin = {}, std::uint32_t mark = 0) {
    for (const auto& [index, link_role] : {std::pair(1U, role), {2U, origin.value_or(role)}}) {
      const bpf::LinkEntry entry{index, link_role, /*is_ethernet=*/true};
      bpf_map_update_elem(programs->get_map("links"), &index, &entry, BPF_ANY);
    }
    Bytes frame(ETH_HLEN);
    boost::endian::store_big_u16(&frame[12], packet[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6);
    frame.insert(frame.end(), packet.begin(), packet.end());
    __sk_buff context{.mark = mark, .ingress_ifindex = origin ? 2U : 0U};
    bpf_test_run_opts run{.sz = sizeof run,
                          .data_in = frame.data(),
                          .data_size_in = static_cast<std::uint32_t>(frame.size()),
                          .ctx_in = &context,
                          .ctx_out = &context,
                          .ctx_size_in = sizeof context,
                          .ctx_size_out = sizeof context};
    check_system_call(bpf_prog_test_run_opts(programs->get_program(name), &run), name);
    output_mark = context.mark;
    if (run.retval == TC_ACT_REDIRECT) return "redirect";
    if (run.retval != TC_ACT_SHOT) return "pass";
    const auto previous = std::exchange(drop_counts, {});
    for (const auto& cpu_counts : shared->drop_counts) {
      for (std::size_t index = 0; index < drop_counts.size(); ++index)
        drop_counts[index] += cpu_counts[index].packet_count;
    }
    const auto reason = std::ranges::mismatch(previous, drop_counts).in1;
    return reason == previous.end() ? "uncounted"
                                    : std::string(kDropLabels[reason - previous.begin()]);
  }

  std::string run_ingress(const Bytes& packet, LinkRole role = LinkRole::kUpstream) {
    return run_program("zanmere_ingress", packet, role);
  }

  /// Takes `packet` through both links. `is_source_routed` is the result of the reverse lookup.
  std::string forward_packet(const Bytes& packet, LinkRole input, LinkRole output,
                             bool is_source_routed = false) {
    if (const std::string outcome = run_ingress(packet, input); outcome != "pass") return outcome;
    // This is what the nftables chain leaves. On a customer link, it stands for an absent chain.
    const bool is_checked = output_mark == bpf::kRouteLookupMark;
    const std::uint32_t mark = input == LinkRole::kCustomer
                                   ? (is_source_routed ? 0 : output_mark)
                                   : (is_checked && is_source_routed ? bpf::kCheckedMark : 0);
    return run_program("zanmere_egress", packet, output, input, mark);
  }

  std::optional<Programs> programs;
  std::optional<KernelTable> kernel_table;
  bpf::SharedTable* shared = nullptr;
  std::array<std::uint64_t, kDropLabels.size()> drop_counts{};
  std::uint32_t output_mark = 0;
};

}  // namespace zanmere::gateway
