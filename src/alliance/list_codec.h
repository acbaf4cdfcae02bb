#pragma once

#include "base/bytes.h"
#include "net/range_set.h"

// The encoding of the nodes of a `ChunkedList`. The functions throw `InputError` unless their
// input has the order and the shape that `ChunkedList::Builder` gives it.

namespace zanmere::codec {

/// Removes `size` bytes from the front of `bytes`, and returns them.
[[nodiscard]] ByteView consume_bytes(ByteView& bytes, std::size_t size);

/// Returns the alternative of `AnyList` with `type_index`.
[[nodiscard]] AnyList make_empty_list(std::size_t type_index);

template <typename Element>
void append_chunk(Bytes& bytes, std::span<const Element> elements);

template <typename Element>
[[nodiscard]] ChunkedList<Element> decode_chunk(ByteView bytes);

/// Checks the requirements of `ChunkedList::join_parts`. No part may be empty.
template <typename Element>
void validate_parts(const std::vector<ChunkedList<Element>>& parts);

}  // namespace zanmere::codec
