// A signed state in transit.

#include <zstd.h>

#include <bit>

#include "alliance/list_delta.h"
#include "alliance/node_columns.h"
#include "alliance/state_encoding.h"
#include "alliance/state_limits.h"
#include "base/error.h"

namespace zanmere {
namespace {

Bytes compress_encoding(ByteView target, ByteView base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  // The window must reach from the end of `target` back to the start of `base`.
  const int window_log = std::bit_width(std::max<std::size_t>(base.size() + target.size(), 1024));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, base.empty() ? 0 : 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes payload(ZSTD_compressBound(target.size()));
  const std::size_t size =
      ZSTD_compress2(context.get(), payload.data(), payload.size(), target.data(), target.size());
  check_invariant(ZSTD_isError(size) == 0, "Zstandard compresses within its bound");
  payload.resize(size);
  return payload;
}

Bytes decompress_encoding(ByteView payload, ByteView base, std::size_t signed_size) {
  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size > std::min(signed_size, kMaxMessageSize)) {
    throw InputError("a part of a state update is not within its signed size of {} bytes",
                     signed_size);
  }
  // A new context executes CPUID, which takes tens of microseconds in a virtual machine.
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes encoding(size);
  if (ZSTD_decompressDCtx(context.get(), encoding.data(), size, payload.data(), payload.size()) !=
      size) {
    throw InputError("a state update cannot be decompressed");
  }
  return encoding;
}

Bytes encode_nodes(std::span<const AnyList> nodes, NodeFormat format) {
  if (nodes.empty()) return {};
  return format == NodeFormat::kColumns ? encode_columns(nodes) : encode_frames(nodes);
}

Bytes decompress_frames(const StateUpdate& update, const KnownNodes& known,
                        std::size_t signed_size) {
  if (update.node_payload.empty()) return {};
  const Bytes dictionary = encode_nodes(known.get_replaced_nodes(), update.node_format);
  if (update.node_format != NodeFormat::kColumns)
    return decompress_encoding(update.node_payload, dictionary, signed_size);
  return convert_columns_to_frames(
      decompress_encoding(update.node_payload, dictionary, get_max_columns_size(signed_size)),
      std::min(signed_size, kMaxMessageSize));
}

std::vector<AnyList> extract_lists(const StateUpdate& update, const StateEncoding& parts,
                                   const SignedState& base) {
  KnownNodes known(base.lists, update.replacement_flags);
  std::size_t signed_size = 0;
  for (const ListSummary& list : parts.lists) signed_size += list.encoded_size;
  return known.decode_lists(parts.lists, decompress_frames(update, known, signed_size));
}

}  // namespace

StateUpdate make_update(const SignedState& target, const SignedState* base,
                        NodeFormat node_format) {
  const SignedState& source = get_state_or_empty(base);
  StateUpdate update{target.certificate, {}, compress_encoding(target.encoding, source.encoding)};
  if (base != nullptr) update.base_digest = base->certificate.digest;
  if (is_succession(target.certificate, source.state.get_descriptor()))
    update.successions = target.successions;
  KnownNodes known(source.lists, target.lists);
  const Bytes nodes = encode_nodes(known.add_lists(target.lists), node_format);
  if (nodes.empty()) return update;
  update.node_payload =
      compress_encoding(nodes, encode_nodes(known.get_replaced_nodes(), node_format));
  update.node_format = node_format;
  update.replacement_flags = known.get_replacement_flags();
  return update;
}

SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                const AllianceDescriptor& trusted) {
  const StateCertificate& certificate = update.certificate;
  verify_chain({update.successions, certificate}, trusted);
  const SignedState& source = get_state_or_empty(update.base_digest ? base : nullptr);
  if (update.base_digest && update.base_digest != source.certificate.digest) {
    throw InputError("the delta to revision {} has an unknown base", certificate.version.revision);
  }
  SignedState state{
      .certificate = certificate,
      .encoding = decompress_encoding(update.payload, source.encoding, certificate.encoding_size),
      .successions = update.successions.empty() ? source.successions : update.successions};
  StateEncoding parts = verify_encoding(certificate, state.encoding);
  state.lists = extract_lists(update, parts, source);
  return assemble_state(std::move(state), std::move(parts));
}

}  // namespace zanmere
