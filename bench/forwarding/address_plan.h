#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "net/range_set.h"
#include "platform/files.h"

namespace zanmere {

/// The prefixes of a federation's 3,000 members, sorted and labelled with the member's index.
using AddressPlan = std::vector<LabelledPrefix>;

enum class TableSize : std::uint8_t {
  kTypical,   ///< 3,000 random autonomous systems, which announce about 42,000 prefixes.
  kLargest,   ///< The 3,000 with the most prefixes, with up to 420,000 of them.
  kInternet,  ///< 1,300,000 prefixes of all autonomous systems, spread over the 3,000 members.
};

/// Draws the members from the autonomous systems of the routing tables in `data_directory`: the
/// files `*.csv` and `*.csv.xz`, with the columns `asn` and `prefix`. Throws `InputError`.
[[nodiscard]] AddressPlan read_address_plan(const Path& data_directory, TableSize size,
                                            std::uint64_t random_seed);

/// Generates 42,000, 420,000 or 1,300,000 scattered prefixes.
[[nodiscard]] AddressPlan generate_address_plan(TableSize size, std::uint64_t random_seed);

/// Assigns the members to participants round-robin, and returns the addresses of each participant.
[[nodiscard]] std::vector<RangeSet> partition_addresses(AddressPlan plan,
                                                        std::size_t participant_count);

}  // namespace zanmere
