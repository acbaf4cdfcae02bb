#include "packet_io/dpdk/port_group.h"

#include <malloc.h>

#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/mixed_port.h"
#include "platform/huge_pages.h"

namespace zanmere {
namespace {

/// Maps the heap in which the calling worker will retain packets. Page faults at the start of a
/// burst would otherwise halve its capacity.
void populate_heap() {
  // A thread's heap consists of parts of 64 MiB. The padding keeps an empty part mapped.
  constexpr std::size_t kChunkSize = 30 << 20;
  constexpr int kHeapPartSize = 64 << 20;
  mallopt(M_MMAP_THRESHOLD, kHeapPartSize / 2);
  mallopt(M_TOP_PAD, kHeapPartSize);
  std::array<Bytes, 4> chunks;
  for (Bytes& chunk : chunks) chunk.resize(kChunkSize);
  for (const Bytes& chunk : chunks) request_huge_pages(chunk.data(), chunk.size());
}

class DpdkPortGroup final : public PortGroup {
 public:
  DpdkPortGroup(const DpdkConfig& config, const Endpoint& outside, std::size_t worker_count,
                std::unique_ptr<PortGroup> sockets)
      : table_(config, outside, worker_count,
               worker_count * (config.backlog_size + DpdkWorkerPort::kMaxBufferCount) +
                   2 * LinkMonitor::kQueueCapacity),
        monitor_(table_),
        handoff_rings_(worker_count),
        sockets_(std::move(sockets)),
        mixed_ports_(worker_count) {
    for (std::size_t index = 0; index < worker_count; ++index) {
      workers_.push_back(std::make_unique<DpdkWorkerPort>(table_, monitor_, index, handoff_rings_));
    }
  }

  PacketPort& bind_worker(std::size_t worker_index) override {
    const std::span cpus = table_.get_config().worker_cpus;
    register_packet_thread(cpus.empty() ? cpus : cpus.subspan(worker_index, 1));
    populate_heap();
    resume_device_access();
    workers_[worker_index]->discard_input();
    if (sockets_ == nullptr) return *workers_[worker_index];
    mixed_ports_[worker_index] = std::make_unique<MixedPort>(table_, *workers_[worker_index],
                                                             sockets_->bind_worker(worker_index));
    return *mixed_ports_[worker_index];
  }

  [[nodiscard]] PortStatistics read_statistics() const override {
    PortStatistics statistics =
        sockets_ == nullptr ? PortStatistics() : sockets_->read_statistics();
    statistics.overflow_count += monitor_.get_status().overflow_count;
    for (const auto& worker : workers_) worker->add_statistics(statistics);
    return statistics;
  }

  [[nodiscard]] std::string get_fault() const override {
    const LinkMonitor::Status status = monitor_.get_status();
    if (status.reset_device == nullptr) return status.fault;
    throw DeviceResetError("DPDK device " + status.reset_device->get_name() +
                           " has been reset or created again");
  }

  [[nodiscard]] RouteSurvey survey_routes(std::span<const Address> samples) override {
    monitor_.set_sample_addresses(samples);
    return monitor_.get_status().routes;
  }

  [[nodiscard]] DestinationRoutes survey_destinations(
      std::span<const Address> destinations) override {
    monitor_.set_destinations(destinations);
    return monitor_.get_status().destination_routes;
  }

  [[nodiscard]] std::vector<Address> survey_inside_stations(
      std::span<const Address> candidates) override {
    monitor_.request_solicitations(candidates);
    return monitor_.get_status().inside_stations;
  }

  void set_queue_secrets(QueueSecrets secrets) override {
    table_.set_queue_secrets(secrets);
    if (sockets_ != nullptr) sockets_->set_queue_secrets(secrets);
  }

  void set_withdrawn(bool is_withdrawn) override { table_.set_withdrawn(is_withdrawn); }

 private:
  InterfaceTable table_;
  LinkMonitor monitor_;
  std::vector<HandoffRings> handoff_rings_;
  std::vector<std::unique_ptr<DpdkWorkerPort>> workers_;
  std::unique_ptr<PortGroup> sockets_;
  std::vector<std::unique_ptr<MixedPort>> mixed_ports_;
};

}  // namespace

std::unique_ptr<PortGroup> open_dpdk_ports(const DpdkConfig& config, const Endpoint& outside,
                                           std::size_t worker_count,
                                           std::unique_ptr<PortGroup> sockets) {
  return std::make_unique<DpdkPortGroup>(config, outside, worker_count, std::move(sockets));
}

}  // namespace zanmere
