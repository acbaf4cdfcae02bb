#include "lease/renewal_schedule.h"

#include <boost/endian/conversion.hpp>

namespace zanmere {

constexpr Duration kSlotSpacing = std::chrono::seconds(1);
/// A slot that is this near is the current one, seen with a slightly different clock offset.
constexpr Duration kSlotTolerance = std::chrono::milliseconds(50);

// Different alliances on one machine use different moments of the second.
RenewalSchedule::RenewalSchedule(const AllianceId& alliance, std::uint16_t random_number)
    : phase_(Duration(boost::endian::load_big_u32(alliance.data())) +
             random_number * kSlotSpacing) {}

BootTime RenewalSchedule::get_next_time(BootTime now, Duration clock_offset,
                                        Duration interval) const {
  const BootTime earliest = now + kSlotTolerance;
  const Duration remainder = (phase_ - clock_offset - earliest.time_since_epoch()) % interval;
  return earliest + (remainder + interval) % interval;
}

}  // namespace zanmere
