#include "tag/keys.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/error.h"
#include "tag/openssl.h"

namespace zanmere {
namespace {

template <auto Free, typename Object>
OpenSslPointer<Object, Free> take_ownership(Object* object) {
  check_invariant(object != nullptr, "OpenSSL allocates an object");
  return OpenSslPointer<Object, Free>(object);
}

auto import_private_key(int algorithm, const Secret& key) {
  return take_ownership<EVP_PKEY_free>(
      EVP_PKEY_new_raw_private_key(algorithm, nullptr, key.data(), key.size()));
}

auto import_public_key(int algorithm, const PublicKey& key) {
  return take_ownership<EVP_PKEY_free>(
      EVP_PKEY_new_raw_public_key(algorithm, nullptr, key.data(), key.size()));
}

PublicKey derive_public_key(int algorithm, const Secret& private_key) {
  PublicKey public_key{};
  std::size_t size = public_key.size();
  const auto key = import_private_key(algorithm, private_key);
  check_invariant(EVP_PKEY_get_raw_public_key(key.get(), public_key.data(), &size) == 1,
                  "OpenSSL derives a public key");
  return public_key;
}

}  // namespace

Digest compute_digest(ByteView data) {
  Digest digest{};
  check_invariant(SHA256(data.data(), data.size(), digest.data()) != nullptr,
                  "OpenSSL computes a digest");
  return digest;
}

SigningKey make_signing_key(const Secret& private_key) {
  return {private_key, derive_public_key(EVP_PKEY_ED25519, private_key)};
}

ExchangeKey make_exchange_key(const Secret& private_key) {
  return {private_key, derive_public_key(EVP_PKEY_X25519, private_key)};
}

Signature sign_message(const SigningKey& key, ByteView message) {
  const auto private_key = import_private_key(EVP_PKEY_ED25519, key.private_key);
  const auto context = take_ownership<EVP_MD_CTX_free>(EVP_MD_CTX_new());
  Signature signature{};
  std::size_t size = signature.size();
  check_invariant(
      EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, private_key.get()) == 1 &&
          EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) ==
              1,
      "OpenSSL signs a message");
  return signature;
}

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  const auto public_key = import_public_key(EVP_PKEY_ED25519, key);
  const auto context = take_ownership<EVP_MD_CTX_free>(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, public_key.get()) == 1 &&
      EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                       message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

std::optional<Secret> compute_shared_secret(const ExchangeKey& key, const PublicKey& peer_key) {
  const auto private_key = import_private_key(EVP_PKEY_X25519, key.private_key);
  const auto public_key = import_public_key(EVP_PKEY_X25519, peer_key);
  const auto context =
      take_ownership<EVP_PKEY_CTX_free>(EVP_PKEY_CTX_new(private_key.get(), nullptr));
  Secret secret{};
  std::size_t size = secret.size();
  if (EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_derive_set_peer(context.get(), public_key.get()) == 1 &&
      EVP_PKEY_derive(context.get(), secret.data(), &size) == 1) {
    return secret;
  }
  ERR_clear_error();
  return std::nullopt;
}

}  // namespace zanmere
