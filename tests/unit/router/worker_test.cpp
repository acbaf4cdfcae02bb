#include "router/worker.h"

#include <gtest/gtest.h>

#include <future>

#include "support/memory_port.h"

namespace zanmere {
namespace {

struct IdlePorts final : PortGroup {
  PacketPort& bind_worker(std::size_t /*worker_index*/) override { return port; }
  [[nodiscard]] PortStatistics read_statistics() const override { return {}; }

  MemoryPort port;
};

/// Has a due timer after each of its first three polls. It reports the number of busy passes at the
/// tenth poll.
class TimerHandler final : public BatchHandler {
 public:
  explicit TimerHandler(std::promise<int>& result) : result_(result) {}

  void handle_batch(Instant /*now*/, const FrameBatch& /*batch*/) override {}
  void record_busy_interval(BootTime /*start_time*/, BootTime /*end_time*/) override {
    ++busy_count_;
  }
  BootTime poll(Instant now) override {
    if (++poll_count_ == 10) result_.set_value(busy_count_);
    return poll_count_ <= 3 ? now.boot : BootTime::max();
  }

 private:
  std::promise<int>& result_;
  std::uint64_t poll_count_ = 0;
  int busy_count_ = 0;
};

TEST(WorkerTest, PassWithoutInputIsBusyOnlyIfATimerIsDue) {
  IdlePorts ports;
  std::promise<int> result;
  std::future<int> busy_count = result.get_future();

  const Worker worker(ports, 0,
                      [&](PacketPort&) { return std::make_unique<TimerHandler>(result); });

  EXPECT_EQ(busy_count.get(), 3);
}

}  // namespace
}  // namespace zanmere
