#include <openssl/evp.h>

#include <algorithm>

#include "base/error.h"
#include "tag/mac_backend.h"
#include "tag/openssl.h"

namespace zanmere {
namespace {

using CipherContext = OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

CipherContext create_context() {
  CipherContext context(EVP_CIPHER_CTX_new());
  check_invariant(context && EVP_EncryptInit(context.get(), EVP_aes_128_gcm(), nullptr, nullptr),
                  "OpenSSL creates an AES-128-GCM context");
  return context;
}

bool authenticate_bytes(EVP_CIPHER_CTX* context, ByteView bytes) {
  int size = 0;
  return EVP_EncryptUpdate(context, nullptr, &size, bytes.data(), bytes.size()) == 1;
}

MacKey prepare_openssl_key(std::span<const std::uint8_t, kMacKeySize> secret) noexcept {
  MacKey key;
  std::ranges::copy(secret, key.round_keys[0].begin());
  return key;
}

PrefetchCursor compute_openssl_tags(std::span<const MacJob> jobs, PrefetchCursor cursor) noexcept {
  thread_local const CipherContext thread_context = create_context();
  EVP_CIPHER_CTX* context = thread_context.get();
  for (const MacJob& job : jobs) {
    const ByteView payload = job.message.subspan(kMacPayloadOffset);
    if (job.copy != nullptr) std::ranges::copy(payload, job.copy + MacJob::kCopyOffset);
    int size = 0;
    check_invariant(
        EVP_EncryptInit_ex(context, nullptr, nullptr, job.key->round_keys[0].data(),
                           &job.message[kMacHeaderSize]) == 1 &&
            authenticate_bytes(context, job.message.first(kMacHeaderSize)) &&
            authenticate_bytes(context, payload) &&
            EVP_EncryptFinal_ex(context, job.tag, &size) == 1 &&
            EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kMacTagSize, job.tag) == 1,
        "OpenSSL computes a GMAC tag");
  }
  return cursor;
}

}  // namespace

constinit const MacBackend kOpenSslMacBackend{"openssl", prepare_openssl_key, compute_openssl_tags};

}  // namespace zanmere
