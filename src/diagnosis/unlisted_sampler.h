#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "net/packet_fields.h"

namespace zanmere {

/// Returns the /24 or /48 of `address`, which is the smallest prefix that networks announce.
[[nodiscard]] inline Prefix get_enclosing_prefix(const Address& address) noexcept {
  const std::uint8_t length = address.family == Family::kIpv4 ? 24 : 48;
  const unsigned shift = get_bit_count(address.family) - length;
  return {{address.family, address.value >> shift << shift}, length};
}

/// Passes samples of the addresses that only a trial lets through from one worker to the control
/// thread. The addresses of one enclosing prefix share a slot, so a busy prefix hides few others.
class UnlistedSampler {
 public:
  /// For the worker only. Does not block or allocate.
  void offer_address(const Address& address) noexcept {
    constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    const Uint128 key = get_enclosing_prefix(address).address.value;
    Slot& slot =
        slots_[static_cast<std::uint64_t>(key ^ key >> 64) * kGoldenRatio >> (64 - kSlotBits)];
    if (slot.is_full.load(std::memory_order_acquire)) return;
    slot.family = address.family;
    store_address(address, slot.bytes.data());
    slot.is_full.store(true, std::memory_order_release);
  }

  /// For the control thread only. Moves the samples to the end of `addresses`.
  void take_addresses(std::vector<Address>& addresses) const {
    for (const Slot& slot : slots_) {
      if (!slot.is_full.load(std::memory_order_acquire)) continue;
      addresses.push_back(load_address(slot.family, slot.bytes.data()));
      slot.is_full.store(false, std::memory_order_release);
    }
  }

 private:
  static constexpr unsigned kSlotBits = 7;

  /// The worker owns the other fields while `is_full` is false, and the control thread otherwise.
  struct Slot {
    mutable std::atomic<bool> is_full = false;
    Family family = Family::kIpv4;
    std::array<std::uint8_t, 16> bytes{};
  };

  std::array<Slot, std::size_t{1} << kSlotBits> slots_;
};

}  // namespace zanmere
