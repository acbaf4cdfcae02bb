#include "alliance/value_digester.h"

#include "alliance/state_encoding.h"

namespace zanmere {

Digest ValueDigester::digest_encoding(Bytes encoding, std::vector<ChunkReference> external_chunks) {
  chunks_ = digest_chunks(std::move(external_chunks), chunks_);
  // The encoding delimits itself, so the concatenation is unambiguous.
  for (const StateChunk& chunk : chunks_)
    encoding.insert(encoding.end(), chunk.digest.begin(), chunk.digest.end());
  return compute_digest(encoding);
}

}  // namespace zanmere
