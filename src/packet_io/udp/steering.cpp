#include "packet_io/udp/steering.h"

#include "net/ip_packet.h"
#include "packet_io/udp/udp_socket.h"
#include "tag/header.h"

namespace zanmere {

// Must agree with `select_worker`. A load beyond the datagram's end selects socket 0.
void steer_outside_datagrams(int socket, Family family, std::uint32_t worker_count,
                             std::optional<QueueSecrets> secrets) {
  const bool is_ipv4 = family == Family::kIpv4;
  const std::uint32_t source_address_end = SKF_NET_OFF + (is_ipv4 ? 12 : 20);
  const std::uint32_t source_port = SKF_NET_OFF + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const auto get_first_index = [=](OutsideQueue queue) {
    return get_socket_index(queue, 0, worker_count);
  };
  const auto [current, previous] = secrets.value_or(QueueSecrets());
  // A tagged datagram gets the index of its queue's first socket in X.
  const sock_filter program[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, type)),
      BPF_STMT(BPF_ALU | BPF_AND, kDatagramTypeMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kData), 6, 0),

      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, source_port),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, source_address_end),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, worker_count),
      BPF_STMT(BPF_RET | BPF_A, 0),

      BPF_STMT(BPF_LDX | BPF_IMM, get_first_index(OutsideQueue::kUnconfirmed)),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kQueueSecretOffset),
      BPF_STMT(BPF_ALU | BPF_AND, secrets ? 0xffffU : 0U),
      BPF_JUMP(BPF_JMP | BPF_JEQ, current, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, previous, 0, 4),

      BPF_STMT(BPF_LDX | BPF_IMM, get_first_index(OutsideQueue::kData)),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kAcknowledgement), 0, 1),
      BPF_STMT(BPF_LDX | BPF_IMM, get_first_index(OutsideQueue::kAcknowledgement)),

      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, queue_index)),
      BPF_STMT(BPF_ALU | BPF_MOD, worker_count),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  set_steering_program(socket, program);
}

}  // namespace zanmere
