#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "net/range_set.h"
#include "platform/files.h"

namespace zanmere {

/// The prefixes of a federation's 3,000 members, sorted and labelled with the member's index.
using AddressPlan = std::vector<LabelledPrefix>;

/// Draws the members from the autonomous systems of the routing tables in `data_directory`: the
/// files `*.csv` and `*.csv.xz`, with the columns `asn` and `prefix`. Throws `InputError`.
[[nodiscard]] AddressPlan read_address_plan(const Path& data_directory, std::uint64_t random_seed);

/// Generates 42,000 scattered prefixes, as many as 3,000 random autonomous systems announce.
[[nodiscard]] AddressPlan generate_address_plan(std::uint64_t random_seed);

/// Assigns the members to participants round-robin, and returns the addresses of each participant.
[[nodiscard]] std::vector<RangeSet> partition_addresses(AddressPlan plan,
                                                        std::size_t participant_count);

}  // namespace zanmere
