#include "alliance/signed_state.h"

#include <zstd.h>

#include <bit>

#include "alliance/codec.h"
#include "alliance/transport.h"
#include "net/search.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFormatVersion = 1;
constexpr std::uint8_t kStateFileFormatVersion = 1;

/// What a replica signs. `context` separates it from the key's other use, in TLS.
struct Statement {
  std::string context;
  AllianceId alliance;
  Version version;
  Digest digest;
};

struct StateFile {
  StateCertificate certificate;
  Bytes encoding;
};

Bytes encode_statement(const StateCertificate& certificate) {
  return encode_value(kStateFormatVersion, Statement{"zanmere state", certificate.alliance,
                                                     certificate.version, certificate.digest});
}

void verify_certificate(const StateCertificate& certificate) {
  if (!verify_signature(certificate.signer, encode_statement(certificate), certificate.signature)) {
    throw InputError("the signature of revision {} is invalid", certificate.version.revision);
  }
}

SignedStatePointer decode_state(const StateCertificate& certificate, Bytes encoding) {
  if (compute_digest(encoding) != certificate.digest) {
    throw InputError("revision {} does not match its digest", certificate.version.revision);
  }
  auto state = decode_value<AllianceState>(kStateFormatVersion, encoding);
  if (state.id != certificate.alliance || state.version != certificate.version) {
    throw InputError("revision {} does not match its certificate", certificate.version.revision);
  }
  validate_structure(state);
  return std::make_shared<const SignedState>(
      SignedState{certificate, std::move(encoding), std::move(state)});
}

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

Bytes decompress_encoding(ByteView payload, ByteView base) {
  // Both error values of this function exceed the limit.
  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size > kMaxMessageSize) throw InputError("a state update has no valid size");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes encoding(size);
  if (ZSTD_decompressDCtx(context.get(), encoding.data(), size, payload.data(), payload.size()) !=
      size) {
    throw InputError("a state update cannot be decompressed");
  }
  return encoding;
}

}  // namespace

SignedStatePointer sign_state(AllianceState state, const SigningKey& key) {
  Bytes encoding = encode_value(kStateFormatVersion, state);
  encoding.shrink_to_fit();
  StateCertificate certificate{state.id, state.version, compute_digest(encoding), key.public_key};
  certificate.signature = sign_message(key, encode_statement(certificate));
  return std::make_shared<const SignedState>(
      SignedState{certificate, std::move(encoding), std::move(state)});
}

StateUpdate make_update(const SignedState& target, const SignedState* base) {
  if (base == nullptr) return {target.certificate, {}, compress_encoding(target.encoding, {})};
  return {target.certificate, base->certificate.digest,
          compress_encoding(target.encoding, base->encoding)};
}

SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                const AllianceDescriptor& trusted) {
  const StateCertificate& certificate = update.certificate;
  if (certificate.alliance != trusted.id ||
      find_by(trusted.replicas, &ServerAddress::key, certificate.signer) == nullptr) {
    throw InputError("revision {} is not signed by a known replica of alliance {}",
                     certificate.version.revision, trusted.name);
  }
  verify_certificate(certificate);
  ByteView base_encoding;
  if (update.base_digest) {
    if (base == nullptr || base->certificate.digest != *update.base_digest) {
      throw InputError("the delta to revision {} has an unknown base",
                       certificate.version.revision);
    }
    base_encoding = base->encoding;
  }
  return decode_state(certificate, decompress_encoding(update.payload, base_encoding));
}

Bytes encode_state_file(const SignedState& state) {
  return encode_value(kStateFileFormatVersion, StateFile{state.certificate, state.encoding});
}

SignedStatePointer decode_state_file(ByteView bytes) {
  auto file = decode_value<StateFile>(kStateFileFormatVersion, bytes);
  verify_certificate(file.certificate);
  return decode_state(file.certificate, std::move(file.encoding));
}

}  // namespace zanmere
