#pragma once

#include "base/bytes.h"
#include "net/range_set.h"

// The nodes of address lists in a form that compresses well. Each element is stored as its
// alignment, its size and its distance from the previous element, in one column for each. A prefix
// and the equal range have the same entries, so a list of ranges that is derived from a list of
// prefixes compresses to almost nothing.

namespace zanmere {

/// Encodes each of `nodes` without the content of its parts.
[[nodiscard]] Bytes encode_columns(std::span<const AnyList> nodes);

/// Returns an upper bound on the size of the columns of nodes whose frames take `frames_size`.
[[nodiscard]] std::size_t get_max_columns_size(std::size_t frames_size);

/// Returns what `encode_frames` returns for the same nodes. The result is as untrusted as
/// `columns`. Throws `InputError` if they are malformed, or if the result exceeds `max_size`.
[[nodiscard]] Bytes convert_columns_to_frames(ByteView columns, std::size_t max_size);

}  // namespace zanmere
