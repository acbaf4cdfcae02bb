#pragma once

#include "alliance/signed_state.h"

namespace zanmere {

/// Digests the successive values of one structure with address lists. The result depends on the
/// value alone, but a chunk that the previous value shares is not read again.
class ValueDigester {
 public:
  /// Takes the two results of `encode_value`.
  [[nodiscard]] Digest digest_encoding(Bytes encoding, std::vector<ChunkReference> external_chunks);

 private:
  std::vector<StateChunk> chunks_;
};

}  // namespace zanmere
