#pragma once

#include <vector>

#include "platform/files.h"
#include "tag/keys.h"

// An identity directory (mode 0700) holds PKCS #8 PEM files with mode 0600: `signing.pem` (Ed25519)
// and `exchange-N.pem` (X25519), where N counts from 1. Other files in it are ignored.

namespace zanmere {

struct Identity {
  SigningKey signing_key;
  /// Oldest first; never empty.
  std::vector<ExchangeKey> exchange_keys;
};

/// Returns whether `directory` has a signing key.
[[nodiscard]] bool has_identity(const Path& directory);

/// Creates `directory` if needed and writes a new signing key and exchange key.
/// Throws `InputError` if it already has a signing key.
Identity create_identity(const Path& directory, Durability durability = Durability::kDurable);

/// Throws `InputError` if a key is missing, malformed or accessible to other users.
[[nodiscard]] Identity read_identity(const Path& directory);

/// Returns the signing key of `read_identity`.
[[nodiscard]] inline SigningKey read_signing_key(const Path& directory) {
  return read_identity(directory).signing_key;
}

/// Durably adds a new exchange key, which becomes the newest, and returns it.
ExchangeKey add_exchange_key(const Path& directory);

/// Deletes the file of the exchange key with `public_key`, if there is one.
void remove_exchange_key(const Path& directory, const PublicKey& public_key);

}  // namespace zanmere
