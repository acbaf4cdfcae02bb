#pragma once

#include "path/encoding/datagram_encoder.h"

namespace zanmere {

// Detects the failure of a border by round trips (journal/design/failure-detection.md).
//
// A timeout must cover delayed and lost acknowledgements, and stalls of either host. A channel
// whose acknowledgement is overdue therefore sends a probe, which every release answers at once. If
// that is overdue too, the channel fails before its timeout.
//
// This applies only while another border can take the flows. A wrong conclusion then costs some
// copies, which the last router discards. A member's routers keep the timeout, because both would
// deliver such a copy.

/// Sends the channel's `SilenceProbe`, or concludes that it has failed. Returns when to call it
/// again.
BootTime poll_silence_probe(const BatchContext& context, Channel& channel,
                            DatagramEncoder& encoder);

/// Must precede the other effects of each acknowledgement of `channel`.
void end_silence_probe(Channel& channel, BootTime now) noexcept;

}  // namespace zanmere
