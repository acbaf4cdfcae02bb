#include "gateway/attachment.h"

#include <bpf/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>
#include <optional>

#include "platform/file_descriptor.h"

namespace zanmere::gateway {
namespace {

constexpr const char* kSubject = "the tc filters";
constexpr std::uint32_t kFilterHandle = 7301;

/// The headers of Linux 6.1 lack BPF_TCX_INGRESS, BPF_TCX_EGRESS and BPF_F_BEFORE.
bpf_attach_type get_attach_type(Hook hook) {
  return static_cast<bpf_attach_type>(hook == Hook::kIngress ? 46 : 47);
}
constexpr unsigned kAttachFirstFlag = 1 << 3;

/// Returns the programs in their order, or nothing if the kernel has no tcx.
std::optional<std::vector<std::uint32_t>> list_tcx_programs(int link_index, Hook hook) {
  std::vector<std::uint32_t> ids(64);
  __u32 count = ids.size();
  const int result =
      bpf_prog_query(link_index, get_attach_type(hook), 0, nullptr, ids.data(), &count);
  if (result < 0 && errno == EINVAL) return std::nullopt;
  check_system_call(result, "cannot list the BPF programs of a link");
  ids.resize(count);
  return ids;
}

/// Does nothing for a program that is not a gateway's.
void detach_tcx_program(int link_index, Hook hook, std::uint32_t id) {
  const FileDescriptor program(
      check_system_call(bpf_prog_get_fd_by_id(id), "cannot open a BPF program"));
  bpf_prog_info info{};
  __u32 size = sizeof info;
  if (bpf_obj_get_info_by_fd(program.get(), &info, &size) == 0 &&
      std::string_view(info.name).starts_with("zanmere_")) {
    check_system_call(bpf_prog_detach2(program.get(), link_index, get_attach_type(hook)),
                      "cannot detach a BPF program");
  }
}

tcmsg make_filter_header(int link_index, Hook hook) {
  return {.tcm_ifindex = link_index,
          .tcm_handle = kFilterHandle,
          .tcm_parent =
              TC_H_MAKE(TC_H_CLSACT, hook == Hook::kIngress ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS),
          .tcm_info = 1U << 16 | htons(ETH_P_ALL)};
}

NetlinkMessage make_qdisc_request(std::uint16_t type, int link_index) {
  NetlinkMessage request(type, tcmsg{.tcm_ifindex = link_index,
                                     .tcm_handle = TC_H_MAJ(TC_H_CLSACT),
                                     .tcm_parent = TC_H_CLSACT});
  request.add_string(TCA_KIND, "clsact");
  return request;
}

/// Returns 0 if the gateway has no filter there.
std::uint32_t find_filter_program(NetlinkSocket& socket, int link_index, Hook hook) {
  const NetlinkMessage query(RTM_GETTFILTER, make_filter_header(link_index, hook));
  for (const NetlinkMessage& entry : socket.list_entries(query, kSubject)) {
    const auto [header, attributes] = entry.parse_payload<tcmsg>();
    if (header.tcm_handle == kFilterHandle && attributes.get_string(TCA_KIND) == "bpf")
      return attributes.get_nested(TCA_OPTIONS).get_value(TCA_BPF_ID);
  }
  return 0;
}

bool attach_filter(NetlinkSocket& socket, int link_index, Hook hook, const Program& program) {
  if (find_filter_program(socket, link_index, hook) == program.id) return false;
  socket.apply_change(make_qdisc_request(RTM_NEWQDISC, link_index),
                      "the qdisc clsact, which must replace any qdisc ingress", NLM_F_CREATE);
  NetlinkMessage filter(RTM_NEWTFILTER, make_filter_header(link_index, hook));
  filter.add_string(TCA_KIND, "bpf");
  filter.add_nested(TCA_OPTIONS, [&] {
    filter.add_value(TCA_BPF_FD, program.descriptor);
    filter.add_string(TCA_BPF_NAME, "zanmere");
    filter.add_value<std::uint32_t>(TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT);
  });
  socket.apply_change(filter, "the tc filters of priority 1", NLM_F_CREATE);
  return true;
}

}  // namespace

bool attach_program(NetlinkSocket& socket, int link_index, Hook hook, const Program& program) {
  const auto ids = list_tcx_programs(link_index, hook);
  if (!ids) return attach_filter(socket, link_index, hook, program);
  if (!ids->empty() && ids->front() == program.id) return false;
  if (std::ranges::count(*ids, program.id) > 0) detach_tcx_program(link_index, hook, program.id);
  check_system_call(
      bpf_prog_attach(program.descriptor, link_index, get_attach_type(hook), kAttachFirstFlag),
      "cannot attach a BPF program");
  for (const std::uint32_t id : *ids) {
    if (id != program.id) detach_tcx_program(link_index, hook, id);
  }
  return true;
}

void detach_programs(NetlinkSocket& socket, int link_index) {
  bool has_deleted_filter = false;
  bool has_other_filter = false;
  for (const Hook hook : {Hook::kIngress, Hook::kEgress}) {
    if (const auto ids = list_tcx_programs(link_index, hook)) {
      for (const std::uint32_t id : *ids) detach_tcx_program(link_index, hook, id);
      continue;
    }
    tcmsg header = make_filter_header(link_index, hook);
    if (find_filter_program(socket, link_index, hook) != 0) {
      socket.apply_change({RTM_DELTFILTER, header}, kSubject);
      has_deleted_filter = true;
    }
    header.tcm_info = 0;
    has_other_filter |= !socket.list_entries({RTM_GETTFILTER, header}, kSubject).empty();
  }
  if (has_deleted_filter && !has_other_filter) delete_filters(socket, link_index);
}

void delete_filters(NetlinkSocket& socket, int link_index) try {
  socket.apply_change(make_qdisc_request(RTM_DELQDISC, link_index), kSubject);
} catch (const std::system_error& error) {
  if (error.code().value() != ENOENT && error.code().value() != EINVAL) throw;
}

}  // namespace zanmere::gateway
