#include "packet_io/dpdk/port_group.h"

#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/worker_port.h"

namespace zanmere {
namespace {

class DpdkPortGroup final : public PortGroup {
 public:
  DpdkPortGroup(const DpdkConfig& config, const Endpoint& outside, std::size_t worker_count)
      : table_(config, outside, worker_count,
               worker_count * DpdkWorkerPort::kMaxBufferCount + 2 * LinkMonitor::kQueueCapacity),
        monitor_(table_) {
    for (std::size_t index = 0; index < worker_count; ++index) {
      workers_.push_back(std::make_unique<DpdkWorkerPort>(table_, monitor_, index, workers_));
    }
  }

  PacketPort& attach_worker(std::size_t worker_index) override {
    const std::span cpus = table_.get_config().worker_cpus;
    register_packet_thread(cpus.empty() ? cpus : cpus.subspan(worker_index, 1));
    resume_device_access();
    return *workers_[worker_index];
  }

  [[nodiscard]] PortStatistics read_statistics() const override {
    PortStatistics statistics{.overflow_count = monitor_.get_status().overflow_count};
    for (const auto& worker : workers_) worker->add_statistics(statistics);
    return statistics;
  }

  [[nodiscard]] std::string get_fault() const override { return monitor_.get_status().fault; }

 private:
  InterfaceTable table_;
  LinkMonitor monitor_;
  std::vector<std::unique_ptr<DpdkWorkerPort>> workers_;
};

}  // namespace

std::unique_ptr<PortGroup> open_dpdk_ports(const DpdkConfig& config, const Endpoint& outside,
                                           std::size_t worker_count) {
  return std::make_unique<DpdkPortGroup>(config, outside, worker_count);
}

}  // namespace zanmere
