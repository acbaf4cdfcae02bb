// Replaces tag/keys.cpp at link time with insecure functions that are about 1,000 times cheaper.
// As in the real ones, a signature depends on the key and the message, and both sides of an
// exchange compute the same secret.

#include <algorithm>
#include <cstring>
#include <functional>

#include "tag/keys.h"

namespace zanmere {

Digest compute_digest(ByteView data) {
  Digest digest{};
  std::size_t hash = std::hash<std::string_view>()(as_text(data));
  for (std::size_t offset = 0; offset < digest.size(); offset += sizeof(hash)) {
    std::memcpy(&digest[offset], &hash, sizeof(hash));
    hash = std::hash<std::string_view>()(as_text(digest));
  }
  return digest;
}

SigningKey make_signing_key(const Secret& private_key) {
  return {private_key, compute_digest(private_key)};
}

ExchangeKey make_exchange_key(const Secret& private_key) {
  return {private_key, compute_digest(private_key)};
}

Signature sign_message(const SigningKey& key, ByteView message) {
  Signature signature{};
  std::ranges::copy(compute_digest(message),
                    std::ranges::copy(key.public_key, signature.begin()).out);
  return signature;
}

bool verify_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  return signature == sign_message({.public_key = key}, message);
}

std::optional<Secret> compute_shared_secret(const ExchangeKey& key, const PublicKey& peer_key) {
  Secret secret{};
  std::ranges::transform(key.public_key, peer_key, secret.begin(), std::bit_xor());
  return secret;
}

}  // namespace zanmere
