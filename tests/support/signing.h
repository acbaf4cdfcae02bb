#pragma once

#include "alliance/signed_state.h"

namespace zanmere {

/// Returns `state` with the signature of each of `keys`.
inline SignedStatePointer sign_state(AllianceState state, const std::vector<SigningKey>& keys) {
  auto result = std::make_shared<SignedState>(encode_state(std::move(state)));
  for (const SigningKey& key : keys) add_signature(result->certificate, key);
  return result;
}

}  // namespace zanmere
