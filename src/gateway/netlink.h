#pragma once

#include <libmnl/libmnl.h>

#include <cstring>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/address.h"

namespace zanmere::gateway {

[[nodiscard]] constexpr std::uint8_t to_socket_family(Family family) noexcept {
  return family == Family::kIpv4 ? AF_INET : AF_INET6;
}

[[nodiscard]] constexpr Family from_socket_family(int family) noexcept {
  return family == AF_INET ? Family::kIpv4 : Family::kIpv6;
}

/// Names of the parts of the configuration that had to be changed.
using Changes = std::set<std::string>;

/// A view of the attributes of a message. An absent attribute reads as zero or empty.
class NetlinkAttributes {
 public:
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
  template <typename Header>
  NetlinkMessage(std::uint16_t type, const Header& header)
      : buffer_(MNL_NLMSG_HDRLEN + MNL_ALIGN(sizeof header)) {
    mnl_nlmsg_put_header(buffer_.data())->nlmsg_type = type;
    std::memcpy(mnl_nlmsg_put_extra_header(get(), sizeof header), &header, sizeof header);
  }
  explicit NetlinkMessage(const nlmsghdr* received);

  [[nodiscard]] nlmsghdr* get() { return reinterpret_cast<nlmsghdr*>(buffer_.data()); }

  template <typename Value>
  void add_value(std::uint16_t type, const Value& value) {
    add_payload(type, {reinterpret_cast<const char*>(&value), sizeof value});
  }
  void add_payload(std::uint16_t type, std::string_view payload);
  void add_string(std::uint16_t type, const std::string& value);
  void add_address(std::uint16_t type, const Address& address);

  /// Adds an attribute that contains those which `add_attributes()` adds.
  void add_nested(std::uint16_t type, const auto& add_attributes) {
    const std::size_t offset = buffer_.size();
    add_payload(type | NLA_F_NESTED, "");
    add_attributes();
    mnl_attr_nest_end(get(), reinterpret_cast<nlattr*>(&buffer_[offset]));
  }

  /// Returns the header and the attributes of a received message.
  template <typename Header>
  [[nodiscard]] std::pair<Header, NetlinkAttributes> parse_payload() const {
    Header header{};
    const std::size_t offset = MNL_NLMSG_HDRLEN + MNL_ALIGN(sizeof header);
    if (buffer_.size() < offset) throw std::runtime_error("a netlink message is truncated");
    std::memcpy(&header, buffer_.data() + MNL_NLMSG_HDRLEN, sizeof header);
    return {header, {buffer_.data() + offset, buffer_.size() - offset}};
  }

 private:
  std::vector<char> buffer_;
};

/// The methods throw `std::system_error`, which names `subject`, if the kernel refuses.
class NetlinkSocket {
 public:
  /// The socket adds the subject of each change to `changes`, unless that is null. It receives the
  /// notifications of the multicast `groups`.
  explicit NetlinkSocket(int protocol, Changes* changes = nullptr,
                         std::initializer_list<int> groups = {});

  /// Ends early once it has `max_count` entries, and the socket is unusable afterwards.
  std::vector<NetlinkMessage> list_entries(const NetlinkMessage& request,
                                           const std::string& subject,
                                           std::size_t max_count = SIZE_MAX);
  NetlinkMessage read_entry(NetlinkMessage request, const std::string& subject);
  void apply_change(NetlinkMessage request, const std::string& subject, std::uint16_t flags = 0);
  /// Deletes the object that `list_entries` has returned as `entry`, with a request of `type`.
  void delete_entry(NetlinkMessage entry, std::uint16_t type, const std::string& subject);

  [[nodiscard]] int get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }
  void discard_notifications() const;

 private:
  /// Returns the replies, or nothing if a change has interrupted the dump.
  std::optional<std::vector<NetlinkMessage>> send_request(NetlinkMessage request,
                                                          std::uint16_t flags,
                                                          const std::string& context,
                                                          std::size_t max_reply_count = SIZE_MAX);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  Changes* changes_;
};

}  // namespace zanmere::gateway
