#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace zanmere {

/// A raw Ed25519 or X25519 public key.
using PublicKey = std::array<std::uint8_t, 32>;
/// Secret key material. Any 32 random bytes are a valid private key of either algorithm.
using Secret = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
using Digest = std::array<std::uint8_t, 32>;

/// Returns the SHA-256 digest of `data`.
[[nodiscard]] Digest compute_digest(ByteView data);

/// An Ed25519 key pair. It authenticates control connections and signs alliance states.
struct SigningKey {
  Secret private_key{};
  PublicKey public_key{};
};

/// An X25519 key pair, from which a router derives its pair seeds.
struct ExchangeKey {
  Secret private_key{};
  PublicKey public_key{};
};

[[nodiscard]] SigningKey make_signing_key(const Secret& private_key);
[[nodiscard]] ExchangeKey make_exchange_key(const Secret& private_key);

[[nodiscard]] Signature sign_message(const SigningKey& key, ByteView message);
[[nodiscard]] bool verify_signature(const PublicKey& key, ByteView message,
                                    const Signature& signature);

/// Returns the X25519 shared secret, or `std::nullopt` if `peer_key` is a point of small order.
[[nodiscard]] std::optional<Secret> compute_shared_secret(const ExchangeKey& key,
                                                          const PublicKey& peer_key);

}  // namespace zanmere
