#include "packet_io/dpdk/af_xdp.h"

#include <linux/ethtool.h>
#include <linux/if_xdp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

#include "base/decimal.h"
#include "base/error.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/dpdk/device_arguments.h"
#include "platform/file_descriptor.h"

namespace zanmere {

std::vector<std::string> bind_all_queues(const std::string& device, unsigned max_queue_count) {
  constexpr unsigned kMaxExtraQueueCount = 7;
  if (!is_af_xdp_device(device)) return {device};
  // With this argument, the operator steers the link's frames into the chosen queues.
  if (!find_argument(device, "start_queue").empty()) return {device};
  const std::string interface = find_argument(device, "iface");
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  const FileDescriptor ioctl_socket(
      check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const int result = ioctl(ioctl_socket.get(), SIOCETHTOOL, &request);
  if (result < 0 && errno == EOPNOTSUPP) return {device};
  check_system_call(result, ("cannot read the channels of DPDK device " + device).c_str());

  // The driver binds only combined channels, and by default only the first.
  const std::string argument = find_argument(device, "queue_count");
  const unsigned bound_count = std::min<unsigned>(
      max_queue_count, parse_decimal(argument).value_or(std::max(channels.combined_count, 1U)));
  const unsigned queue_count = channels.combined_count + channels.rx_count;
  if (queue_count > bound_count + kMaxExtraQueueCount) {
    throw InputError(
        "the interface {0} has {1} receive queues, but the router can read only {2}; reduce them "
        "with `ethtool --set-channels {0}`",
        interface, queue_count, bound_count + kMaxExtraQueueCount);
  }
  std::vector devices{argument.empty() ? device + ",queue_count=" + std::to_string(bound_count)
                                       : device};
  for (unsigned index = bound_count; index < queue_count; ++index)
    devices.push_back(fmt::format("{0}_queue{1},iface={2},start_queue={1}", get_device_name(device),
                                  index, interface));
  return devices;
}

std::vector<int> list_af_xdp_sockets() {
  std::vector<int> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int domain = 0;
    socklen_t size = sizeof domain;
    if (getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_XDP)
      sockets.push_back(descriptor);
  }
  return sockets;
}

std::uint64_t read_ring_full_count(int socket) {
  xdp_statistics statistics{};
  socklen_t size = sizeof statistics;
  getsockopt(socket, SOL_XDP, XDP_STATISTICS, &statistics, &size);
  return statistics.rx_ring_full;
}

}  // namespace zanmere
