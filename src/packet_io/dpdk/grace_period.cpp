#include "packet_io/dpdk/grace_period.h"

#include <rte_lcore.h>
#include <rte_rcu_qsbr.h>

#include <thread>

namespace zanmere {
namespace {

/// Never freed, because DPDK's interrupt thread can use it until the process ends.
rte_rcu_qsbr* create_state() noexcept {
  auto* state = static_cast<rte_rcu_qsbr*>(
      std::aligned_alloc(RTE_CACHE_LINE_SIZE, rte_rcu_qsbr_get_memsize(RTE_MAX_LCORE)));
  rte_rcu_qsbr_init(state, RTE_MAX_LCORE);
  return state;
}

rte_rcu_qsbr* get_state() noexcept {
  static rte_rcu_qsbr* const state = create_state();
  return state;
}

struct ThreadRegistration {
  ThreadRegistration() { rte_rcu_qsbr_thread_register(get_state(), rte_lcore_id()); }
  ~ThreadRegistration() {
    pause_device_access();
    rte_rcu_qsbr_thread_unregister(get_state(), rte_lcore_id());
  }
};

}  // namespace

void resume_device_access() noexcept {
  static thread_local const ThreadRegistration registration;
  rte_rcu_qsbr_thread_online(get_state(), rte_lcore_id());
}

void pause_device_access() noexcept { rte_rcu_qsbr_thread_offline(get_state(), rte_lcore_id()); }

void report_quiescent_state() noexcept { rte_rcu_qsbr_quiescent(get_state(), rte_lcore_id()); }

void wait_for_grace_period() noexcept {
  const std::uint64_t token = rte_rcu_qsbr_start(get_state());
  while (rte_rcu_qsbr_check(get_state(), token, /*wait=*/false) == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

}  // namespace zanmere
