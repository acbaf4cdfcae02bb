#include "tag/pair_seed.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <memory>
#include <string>

#include "base/error.h"

namespace zanmere {
namespace {

template <typename BigEndian>
void append_integer(std::string& output, BigEndian value) {
  output += as_text({value.data(), sizeof value});
}

using HmacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

HmacContext make_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  HmacContext context(algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr, EVP_MAC_CTX_free);
  char digest[] = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest, 0),
      OSSL_PARAM_construct_end()};
  check_invariant(context && EVP_MAC_CTX_set_params(context.get(), parameters) == 1,
                  "HMAC is available");
  return context;
}

/// HKDF-Extract, and HKDF-Expand of one block, are each one HMAC (RFC 5869).
Secret compute_hmac(ByteView key, ByteView message) {
  Secret result{};
  // Creating a context costs several times as much as using it.
  thread_local const HmacContext context = make_hmac_context();
  std::size_t size = 0;
  check_invariant(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
                      EVP_MAC_update(context.get(), message.data(), message.size()) == 1 &&
                      EVP_MAC_final(context.get(), result.data(), &size, result.size()) == 1,
                  "HMAC succeeds");
  return result;
}

}  // namespace

Secret derive_pair_seed(const Secret& shared_secret, ByteView alliance_id, SeedContribution first,
                        SeedContribution second) {
  if (second.router_id < first.router_id) std::swap(first, second);
  std::string info = "zanmere pair seed 1";
  append_integer<boost::endian::big_uint32_t>(info, first.router_id);
  append_integer<boost::endian::big_uint32_t>(info, second.router_id);
  info.append(as_text(first.salt)).append(as_text(second.salt));
  return compute_hmac(compute_hmac(alliance_id, shared_secret), as_bytes(info + '\1'));
}

EpochKey derive_epoch_key(const Secret& pair_seed, std::uint32_t sender_id, Epoch epoch) {
  std::string info = "zanmere epoch key 1";
  append_integer<boost::endian::big_uint32_t>(info, sender_id);
  append_integer<boost::endian::big_uint64_t>(info, static_cast<std::uint64_t>(epoch));
  const Secret block = compute_hmac(pair_seed, as_bytes(info));
  EpochKey key;
  std::copy_n(block.begin(), key.size(), key.begin());
  return key;
}

}  // namespace zanmere
