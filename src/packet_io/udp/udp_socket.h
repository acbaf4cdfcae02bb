#pragma once

#include <linux/filter.h>
#include <netinet/in.h>

#include <span>
#include <vector>

#include "base/time.h"
#include "net/address.h"
#include "platform/file_descriptor.h"

// Functions that return sockets throw `std::system_error`, naming the endpoint.

namespace zanmere {

union SocketAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

[[nodiscard]] SocketAddress make_socket_address(const Endpoint& endpoint) noexcept;

/// Returns a non-blocking socket for sending, on `address` and a port that the kernel chooses.
[[nodiscard]] FileDescriptor open_sending_socket(const Address& address);

/// The same, but the socket sets Don't Fragment and ignores the kernel's estimate of the path MTU.
[[nodiscard]] FileDescriptor open_tunnel_socket(const Address& address);

/// Returns `socket_count` non-blocking sockets that share `endpoint`, which must be unused. The
/// kernel spreads senders over them by address and port.
[[nodiscard]] std::vector<FileDescriptor> open_receiving_sockets(const Endpoint& endpoint,
                                                                 std::size_t socket_count,
                                                                 bool use_gro);

/// Makes `program`, which sees the UDP payload, return the index of the socket that receives it.
void set_steering_program(int socket, std::span<const sock_filter> program);

/// Makes the kernel pass each datagram's DSCP and ECN bits in a control message.
void enable_traffic_classes(int socket, Family family);

/// Makes the kernel record arrival times for `read_queue_delay`, without control messages.
void enable_arrival_times(int socket);

/// Returns how long ago the last datagram that was read had arrived, or 0 if none was read.
[[nodiscard]] Duration read_queue_delay(int socket);

/// Returns the datagrams and GRO batches that the kernel dropped from a full queue, modulo 2^32.
[[nodiscard]] std::uint32_t read_drop_count(int socket);

}  // namespace zanmere
