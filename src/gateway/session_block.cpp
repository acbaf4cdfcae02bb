#include "gateway/session_block.h"

#include <endian.h>
#include <net/if.h>
#include <netinet/in.h>
// The kernel's headers must follow those of the C library.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace zanmere::gateway {
namespace {

NetlinkMessage make_set_request(int type, std::uint8_t family) {
  NetlinkMessage request(NFNL_SUBSYS_NFTABLES << 8 | type, nfgenmsg{.nfgen_family = family});
  request.add_string(NFTA_SET_ELEM_LIST_TABLE, "zanmere");
  request.add_string(NFTA_SET_ELEM_LIST_SET, "blocked_links");
  return request;
}

void add_element(NetlinkMessage& request, std::string link) {
  link.resize(IFNAMSIZ);
  request.add_nested(NFTA_LIST_ELEM, [&] {
    request.add_nested(NFTA_SET_ELEM_KEY, [&] { request.add_payload(NFTA_DATA_VALUE, link); });
  });
}

}  // namespace

void block_routing_sessions(const NetlinkSocket& socket, const std::set<std::string>& links) {
  const nfgenmsg batch_header{.res_id = htobe16(NFNL_SUBSYS_NFTABLES)};
  // Each family has a transaction of its own, because the kernel may lack IPv6.
  for (const std::uint8_t family : {NFPROTO_IPV4, NFPROTO_IPV6}) {
    NetlinkMessage addition = make_set_request(NFT_MSG_NEWSETELEM, family);
    addition.add_nested(NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
      for (const std::string& link : links) add_element(addition, link);
    });
    std::string batch;
    for (NetlinkMessage message : {NetlinkMessage(NFNL_MSG_BATCH_BEGIN, batch_header),
                                   make_set_request(NFT_MSG_DELSETELEM, family), addition,
                                   NetlinkMessage(NFNL_MSG_BATCH_END, batch_header)}) {
      message.get()->nlmsg_flags = NLM_F_REQUEST;
      batch.append(reinterpret_cast<const char*>(message.get()), message.get()->nlmsg_len);
    }
    // After a failure, the watcher's next check blocks the sessions.
    send(socket.get_descriptor(), batch.data(), batch.size(), 0);
    socket.discard_notifications();
  }
}

}  // namespace zanmere::gateway
