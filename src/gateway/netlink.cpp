#include "gateway/netlink.h"

#include <array>

#include "platform/file_descriptor.h"

namespace zanmere::gateway {

NetlinkAttributes::NetlinkAttributes(const void* payload, std::size_t size) {
  const auto add_attribute = [](const nlattr* attribute, void* self) {
    static_cast<NetlinkAttributes*>(self)->attributes_[mnl_attr_get_type(attribute)] = {
        static_cast<const char*>(mnl_attr_get_payload(attribute)),
        mnl_attr_get_payload_len(attribute)};
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(payload, size, add_attribute, this);
}

std::string_view NetlinkAttributes::get_payload(int type) const {
  return contains(type) ? attributes_.at(type) : "";
}

std::string NetlinkAttributes::get_string(int type) const {
  const std::string_view payload = get_payload(type);
  return std::string(payload.substr(0, payload.find('\0')));
}

Address NetlinkAttributes::get_address(int type, Family family) const {
  return load_address(family, get_value<std::array<std::uint8_t, sizeof(Uint128)>>(type).data());
}

NetlinkAttributes NetlinkAttributes::get_nested(int type) const {
  const std::string_view payload = get_payload(type);
  return {payload.data(), payload.size()};
}

NetlinkMessage::NetlinkMessage(const nlmsghdr* received) : buffer_(received->nlmsg_len) {
  std::memcpy(buffer_.data(), received, buffer_.size());
}

void NetlinkMessage::add_payload(std::uint16_t type, std::string_view payload) {
  buffer_.resize(buffer_.size() + MNL_ATTR_HDRLEN + MNL_ALIGN(payload.size()));
  mnl_attr_put(get(), type, payload.size(), payload.data());
}

void NetlinkMessage::add_string(std::uint16_t type, const std::string& value) {
  add_payload(type, {value.c_str(), value.size() + 1});
}

void NetlinkMessage::add_address(std::uint16_t type, const Address& address) {
  std::string bytes(get_bit_count(address.family) / 8, '\0');
  store_address(address, reinterpret_cast<std::uint8_t*>(bytes.data()));
  add_payload(type, bytes);
}

NetlinkSocket::NetlinkSocket(int protocol, Changes* changes, std::initializer_list<int> groups)
    : socket_(mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close), changes_(changes) {
  const std::string context = "cannot open netlink protocol " + std::to_string(protocol);
  check_system_call(socket_ ? mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID) : -1,
                    context.c_str());
  const auto set_option = [&](int option, int value) {
    check_system_call(mnl_socket_setsockopt(socket_.get(), option, &value, sizeof value),
                      context.c_str());
  };
  // Makes the kernel apply the filter of a dump, so that a full BGP table is never copied.
  set_option(NETLINK_GET_STRICT_CHK, 1);
  for (const int group : groups) set_option(NETLINK_ADD_MEMBERSHIP, group);
}

std::optional<std::vector<NetlinkMessage>> NetlinkSocket::send_request(
    NetlinkMessage request, std::uint16_t flags, const std::string& context,
    std::size_t max_reply_count) {
  constexpr std::size_t kMaxReplySize = 32'768;  // The kernel's limit on one part of a dump.
  request.get()->nlmsg_flags = NLM_F_REQUEST | flags;
  check_system_call(mnl_socket_sendto(socket_.get(), request.get(), request.get()->nlmsg_len),
                    context.c_str());
  // `mnl_cb_run` would leave the rest of an interrupted dump in the socket.
  std::vector<NetlinkMessage> replies;
  bool is_interrupted = false;
  for (std::vector<char> buffer(kMaxReplySize); replies.size() < max_reply_count;) {
    int size = check_system_call(mnl_socket_recvfrom(socket_.get(), buffer.data(), buffer.size()),
                                 context.c_str());
    for (auto* reply = reinterpret_cast<nlmsghdr*>(buffer.data()); mnl_nlmsg_ok(reply, size);
         reply = mnl_nlmsg_next(reply, &size)) {
      is_interrupted |= (reply->nlmsg_flags & NLM_F_DUMP_INTR) != 0;
      if (reply->nlmsg_type >= NLMSG_MIN_TYPE) {
        replies.emplace_back(reply);
        continue;
      }
      if (is_interrupted) return std::nullopt;
      const int error = -*static_cast<const int*>(mnl_nlmsg_get_payload(reply));
      // A routing table that has never had a route does not exist.
      if (error == 0 || (error == ENOENT && flags == NLM_F_DUMP)) return replies;
      throw std::system_error(error, std::generic_category(), context);
    }
  }
  return replies;
}

std::vector<NetlinkMessage> NetlinkSocket::list_entries(const NetlinkMessage& request,
                                                        const std::string& subject,
                                                        std::size_t max_count) {
  for (;;) {
    auto replies = send_request(request, NLM_F_DUMP, "cannot list " + subject, max_count);
    if (replies) return std::move(*replies);
  }
}

NetlinkMessage NetlinkSocket::read_entry(NetlinkMessage request, const std::string& subject) {
  return send_request(std::move(request), NLM_F_ACK, "cannot read " + subject).value().at(0);
}

void NetlinkSocket::apply_change(NetlinkMessage request, const std::string& subject,
                                 std::uint16_t flags) {
  send_request(std::move(request), NLM_F_ACK | flags, "cannot change " + subject);
  if (changes_ != nullptr) changes_->insert(subject);
}

void NetlinkSocket::delete_entry(NetlinkMessage entry, std::uint16_t type,
                                 const std::string& subject) {
  entry.get()->nlmsg_type = type;
  apply_change(std::move(entry), subject);
}

void NetlinkSocket::discard_notifications() const {
  constexpr int kMaxCount = 4096;
  for (int count = 0; count < kMaxCount; ++count) {
    if (recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT) < 0 && errno != ENOBUFS) return;
  }
}

}  // namespace zanmere::gateway
