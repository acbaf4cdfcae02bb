#pragma once

// Lets a thread wait until no other is inside a receive or transmit call that began earlier, so
// that it can change a device. Packet threads take no lock for this (quiescent-state-based
// reclamation).

namespace zanmere {

/// The calling thread, which `register_packet_thread` has registered, may use devices only from
/// this call until `pause_device_access` or its exit.
void resume_device_access() noexcept;
void pause_device_access() noexcept;

/// A thread with access calls this often, between its calls of devices.
void report_quiescent_state() noexcept;

/// Returns when every other thread with access has reported a quiescent state or paused.
void wait_for_grace_period() noexcept;

}  // namespace zanmere
