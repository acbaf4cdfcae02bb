#include "platform/tls_context.h"

#include "base/error.h"
#include "tag/key_validation.h"

namespace zanmere {
namespace {

constexpr long kMaxCertificateListSize = 4096;

OpenSslPointer<X509, X509_free> make_certificate(EVP_PKEY* key) {
  OpenSslPointer<X509, X509_free> owner(X509_new());
  X509* certificate = owner.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  const ByteView common_name = as_bytes("zanmere");
  // RFC 5280, section 4.1.2.5, defines the end date as "no expiration".
  check_invariant(
      X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_ASC, common_name.data(),
                                 common_name.size(), -1, 0) == 1 &&
          X509_set_issuer_name(certificate, name) == 1 &&
          ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
          ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
          ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
          X509_set_pubkey(certificate, key) == 1 && X509_sign(certificate, key, nullptr) > 0,
      "OpenSSL creates a certificate");
  return owner;
}

}  // namespace

TlsContext make_tls_context(const SigningKey& key) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> private_key(EVP_PKEY_new_raw_private_key(
      EVP_PKEY_ED25519, nullptr, key.private_key.data(), key.private_key.size()));
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  check_invariant(
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
          SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
          SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
          SSL_CTX_use_certificate(context, make_certificate(private_key.get()).get()) == 1 &&
          SSL_CTX_use_PrivateKey(context, private_key.get()) == 1,
      "OpenSSL configures TLS 1.3");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // This replaces chain validation only. OpenSSL still verifies the CertificateVerify signature.
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListSize);
  // Without resumption, every connection proves possession of its key.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_NO_AUTO_CHAIN);
  // Otherwise `SSL_read` would not return while a peer keeps sending records without data.
  SSL_CTX_clear_mode(context, SSL_MODE_AUTO_RETRY);
  return owner;
}

std::optional<PublicKey> get_peer_key(const SSL& session) {
  const EVP_PKEY* key = X509_get0_pubkey(SSL_get0_peer_certificate(&session));
  PublicKey raw_key{};
  std::size_t size = raw_key.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, raw_key.data(), &size) != 1 || has_small_order(raw_key)) {
    return std::nullopt;
  }
  return raw_key;
}

}  // namespace zanmere
