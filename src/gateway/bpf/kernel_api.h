#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

// The kernel's helper functions and the definition of maps. The headers of libbpf convert `void*`
// implicitly, so they do not compile as C++. No helper here needs a particular licence.

#define BPF_SECTION(name) [[gnu::section(name), gnu::used]]
#define BPF_INLINE [[gnu::always_inline]] static inline
/// The verifier checks such a function once, and not at each call. It must return an integer, and
/// must test its pointer parameters for null.
#define BPF_GLOBAL extern "C" [[gnu::noinline]]

#define BPF_MAP(name, map_type, entry_count, Key, Value, flags) \
  extern "C" {                                                  \
  struct name##_definition {                                    \
    int (*type)[map_type];                                      \
    int (*max_entries)[entry_count];                            \
    int (*key_size)[sizeof(Key)];                               \
    int (*value_size)[sizeof(Value)];                           \
    int (*map_flags)[flags];                                    \
  };                                                            \
  BPF_SECTION(".maps") name##_definition name;                  \
  }

namespace zanmere::bpf {

/// Calls the helper with the number `Function`, such as `BPF_FUNC_redirect`.
template <bpf_func_id Function, typename Result = long, typename... Arguments>
BPF_INLINE Result call_helper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Function)(arguments...);
}

/// Linux 6.1 needs a copy of `key` on the stack.
template <typename Value, typename Key = __u32>
BPF_INLINE Value* find_map_value(void* map, Key key = 0) {
  return call_helper<BPF_FUNC_map_lookup_elem, Value*>(map, &key);
}

BPF_INLINE __u64 read_boot_clock_ns() { return call_helper<BPF_FUNC_ktime_get_boot_ns, __u64>(); }

/// Keeps earlier loads before later ones.
BPF_INLINE void order_loads() {
#ifdef ZANMERE_HAS_ORDERED_LOADS
  asm volatile("" ::: "memory");
#else
  // Linux 6.1 has no barrier instruction, but an atomic exchange implies one.
  volatile __u64 word = 0;
  __sync_lock_test_and_set(&word, 1);
  asm volatile("" ::: "memory");
#endif
}

}  // namespace zanmere::bpf
