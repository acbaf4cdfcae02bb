#include "packet_io/dpdk/environment.h"

#include <fmt/format.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_lcore.h>
#include <rte_log.h>
#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/error.h"
#include "platform/file_descriptor.h"
#include "platform/log.h"

namespace zanmere {
namespace {

void set_thread_cpus(std::span<const unsigned> cpus) {
  cpu_set_t set{};
  for (const unsigned cpu : cpus) CPU_SET(cpu, &set);
  check_system_call(sched_setaffinity(0, sizeof set, &set), "sched_setaffinity");
}

/// Returns the process's CPUs that have no worker, or all if each has one.
std::vector<unsigned> list_control_cpus(const std::vector<unsigned>& worker_cpus) {
  cpu_set_t allowed{};
  check_system_call(sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  for (const unsigned cpu : worker_cpus) {
    if (!CPU_ISSET(cpu, &allowed)) throw InputError("worker_cpus: CPU {} is unavailable", cpu);
  }
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed) && std::ranges::count(worker_cpus, cpu) == 0) cpus.push_back(cpu);
  }
  return cpus.empty() ? worker_cpus : cpus;
}

/// DPDK's own stream would block a worker while the reader of the log is stalled.
void redirect_log() {
  const auto write_message = [](void* /*cookie*/, const char* text, std::size_t size) -> ssize_t {
    const std::string_view message(text, size);
    log_warning(fmt::format("DPDK: {}", message.substr(0, message.find_last_not_of('\n') + 1)));
    return size;
  };
  rte_openlog_stream(fopencookie(nullptr, "w", {.write = write_message}));
  // DPDK's threads outlive the logger. A handler runs before the destructor of any older object.
  log_info("starting DPDK");
  std::atexit([] { rte_openlog_stream(stderr); });
}

std::vector<std::string> list_arguments(const DpdkConfig& config,
                                        std::span<const std::string> devices,
                                        std::size_t memory_size) {
  std::vector<std::string> arguments{"zanmere-dpdk", "--no-telemetry", "--log-level=lib.*:warning"};
  if (config.use_huge_pages) {
    arguments.emplace_back("--in-memory");
  } else {
    arguments.insert(arguments.end(),
                     {"--no-huge", "--no-shconf", "-m", std::to_string(memory_size >> 20)});
  }
  for (const std::string& device : devices) {
    if (is_pci_device(device)) arguments.push_back("--allow=" + device);
  }
  if (std::ranges::none_of(devices, is_pci_device)) arguments.emplace_back("--no-pci");
  arguments.insert(arguments.end(), config.eal_arguments.begin(), config.eal_arguments.end());
  return arguments;
}

}  // namespace

int check_dpdk_call(int result, std::string_view context) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", context, rte_strerror(-result)));
  return result;
}

void check_dpdk_object(const void* object, std::string_view context) {
  if (object == nullptr) check_dpdk_call(-std::max(rte_errno, 1), context);
}

bool is_pci_device(const std::string& device) {
  return get_device_name(device).find(':') != std::string::npos;
}

void start_environment(const DpdkConfig& config, std::span<const std::string> devices,
                       std::size_t memory_size) {
  const std::vector<unsigned> control_cpus = list_control_cpus(config.worker_cpus);
  set_thread_cpus(control_cpus);
  redirect_log();
  // The EAL keeps pointers into its arguments.
  static std::vector<std::string> arguments = list_arguments(config, devices, memory_size);
  arguments.push_back(fmt::format("--lcores=0@({})", fmt::join(control_cpus, ",")));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size());
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  if (rte_eal_init(pointers.size(), pointers.data()) < 0) {
    check_dpdk_call(-rte_errno,
                    fmt::format("cannot start DPDK as `{}`", fmt::join(arguments, " ")));
  }
}

void register_packet_thread(std::span<const unsigned> cpus) {
  if (!cpus.empty()) set_thread_cpus(cpus);
  if (rte_thread_register() < 0) check_dpdk_call(-rte_errno, "rte_thread_register");
  // The default slack of 50 microseconds would double the shortest sleep of an idle worker.
  prctl(PR_SET_TIMERSLACK, 1UL);
}

}  // namespace zanmere
