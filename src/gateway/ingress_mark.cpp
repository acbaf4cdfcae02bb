#include "gateway/ingress_mark.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <sys/syscall.h>

namespace zanmere::gateway {
namespace {

constexpr const char* kSubject = "the tc filters of the devices";
constexpr std::uint32_t kFilterPriority = 7301;
constexpr std::uint32_t kFilterHandle = 1;

FileDescriptor load_program() {
  constexpr std::int16_t kMarkOffset = offsetof(__sk_buff, mark);
  // skb->mark = kIngressMark; return TC_ACT_UNSPEC;
  const std::array<bpf_insn, 4> instructions{{
      {BPF_ALU | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, kIngressMark},
      {BPF_STX | BPF_MEM | BPF_W, BPF_REG_1, BPF_REG_0, kMarkOffset, 0},
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, TC_ACT_UNSPEC},
      {BPF_JMP | BPF_EXIT, 0, 0, 0, 0},
  }};
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  request.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  request.insn_cnt = instructions.size();
  request.insns = reinterpret_cast<std::uintptr_t>(instructions.data());
  request.license = reinterpret_cast<std::uintptr_t>("Apache-2.0");
  return FileDescriptor(
      check_system_call(static_cast<int>(syscall(SYS_bpf, BPF_PROG_LOAD, &request, sizeof request)),
                        "cannot load the BPF program of the tc filters"));
}

void add_filter_if_absent(NetlinkSocket& socket, int device_index) {
  const tcmsg header{.tcm_ifindex = device_index,
                     .tcm_handle = kFilterHandle,
                     .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS),
                     .tcm_info = kFilterPriority << 16 | htons(ETH_P_ALL)};
  for (const NetlinkMessage& entry : socket.list_entries({RTM_GETTFILTER, header}, kSubject)) {
    if (entry.parse_payload<tcmsg>().first.tcm_handle == kFilterHandle) return;
  }
  const FileDescriptor program = load_program();
  NetlinkMessage qdisc(RTM_NEWQDISC, tcmsg{.tcm_ifindex = device_index,
                                           .tcm_handle = TC_H_MAJ(TC_H_CLSACT),
                                           .tcm_parent = TC_H_CLSACT});
  qdisc.add_string(TCA_KIND, "clsact");
  socket.apply_change(qdisc, kSubject, NLM_F_CREATE);
  NetlinkMessage filter(RTM_NEWTFILTER, header);
  filter.add_string(TCA_KIND, "bpf");
  filter.add_nested(TCA_OPTIONS, [&] {
    filter.add_value(TCA_BPF_FD, program.get());
    filter.add_string(TCA_BPF_NAME, "zanmere");
    filter.add_value<std::uint32_t>(TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT);
  });
  socket.apply_change(filter, kSubject, NLM_F_CREATE);
}

}  // namespace

void IngressMark::configure_filters(NetlinkSocket& socket, const Links& links) {
  for (const int index : find_link_indices(links, {kInsideDevice, kUpstreamDevice})) {
    try {
      if (!refused_indices_.contains(index)) add_filter_if_absent(socket, index);
    } catch (const std::system_error& error) {
      if (error.code().value() != EMFILE && error.code().value() != ENFILE)
        refused_indices_.insert(index);
    }
  }
}

}  // namespace zanmere::gateway
