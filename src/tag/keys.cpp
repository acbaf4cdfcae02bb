// libsodium verifies a signature in half of OpenSSL's time, and OpenSSL has the faster SHA-256.

#include "tag/keys.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>

#include "base/error.h"

namespace zanmere {
namespace {

void initialize_sodium() {
  static const bool is_initialized = sodium_init() >= 0;
  check_invariant(is_initialized, "libsodium initializes");
}

/// The private key, followed by the public key.
using KeyPairBytes = std::array<std::uint8_t, crypto_sign_ed25519_SECRETKEYBYTES>;

}  // namespace

Digest compute_digest(ByteView data) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest{};
  check_invariant(
      EVP_Digest(data.data(), data.size(), digest.data(), nullptr, algorithm, nullptr) == 1,
      "OpenSSL computes a digest");
  return digest;
}

SigningKey make_signing_key(const Secret& private_key) {
  initialize_sodium();
  SigningKey key{private_key};
  KeyPairBytes pair;
  crypto_sign_ed25519_seed_keypair(key.public_key.data(), pair.data(), private_key.data());
  return key;
}

ExchangeKey make_exchange_key(const Secret& private_key) {
  initialize_sodium();
  ExchangeKey key{private_key};
  crypto_scalarmult_curve25519_base(key.public_key.data(), private_key.data());
  return key;
}

Signature sign_message(const SigningKey& key, ByteView message) {
  initialize_sodium();
  KeyPairBytes pair;
  std::ranges::copy(key.public_key, std::ranges::copy(key.private_key, pair.begin()).out);
  Signature signature{};
  crypto_sign_ed25519_detached(signature.data(), nullptr, message.data(), message.size(),
                               pair.data());
  return signature;
}

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  initialize_sodium();
  return crypto_sign_ed25519_verify_detached(signature.data(), message.data(), message.size(),
                                             key.data()) == 0;
}

std::optional<Secret> compute_shared_secret(const ExchangeKey& key, const PublicKey& peer_key) {
  initialize_sodium();
  Secret secret{};
  if (crypto_scalarmult_curve25519(secret.data(), key.private_key.data(), peer_key.data()) != 0)
    return std::nullopt;
  return secret;
}

}  // namespace zanmere
