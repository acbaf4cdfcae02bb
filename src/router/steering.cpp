#include "router/steering.h"

#include "net/ip_packet.h"
#include "packet_io/udp/udp_socket.h"
#include "path/liveness.h"

namespace zanmere {

// Must agree with `TagHeader::get_worker_index`. A datagram that is too short goes to worker 0.
void steer_outside_datagrams(int socket, const DataPlaneConfig& config,
                             std::span<const ProbeCookie> admitted_cookies) {
  const bool is_ipv4 = config.outside.address.family == Family::kIpv4;
  const std::uint32_t source_address_end = SKF_NET_OFF + (is_ipv4 ? 12 : 20);
  const std::uint32_t source_port = SKF_NET_OFF + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  std::vector<sock_filter> program{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kProbe), 11, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<std::uint32_t>(DatagramType::kData), 0, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(TagHeader, queue_index)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(TagHeader, sender_id)),
      BPF_STMT(BPF_JMP | BPF_JA, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, source_port),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, source_address_end),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, static_cast<std::uint32_t>(config.worker_count)),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_LD | BPF_ABS, kProbeCookieOffset),
  };
  for (const ProbeCookie cookie : admitted_cookies) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, cookie, 0, 1));
    program.push_back(BPF_STMT(BPF_RET, get_socket_index(config, ProbeQueue::kAdmitted)));
  }
  program.push_back(BPF_STMT(BPF_RET, get_socket_index(config, ProbeQueue::kOther)));
  attach_steering_program(socket, program);
}

}  // namespace zanmere
