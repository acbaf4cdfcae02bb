#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "tag/keys.h"
#include "tag/openssl.h"

namespace zanmere {

using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

/// Returns a TLS 1.3 context for clients and servers, with a self-signed certificate for `key`.
/// A handshake proves that the peer holds the Ed25519 key in its certificate, and checks nothing
/// else of the certificate: the caller must authorize `get_peer_key`.
[[nodiscard]] TlsContext make_tls_context(const SigningKey& key);

/// Returns the key with which the peer of a completed handshake has authenticated.
[[nodiscard]] std::optional<PublicKey> get_peer_key(const SSL& session);

}  // namespace zanmere
