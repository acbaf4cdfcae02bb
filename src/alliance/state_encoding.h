#pragma once

#include "alliance/signed_state.h"

// What state updates and state files share. The functions throw `InputError`.

namespace zanmere {

/// The content of `SignedState::encoding`.
struct StateEncoding {
  /// An `AllianceState` with external lists.
  Bytes body;
  std::vector<ListSummary> lists;
  StateAnnex annex;
};

[[nodiscard]] const SignedState& get_state_or_empty(const SignedState* state);

/// Decodes `encoding` if it has the digest in `certificate`.
[[nodiscard]] StateEncoding verify_encoding(const StateCertificate& certificate, ByteView encoding);

/// Completes `state`, which has its certificate, encoding, lists and successions. `parts` is the
/// result of `verify_encoding`.
[[nodiscard]] SignedStatePointer assemble_state(SignedState state, StateEncoding parts);

/// Returns the state in `body`, which must be that of `certificate`.
[[nodiscard]] AllianceState decode_body(const StateCertificate& certificate, ByteView body,
                                        std::span<const AnyList> lists);

}  // namespace zanmere
