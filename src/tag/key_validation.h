#pragma once

#include "tag/keys.h"

namespace zanmere {

/// Returns whether `signing_key` is an Ed25519 point whose order divides the cofactor. Anyone can
/// make a signature that OpenSSL accepts for such a key.
[[nodiscard]] bool has_small_order(const PublicKey& signing_key);

}  // namespace zanmere
