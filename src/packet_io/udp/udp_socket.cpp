#include "packet_io/udp/udp_socket.h"

#include <linux/in6.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <tuple>

namespace zanmere {
namespace {

/// Holds 40 ms of IMIX at 2 Mpps. Without CAP_NET_ADMIN, `net.core.rmem_max` limits it.
constexpr int kBufferSize = 32 << 20;

int set_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof value);
}

int set_socket_program(int socket, int option, std::span<const sock_filter> program) {
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()),
                          const_cast<sock_filter*>(program.data())};
  return setsockopt(socket, SOL_SOCKET, option, &filter, sizeof filter);
}

void enlarge_buffer(int socket, int privileged_option, int option) {
  if (set_option(socket, SOL_SOCKET, privileged_option, kBufferSize) == 0) return;
  check_system_call(set_option(socket, SOL_SOCKET, option, kBufferSize), "socket buffer size");
}

FileDescriptor bind_socket(const Endpoint& endpoint, bool is_shared,
                           int sharing_option = SO_REUSEPORT) {
  const SocketAddress address = make_socket_address(endpoint);
  const std::string context = "cannot bind UDP endpoint " + to_string(endpoint);
  FileDescriptor result(check_system_call(
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      context.c_str()));
  check_system_call(set_option(result.get(), SOL_SOCKET, sharing_option, is_shared),
                    context.c_str());
  check_system_call(bind(result.get(), &address.generic, sizeof address), context.c_str());
  return result;
}

FileDescriptor prepare_sending(FileDescriptor socket) {
  enlarge_buffer(socket.get(), SO_SNDBUFFORCE, SO_SNDBUF);
  // Nothing reads the socket, so datagrams for it would only occupy memory.
  const sock_filter drop_all[] = {BPF_STMT(BPF_RET, 0)};
  check_system_call(set_socket_program(socket.get(), SO_ATTACH_FILTER, drop_all),
                    "SO_ATTACH_FILTER");
  return socket;
}

}  // namespace

SocketAddress make_socket_address(const Endpoint& endpoint) noexcept {
  SocketAddress result{.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)}};
  if (endpoint.address.family == Family::kIpv6) {
    store_address(endpoint.address, result.ipv6.sin6_addr.s6_addr);
  } else {
    result.ipv4 = {AF_INET, htons(endpoint.port), {htonl(endpoint.address.value)}};
  }
  return result;
}

FileDescriptor open_sending_socket(const Address& address) {
  return prepare_sending(bind_socket({address, 0}, false));
}

FileDescriptor open_tunnel_socket(const Address& address) {
  // Such sockets may share a port, so that the many routers of a lab cannot use up the host's.
  FileDescriptor socket = prepare_sending(bind_socket({address, 0}, true, SO_REUSEADDR));
  if (address.family == Family::kIpv4) {
    check_system_call(set_option(socket.get(), SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE),
                      "IP_MTU_DISCOVER");
  } else {
    for (const auto& [option, value] : {std::pair(IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE),
                                        {IPV6_DONTFRAG, 1},
                                        {IPV6_AUTOFLOWLABEL, 1}}) {
      check_system_call(set_option(socket.get(), SOL_IPV6, option, value), "IPv6 socket option");
    }
  }
  return socket;
}

std::vector<FileDescriptor> open_receiving_sockets(const Endpoint& endpoint,
                                                   std::size_t socket_count, bool use_gro) {
  // A shared socket would silently join the group of another process.
  bind_socket(endpoint, false);
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < socket_count) {
    const int socket = sockets.emplace_back(bind_socket(endpoint, socket_count > 1)).get();
    enlarge_buffer(socket, SO_RCVBUFFORCE, SO_RCVBUF);
    if (use_gro) check_system_call(set_option(socket, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
  }
  return sockets;
}

void set_steering_program(int socket, std::span<const sock_filter> program) {
  check_system_call(set_socket_program(socket, SO_ATTACH_REUSEPORT_CBPF, program),
                    "SO_ATTACH_REUSEPORT_CBPF");
}

void enable_traffic_classes(int socket, Family family) {
  check_system_call(family == Family::kIpv4 ? set_option(socket, SOL_IP, IP_RECVTOS, 1)
                                            : set_option(socket, SOL_IPV6, IPV6_RECVTCLASS, 1),
                    "IP_RECVTOS");
}

// The first SIOCGSTAMPNS request enables them.
void enable_arrival_times(int socket) { std::ignore = read_queue_delay(socket); }

Duration read_queue_delay(int socket) {
  timespec time{};
  if (ioctl(socket, SIOCGSTAMPNS, &time) != 0) return {};
  const WallTime arrival_time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  return std::max(std::chrono::system_clock::now() - arrival_time, Duration::zero());
}

std::uint32_t read_drop_count(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  check_system_call(getsockopt(socket, SOL_SOCKET, SO_MEMINFO, values.data(), &size), "SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

}  // namespace zanmere
