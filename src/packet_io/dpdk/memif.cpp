#include "packet_io/dpdk/memif.h"

#include <dlfcn.h>
#include <rte_alarm.h>
#include <rte_ethdev.h>
#include <rte_interrupts.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "packet_io/dpdk/device_arguments.h"
#include "packet_io/dpdk/grace_period.h"
#include "platform/file_descriptor.h"

namespace zanmere {

bool is_memif_client(const std::string& device) {
  return device.starts_with("net_memif") && find_argument(device, "role") != "server";
}

bool is_copying_memif(const std::string& device) {
  return device.starts_with("net_memif") && find_argument(device, "zero-copy") != "yes";
}

void remove_stale_socket(const std::string& device) {
  std::string path;
  if (find_argument(device, "role") == "server") path = find_argument(device, "socket");
  // A virtio-user server has the same need.
  if (find_argument(device, "server") == "1") path = find_argument(device, "path");
  if (!std::filesystem::is_socket(path)) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  // A running server, whose socket has another type, causes EPROTOTYPE and sees no connection.
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) < 0 &&
      errno == ECONNREFUSED) {
    std::filesystem::remove(path);
  }
}

void populate_memif_regions() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("memfd:memif_region") == std::string::npos) continue;
    const std::uintptr_t begin = std::stoull(line, nullptr, 16);
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    madvise(reinterpret_cast<void*>(begin), end - begin, MADV_POPULATE_WRITE);
  }
}

bool reconnect_memif_client(std::uint16_t port_id) {
  // The driver handles control messages on the interrupt thread without a lock, so this runs there.
  using Task = std::packaged_task<bool()>;
  auto task = std::make_unique<Task>([port_id] {
    // The driver would log each failed attempt. The caller logs the state of the link instead.
    rte_log_set_level_pattern("pmd.net.memif", RTE_LOG_CRIT);
    rte_eth_dev_stop(port_id);
    return rte_eth_dev_start(port_id) == 0;
  });
  std::future<bool> result = task->get_future();
  const auto run_task = [](void* pointer) {
    (*std::unique_ptr<Task>(static_cast<Task*>(pointer)))();
  };
  if (rte_eal_alarm_set(/*us=*/1, run_task, task.get()) < 0) return false;
  std::ignore = task.release();
  return result.get();
}

}  // namespace zanmere

/// When a peer disconnects, the driver marks the device as disconnected, calls this function, and
/// unmaps the rings, although a worker may still be inside a burst. This definition precedes the
/// library's in symbol lookup, and adds the missing wait (journal/design/dpdk-back-end.md).
int rte_intr_callback_unregister(const rte_intr_handle* intr_handle, rte_intr_callback_fn cb,
                                 void* cb_arg) {
  static const auto library_function = reinterpret_cast<decltype(&rte_intr_callback_unregister)>(
      dlsym(RTLD_NEXT, "rte_intr_callback_unregister"));
  zanmere::wait_for_grace_period();
  return library_function(intr_handle, cb, cb_arg);
}
