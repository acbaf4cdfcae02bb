#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "alliance/state.h"

namespace zanmere {

/// Returns the element of `AllianceState::departed_keys` that stands for `key`.
[[nodiscard]] inline std::uint64_t truncate_key(const PublicKey& key) {
  return boost::endian::load_big_u64(key.data());
}

/// Returns whether `key` is the signing key of a router whose member has left.
[[nodiscard]] inline bool has_departed(const AllianceState& state, const PublicKey& key) {
  return std::ranges::binary_search(state.departed_keys, truncate_key(key));
}

}  // namespace zanmere
