#pragma once

#include <libmnl/libmnl.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/address.h"

namespace zanmere::gateway {

[[nodiscard]] constexpr std::uint8_t to_socket_family(Family family) noexcept {
  return family == Family::kIpv4 ? AF_INET : AF_INET6;
}

/// A view of the attributes of a message. An absent attribute reads as zero or empty.
class NetlinkAttributes {
 public:
  NetlinkAttributes() = default;
  NetlinkAttributes(const void* payload, std::size_t size);

  [[nodiscard]] bool contains(int type) const { return attributes_.contains(type); }

  template <typename Value = std::uint32_t>
  [[nodiscard]] Value get_value(int type) const {
    Value value{};
    const std::string_view payload = get_payload(type);
    payload.copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }
  [[nodiscard]] std::string_view get_payload(int type) const;
  [[nodiscard]] std::string get_string(int type) const;
  [[nodiscard]] Address get_address(int type, Family family) const;
  [[nodiscard]] NetlinkAttributes get_nested(int type) const;

 private:
  std::map<int, std::string_view> attributes_;
};

/// A message that consists of a fixed header, such as `ifinfomsg`, and attributes.
class NetlinkMessage {
 public:
  explicit NetlinkMessage(std::uint16_t type) : buffer_(kMaxRequestSize) {
    mnl_nlmsg_put_header(buffer_.data())->nlmsg_type = type;
  }
  template <typename Header>
  NetlinkMessage(std::uint16_t type, const Header& header) : NetlinkMessage(type) {
    std::memcpy(mnl_nlmsg_put_extra_header(get(), sizeof header), &header, sizeof header);
  }
  /// Copies a received message, to which no attribute may be added.
  explicit NetlinkMessage(const nlmsghdr& received);

  [[nodiscard]] nlmsghdr* get() { return reinterpret_cast<nlmsghdr*>(buffer_.data()); }

  template <typename Value>
  void add_value(std::uint16_t type, const Value& value) {
    mnl_attr_put(get(), type, sizeof value, &value);
  }
  void add_payload(std::uint16_t type, std::string_view payload);
  void add_string(std::uint16_t type, const std::string& value);
  void add_address(std::uint16_t type, const Address& address);

  /// Returns the header and the attributes of a received message.
  template <typename Header>
  [[nodiscard]] std::pair<Header, NetlinkAttributes> parse_payload() const {
    Header header{};
    const std::size_t offset = MNL_NLMSG_HDRLEN + MNL_ALIGN(sizeof header);
    if (buffer_.size() < offset) return {};
    std::memcpy(&header, buffer_.data() + MNL_NLMSG_HDRLEN, sizeof header);
    return {header, {buffer_.data() + offset, buffer_.size() - offset}};
  }

 private:
  static constexpr std::size_t kMaxRequestSize = 512;

  std::vector<char> buffer_;
};

/// The methods throw `std::system_error`, which starts with `context`, if the kernel refuses.
class NetlinkSocket {
 public:
  /// The socket receives the notifications of the multicast `groups`.
  explicit NetlinkSocket(int protocol, std::initializer_list<int> groups = {});

  /// Returns the replies to `request`. `flags` are `NLM_F_DUMP` or those of a change. A dump ends
  /// early once it has `max_reply_count` replies, and the socket is unusable afterwards.
  std::vector<NetlinkMessage> send_request(NetlinkMessage request, std::uint16_t flags,
                                           const std::string& context,
                                           std::size_t max_reply_count = SIZE_MAX);
  /// Deletes the object that a dump has returned as `entry`, with a request of `type`.
  void delete_entry(NetlinkMessage entry, std::uint16_t type, const std::string& context);

  [[nodiscard]] int get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }
  void discard_notifications() const;

 private:
  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace zanmere::gateway
